# `node ok-to-stop` refused on a healthy cluster under writes

- **Found by:** two refusals of 8 to 12 s in tests of real processes. Idle clusters did not repeat it in 997 checks. With 64 partitions under steady writes, refusals outlasted 40 s while the status showed no problem.
- **Cause:** a leader sends its slower follower the entries once a tick. The check asked each follower once, just after it had read the leader's index, and each retry read a newer index. With enough partitions, some follower always lacked the last entry.
- **Fix:** the check keeps the leader's index, and gives each follower up to 1 s to reach it.
- **Test:** `TestStopCheckPassesUnderWritesToManyPartitions`.
- **Cost:** an answer can take up to 1 s longer beside a follower that is behind.
