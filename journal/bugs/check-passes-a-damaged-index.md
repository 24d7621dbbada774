# `cluster check` passed a damaged block index

**Found by** an independent test that damaged the index of a block file on one node at a time, each after a clean check. After a rolling restart no replica could read the file.

**Cause.** A process reads a file's index and symbol table once, and checks and verifications used that copy. Blocks came from the page cache, which hides damage in the same way.

**Fix.** A check evicts each segment from the page cache, and reads its index and table again. A verification reads them again too, so peers patch the whole file. They can do so from their copies in memory, even if every stored index is damaged.

**Tests.** `TestCheckRepairsAnIndexThatIsIntactOnlyInMemory`, `TestIterateStoredReadsCachedFilesFromTheDisk`.

**Cost.** A check reads all block files from the disk, also those that were cached. A get can miss the cache while its segment is read.
A check of 100,000 records of 1 KB took 0.16 to 0.22 s before and after, on a virtual disk that its host probably caches.

**Not done.** A check still reads Pebble's tables through their caches, and does not read the log, the manifest or the identity file. Damage there costs that one node its data at its next start.
`TestCheckFindsDamageUnderPebblesCache` is the expected failure.
