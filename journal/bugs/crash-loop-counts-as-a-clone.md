# A crash loop without a quorum counted as a cloned disk

- **Found by:** an independent history check. With two nodes of three down, the third restarted 66 times. When one of the two returned, nothing served, and the third logged that a copy of its directory had run.
- **Cause:** the lineage kept the last 64 stamps, so it no longer knew the one that the returning node stored.
- **Fix:** it also keeps the stamps since the oldest complete sequence in the log. Beyond 16,384 of those it drops later ones, because a node that was down meanwhile stores an early one. Dropping a stamp can only cause a wait.
- **Test:** `TestTwoIntactReplicasServeAfterACrashLoopWithoutQuorum`, `TestTrimStampsKeepsThoseOfFencedReplicasWithinABound`.
- **Cost:** the file grows by about 14 bytes at each restart while a replica is fenced.
