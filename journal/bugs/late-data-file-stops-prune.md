# A late data file in a deleted increment stops `backup prune` (open)

- **Found by:** a lead of an independent test with [faults of object storage](prune-and-base-search-trust-storage-faults.md). Every prune exits 3 until the file is deleted. Nothing is lost.
- **Cause:** a directory with only change files may be an increment whose base is unknown.
- **Why it stays:** an increment that has lost its manifests, or whose listing omits them, has the same names and bytes. It needs its base once a manifest is put back, and a change file names neither its base nor a time.
  So no rule on the stored files can continue in one case and keep the base in the other.
  - A modification time proves nothing, because a copy of the root changes it.
  - A marker that stays after each prune would never be safe to remove, and would refuse or condemn a later export in that location.
- **Test:** `TestLateDataFileInADeletedIncrementBlocksNoPrune` is expected to fail.
