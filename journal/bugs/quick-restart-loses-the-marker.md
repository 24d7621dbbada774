# A quick restart after a kill lost the boot marker, and `--trust-disk` was then ignored

**Found by** an independent test of restarts, with a crash loop beside one down node.

**How it showed.** A start logged that the marker was locked, counted as a reboot, and every partition waited. The next start reported a restored disk, which overrides `--trust-disk`.

| Cause | Fix | Test |
| --- | --- | --- |
| The mapping held the `flock` until the kernel freed the dead process's address space | The mapping uses a second descriptor of the same inode | `TestMappingOfTheMarkerDoesNotHoldItsLock` |
| The lock of the data directory ends before the marker's, and earlier releases still map the locked descriptor | The lock is retried for 2 s, and the file's ID is read only under it | `TestOpenMarkerWaitsForAHolderThatExits` |
| A process without its marker saved new revisions, so the file contradicted the intact disk | Its record keeps the revision and log position that it found. If the marker matches those, it is no evidence either way | `TestMarkerThatProcessesRanWithoutContradictsOnlyAnOlderDisk` |
| Each start wrote to the file, which changed its ID. A kill before the new ID was stored made it look copied. The same crash loop showed this after the other fixes | Only a file without its page is written | `TestMarkerFileSurvivesAProcessThatIsKilledWhileItOpensTheFile` |

**Safety.** A process holds the lock as long as any of its threads runs. The new fields never make a marker match, and a disk that was
restored before the run without a marker still contradicts it.

**Cost.** A start beside a live copy of its data directory takes 2 s longer. A restore to a copy from the run without a marker is not noticed
locally, as after a reboot. The record has two more fields, which earlier releases ignore.
