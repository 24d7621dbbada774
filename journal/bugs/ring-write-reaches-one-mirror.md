# A write of the log could reach only one mirror of a software RAID

**Found by** a review of the kernel's source. It was not reproduced: the test machine's kernel has no md driver.

**Cause.** The ring writes with `RWF_NOWAIT`. Linux's RAID 1 and 10 ignore a mirror's refusal of such a write, and report success.

**Fix.** The log uses the ring only on a device for which sysfs lists no lower devices.

**Test.** `TestLogAvoidsTheRingOnStackedDevices`, with a made-up sysfs.

**Cost.** A light write load takes about a sixth more CPU time on RAID, LVM and dm-crypt, as [measured earlier](../decisions/direct-log.md) without the ring.
