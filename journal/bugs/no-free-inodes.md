# A disk without free inodes went unreported

**Found by** an independent test of disk faults: another program took every inode of a node's disk. The status listed no problem, and the node kept its leaderships.

**Cause:** the disk monitor measured only bytes.

**Fix:** below 512 free inodes, each 256 count as one reserve of free space. The node then takes the path of a full disk, which peers of
the earlier release understand too. `telwick_disk_free_bytes` and the ballast still use the real bytes.

**Test:** `TestNodeWithoutFreeInodesIsReportedAndLeadsNothing`.

**Cost:** a second `statfs` for each measurement. The status shows fewer free bytes than `df` while inodes are short, and says why.
