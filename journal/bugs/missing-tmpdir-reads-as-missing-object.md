# A missing `TMPDIR` read as missing objects

- **Found by:** an independent test of the backup commands. `verify` of an intact export in a bucket exited 1, and `import --allow-partial` skipped intact files and exited 0.
- **Cause:** a download passes through a temporary file. The ENOENT of its creation matched `fs.ErrNotExist`, which for a store means that the object is absent.
- **Fix:** the error of `CreateUnlinkedFile` names `TMPDIR` and wraps nothing, so every command exits 3.
- **Test:** `TestMissingTemporaryDirectoryIsNoMissingObject`.
- **Cost:** none.
