# The list of uncommitted writes that a recovery kept was incomplete, or lost

**Found by** an independent check of the promises. It could excuse a deviation only for the keys that the command had printed.

**Cause.** The list existed only in the coordinator's memory, and ended at 1,000 keys for each interval to bound the reports.

**Fix.** Before the source of an interval without a quorum replays its log, it stores every such key in a file beside its quarantined data. A repetition after a crash keeps the first file, since replayed entries pass for committed.
The output names that node. The file is erased like quarantined data, because its keys may be deleted.

**Rejected.** Storing the list in the system partition, which may itself be rebuilt, and would take megabytes of keys.

**Not fixable.** A kept first attempt can have a lower version than its lost, acknowledged retry. The survivor's log is the same as if that attempt had been acknowledged. The list names its key.

**Test.** `TestRecoveryStoresEveryKeptUncommittedKey`, `TestListOfUncommittedKeysIsErasedWithinPurgeAfter`.

**Cost.** The source reads the uncommitted entries twice, and syncs one file for each such partition. `TelwickDataSetAside` fires while a list remains.
