# A boot marker that was restored with the disk vouched for it

- **Found by:** an independent test of restarts. `--runtime-dir` was on the data's volume, which was rolled back while another replica was down. 100 of 100 acknowledged writes were lost, and the status was healthy.
- **Cause:** the server compared only the text of the two paths.
- **Fix:** on Linux, the directory must be on a tmpfs or ramfs, and outside the data directory by inode. A marker is bound to its inode and change time. See [the design](../decisions/runtime-directory.md).
- **Test:** `TestMarkerThatIsRestoredWithTheDiskIsNoEvidence`, `TestServerRefusesARuntimeDirectoryThatCanBeRestoredWithTheData`.
- **Cost:** a server with any other runtime directory exits 2.
