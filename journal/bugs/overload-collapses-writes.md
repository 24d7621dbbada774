# Sustained overload let no write succeed

**Found by** a benchmark at a fixed rate on [large nodes](../decisions/rewrite-policy.md#overload). A test in virtual time then offered four times what the disks sustained, and after 15 s no put succeeded.

**Cause.** Backlogged followers defer their acknowledgements. The leader's own store then has little to do, so its throttle admitted everything, up to all of its write memory.
Each entry waited for over 5 s, so its write timed out and freed the memory for the next. The followers spent all their capacity on writes that had been answered with an error.

**Fix.** A leader proposes nothing while 4 MiB are uncommitted, which is all that Raft sends at a time. After a timeout it first lets them drain to 128 KiB, because many partitions share one store.
Other writes wait for up to 2 s, and are then refused without effect. The test's load now keeps about 55 puts/s, which is what the disks sustain.

**Tests.** `TestOpenLoopOverloadKeepsTheWriteRate`, `TestWritesBehindTimedOutEntriesAreRefused`.

**Real processes.** Three one-core nodes with 2,000,000 keys were offered 40,000 writes/s for 10 minutes, once each. Before, the rate fell to 800/s and 11,097 writes failed.
After, it stayed above 4,900/s and none failed. Other work shared the cores, more so in the first run, so this pair proves little.

**Not verified.** The run with 16 GB a node was not repeated, so it may have had further causes.

**Cost.** None was measured.
