# A disk that was copied before its join evicted the running node

- **Found by:** an independent test of installation. A second machine from the same image got the first one's node ID, and the one with the data exited.
- **Cause:** a node looked for another process with its ID at each start except the first, when the ID was taken to be new.
- **Fix:** it also looks after a join whose ID is recorded at another address. The copy then exited.
- **Second path:** an independent test of that fix started the copy while the original restarted, and the original exited. A joining node without a reservation now never takes an ID that is recorded at another address. It quarantines its empty state, and joins as a new node. In about 1 of 300 runs, the member that it asked still had the cluster's first directory after 11 s; such a member now refuses.
- **Test:** `TestDiskCopiedBeforeTheJoinDoesNotEvictTheRunningNode`.

**At the original's first address.** An independent test found that a copy from before `cluster init` still evicted an original that had since changed its address.
The response to an initial member held only the addresses of the init. It now also holds the directory if the address has changed.
The test is `TestDiskCopiedBeforeTheInitStartsAnewAtTheFirstAddressOfItsOriginal`.
