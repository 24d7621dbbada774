# A learner that missed the commit of its promotion blocked every election

- **Found by:** a review of moves, and reproduced with scripted messages. No run of real processes has shown it.
- **How it showed:** the leader failed just after it had committed a promotion. The followers had applied it, so they needed the new voter's vote. That replica held the promotion and one later entry, but not the commit index. It refused their votes, since its log was longer, and did not campaign, since it was a learner. The partition stayed without a leader while that one node was down.
- **Cause:** only a leader passed on the commit index.
- **Fix:** a learner without a leader already probes the voters. Their answers now name their last applied entry. If its log has that entry, the learner commits up to it, applies its promotion and campaigns.
- **Test:** `TestLearnerWithTheLongestLogLearnsOfItsPromotionFromAFollower`.
- **Cost:** two optional fields in `FenceAnswer`. The wait remains while the learner, or both followers, run an earlier release.
