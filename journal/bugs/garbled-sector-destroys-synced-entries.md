# A garbled sector can destroy synced log entries (open)

**Found by** reading. Each write of the log repeats the synced bytes of its first block (`lastBlock` in `writeBatch`). The tests of torn writes assume that a sector keeps its old or its new content.

**The fix, not yet tried,** has these parts:

- Pad each batch to 4 KiB inside its checksum, from feature level 3, or with records that 0.4.0 ignores. That is about 2 KiB more for each sync.
- Give the file's header its own block.
- Start a new block at the first write after opening an unpadded log.
- Let the simulated disk garble the sectors of an unfinished write.
