# A node that is restored with its memory can lose writes

**Found by** a review of the documented limits, and then shown on a cluster in virtual time.

**Symptom.** Two nodes acknowledge a write while the third is down. One stops, the other returns to an earlier image of its disk and memory, and the third starts. The key is absent.

**Cause.** The image includes the boot marker, which matches the old disk.

**Why there is no fix.** To both nodes this equals a pause of the restored one, with no write meanwhile, in which they must serve. A jump of the clock follows a pause too. Only the hypervisor can tell the two apart.

**Test.** `TestDiskThatIsRestoredWithItsMemoryLosesNoWrite` expects the failure. It restores the disk and the marker and starts a new process, since a test cannot roll back a running one.

This is now a case of the fault model. The loss is [detected](../decisions/undeclared-forks.md) when the other node returns.
