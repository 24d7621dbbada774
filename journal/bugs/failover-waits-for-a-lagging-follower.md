# A failover waits for a follower that is far behind

**Found by** the failover benchmark, and shown again in virtual time.

**Symptom.** A follower lacks 8 MiB of entries and has a throttled store when the leader crashes. Writes resumed after about 8 s, against 1 s.

**Cause.** Each further write needs that follower for its majority, and a Raft log has no gaps. That was first taken for the whole cause, and the bug left open.
But the 8 MiB cross the link in 70 ms. The seconds came from the follower's flow control: it deferred each acknowledgement until it had *applied* all but 4 MiB, although a commit needs only its log.

| Option | Outcome |
| --- | --- |
| Commit without the follower | Not built: the write would have one copy |
| Bound the lag | Not built: the slowest replica would set every partition's write rate, and a node that has been down lags anyway |
| Never defer while a quorum needs the follower | Not built: its log would grow without a bound |
| Exempt the backlog, by a fixed index | Not built: after 4 MiB of new writes, they would stop until the whole backlog is applied |
| **Exempt the backlog, and one further entry for every two that are applied** | Chosen. Writes continue at half of the follower's rate, and the backlog shrinks |

The backlog is what was committed without the follower, or by an earlier leader. The leader also sends such a follower its entries ahead of all bulk data.

**What remains.** Writes wait for the transfer of the missing entries, which is about 10 s for each gigabyte at 1 Gbit/s. No design with a majority avoids that.

**Tests.** `TestWritesResumeWithinASecondBesideAFollowerThatIsFarBehind`, and `TestFollowerThatAQuorumNeedsDefersOnlyForEntriesAfterItsBacklog` for the bound.
