# A rolling restart beside a node without inodes stopped every partition

- **Found by:** an independent test of the fixes for full disks. Both stop checks passed, and the second stop left no quorum.
- **Cause:** a node saves the incarnation of a restarted peer before it admits that peer, and the save needs a new file. The stop check took a link for cut only if both ends had been silent for 3 s.
- **Failed attempt:** releasing a ballast file when a creation fails with `ENOSPC`. The case still failed, probably because the store took the freed inode.
- **First fix:** the stop check refuses if either end suspects the other. The two nodes still stayed apart until an inode was free.
- **Second fix:** the member directory keeps 16 empty files. A save that gets `ENOSPC` renames one to its temporary name, so the inode is never free for the store or another program to take.
  The save's own rename frees the inode of the former file, and the reserve is refilled at once, before the directory's sync.
- **Rejected:** alternating between two inodes through hard links. It never frees one, but needs a truncation that the file system interface lacks, and overwrites a file that a copy of the directory may be reading.
- **Limit:** a program that wins the race for each freed inode empties the reserve in 16 saves. The store and the log still need inodes, and treat their lack as a full disk.
- **Tests:** `TestVotersAreNoQuorumIfOneSuspectsTheOther`, `TestSavesContinueWithoutFreeInodes`, and `TestNodeWithoutFreeInodesAdmitsARestartedPeer`, which was the expected failure.
