# A superseded process made its successor fail to save the checkpoint

- **Found by:** `TestImportIsCompleteAfterExitCodeZero`, in 1 of 470 seeds. Two processes shared a checkpoint; one exited 3, and the other 2.
- **Cause:** after its takeover, a process removes the temporary files of earlier ones. If the answer to that takeover was late, it removed the file of its own successor, whose rename then failed.
- **Fix:** a save whose temporary file has vanished starts again, up to five times, once the record has confirmed the process. Copies share that code.
- **Test:** `TestSaveOutlastsTheCleanupOfASupersededProcess`.
- **Cost:** none.
