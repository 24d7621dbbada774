# One unreadable file stopped `import --allow-partial`

- **Found by:** an independent review, and then reproduced with EIO injected into the reads of one file.
- **Cause:** an I/O error never counted as damage, so a bad sector kept every intact file from being restored.
- **Fix:** a partial import takes EIO for damage of that file, and reports its interval. Other readers still exit 3, because a file server also returns EIO for an outage.
- **Test:** `TestUnreadableFileIsDamageOnlyToAPartialImport`.
- **Cost:** none.
