# A copy that failed in its last step left the destination unlocked

[Job records](../decisions/job-record.md) have replaced this mechanism.

- **Found by:** an independent test of the jobs. A segment exited 3 in the confirmation of its cut-over, and another client could then write to it. An interruption during the release had the same effect.
- **Cause:** the release is not atomic and precedes the last checks, and no failure undid it.
- **Fix:** a copy that fails and can resume holds the released locks again, with a higher generation, so that a delayed release fails.
  A kill during the release, or a partition that no longer answers, still leaves a part unlocked: partitions share no transaction. A write there makes the rerun exit 2.
- **Why the rest cannot be fixed:** exit 0 requires an unlocked destination, so some request unlocks it before the exit. Lose every reply from that request on, or kill the process
  just before its exit: the destination has received what it receives in a successful run, and so is unlocked in both. One commit for all partitions
  would make that failure unlock all of them, not none. The first release follows the copy's last write, so an unlocked partition lacks no record of the pass.
- **Test:** `TestLastSegmentNoticesThatAnotherFinishedInAnAbortedCutOver`, `TestCopyWhoseReleaseFailsLocksEveryPartitionAgain`. `TestCopyThatIsDisconnectedDuringItsReleaseKeepsTheLock` is an expected failure.
- **Cost:** such a failure can delay the exit by 20 seconds.
