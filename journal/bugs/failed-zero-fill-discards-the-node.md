# A transient write error made a node set its data aside at its next reboot

**Found by** an independent test with thinly provisioned XFS disks, whose pool was full for 12 s while the log prepared its next file.

**Cause.** The retry continued the zero fill from the size that `stat` reported. After a failed writeback XFS keeps that size in memory and never stores it.
The log recorded the capacity as a durable size, and the next mount took the shorter file for a truncated one.

**Fix.** A spare file is removed after any error. The last block of a new log file is always written, so its size is durable even if the removal fails too.
The simulated disk now grows a file's stored size only with a stored page, as XFS does; it had hidden the bug.

**Test.** `TestLogOpensAfterAFailedZeroFillAndAReboot`.

**Cost.** One more write of 4 KiB for each reused log file.

**Not done.** Bounding the recorded size by the synced batches alone. That record is not synced, so after a power loss only the capacity reveals a truncated file.
