# `import --delete` restored a stale state, although its dry run counted no change

- **Found by:** a tester, on real processes. A read-only cluster refused an import of a continuous backup, which left its checkpoint. A later `--delete` resumed that state, and undid 150 writes with exit code 0.
- **Cause:** a dry run read no checkpoint, so it counted with the latest state. The check for a stale state compared a resumed state only with itself.
- **Fix:** a dry run takes the state from the checkpoint. A resumed state is compared with the latest one, unless the run continues saved progress in the same mode.
- **Test:** `TestCheckpointLetsNoOtherImportUndoWritesWithAnOldState`.
- **Cost:** an import with `--overwrite` or `--delete` that is killed before it saves progress needs `--allow-stale`, or a new checkpoint, once its backup has grown by 15 s.
- **Rejected:** discarding such a checkpoint. Unsaved writes of the old state could then stay beside the new one.
