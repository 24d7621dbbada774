# A resumed copy did not repair a restored destination

- **Found by:** an independent test of the jobs, after [a report on cht-core](https://github.com/medic/cht-core/issues/8093). The destination's disks were restored during a copy. The advised rerun exited 0 with 300 of 300 changes lost.
- **Cause:** the comparison of a resume skipped newer records and surplus keys.
- **Fix:** the checkpoint keeps the head of each partition's history, and the copy repeats an interval whose head is lost. See [the design](../decisions/destination-lock.md).
- **Test:** `TestCopyRepairsARestoredDestination`, `TestPassRepairsARestoreThatOtherWritesHide`.
