# A marker that a process had run without vouched for a restored disk

**Found by** an independent test of the storage fixes.

**Symptom.** Beside one down node, a node ran once with a true `--trust-disk` and without its marker, and acknowledged a put. Its disk was then restored from before that run. With the returned node it served the old value, and the put was lost.

**Cause.** The stored marker stayed valid, and matched the restored disk.

**Fix.** A process that cannot open its marker removes it. If that fails too, it refuses `--trust-disk`.

**Tests.** `TestMarkerThatARunCouldNotOpenVouchesForNoDisk`, `TestDiskIsNotTrustedBesideAMarkerThatCannotBeRemoved`.

**Cost.** A start on a copy of a running node's directory, on the same machine, makes that node's next restart count as a reboot. The removed marker can no longer contradict a false `--trust-disk`.

**Open.** A run with another `--runtime-dir` cannot find the old marker. The restored node and the returned one then have exactly the state that they would have without that run. `TestMarkerInAnotherDirectoryVouchesForNoDisk` expects the failure.
