# A zeroed end of the log went unnoticed

**Found by** an independent test of disk faults, as a lead, and then shown on three processes. The last batches of a killed node's log were
zeroed. `salvage` printed "0 problems". After a reboot with `--trust-disk`, beside a node that had missed those writes, the cluster lost them.

**Cause:** zeros look like the unused part of a log file. Only the boot marker knew the synced position, and a reboot removes it.

**Fix:** `LAST-WRITTEN` also holds the end of the last synced batch. `salvage` reports a log that ends earlier. A start treats it like a disk that
contradicts its boot marker, which overrides `--trust-disk`. It is not quarantined: the log is a valid earlier one, as in a copy of a running node.

**Tests:** `TestOpenAndSalvageReportAZeroedEnd`, `TestTrustedDiskWithAZeroedLogEndLosesNoWrite`.

**Cost:** one unsynced write of 32 bytes for each sync of the log. After a power loss the file can be as old as the kernel's writeback delay, and
proves nothing about later batches. Syncing it would double the syncs of each write.

**Open; that second sync was not tried.** With an old `LAST-WRITTEN`, a damaged last batch equals one that was never finished, so `--trust-disk` accepts it.
`TestTrustedDiskWhoseLastSyncIsDamagedInAPowerLossLosesNoWrite` expects that failure.
