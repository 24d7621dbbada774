# Every segment exited 0, and there was no backup

- **Found by:** an independent test of the jobs, after [a report on CockroachDB](https://github.com/cockroachdb/cockroach/issues/65920). If one segment never ran, or the directory was not shared, no manifest appeared.
- **Cause:** a process exited once its own pass was finished.
- **Fix:** it waits for the manifest, and exits 3 if another segment is silent for `--timeout`. Directories that were copied together can be finished. See [the design](../decisions/shared-catch-up.md).
- **Test:** `TestSegmentsWaitForTheManifestAndNameOneThatNeverRuns`, `TestSegmentsOfSeparateDirectoriesFinishOnceMerged`.
- **Cost:** segments that run in turn need `--no-wait`.
