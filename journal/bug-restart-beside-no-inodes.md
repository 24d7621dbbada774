# A rolling restart beside a node without inodes stopped every partition

- **Found by:** an independent test of the fixes for full disks. Both stop checks passed, and the second stop left no quorum.
- **Cause:** a node saves the incarnation of a restarted peer before it admits that peer, and the save needs a new file. The stop check took a link for cut only if both ends had been silent for 3 s.
- **Failed attempt:** releasing a ballast file when a creation fails with `ENOSPC`. The case still failed, probably because the store took the freed inode.
- **Fix:** the stop check refuses if either end suspects the other. The two nodes stay apart until an inode is free.
- **Test:** `TestVotersAreNoQuorumIfOneSuspectsTheOther`. `TestNodeWithoutFreeInodesAdmitsARestartedPeer` is the expected failure for the refusal, which is still open.
