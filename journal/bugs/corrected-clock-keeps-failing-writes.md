# After a fast clock was corrected, each failover failed writes until that date

- **Found by:** a tester who set one node's clock an hour ahead for 40 s, and later restarted each node.
- **Cause:** the fast leader admitted its own gateway's issue times. Their eviction raised the partition's floor into the future, and nothing lowers it.
  A client had one offset for all partitions, so it alternated between their times. A refused first attempt without an answer has an unknown outcome.
- **Fix:** a leader whose clock is ahead of the cluster's refuses such an issue time before it proposes the write.
  A client keeps the offset of each partition that has refused one, for floors that an earlier release or most clocks have raised.
- **Rejected:** the cluster's time in every entry. The detection of resumed processes and the fence of an import rely on the present meaning of that time.
- **Tests:** `TestFastLeaderLeavesNoEvictionFloorInTheFuture` and `TestClientKeepsTheTimeOfEachPartition`.
- **Cost:** one comparison for each write on the leader, and one atomic load for each request in the client. After a refusal, also a lookup of the route and the offset. Not timed.
- **Left:** a client's first write to a partition with such a floor is still refused, and has an unknown outcome if that answer is lost. The fence of an import on a fast leader still raises the floor.
