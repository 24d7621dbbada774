# When a move gives up the old replica

## Problem

A learner was promoted with up to 64 missing entries of any age, and the next two steps followed without a check. On a quiet partition, those could be
writes of minutes ago, and three copies became two. The loss of two nodes then lost a write that `partition recover` would otherwise have kept.

## Options

| Option | Outcome |
| --- | --- |
| Promote only with every committed entry | Under steady writes, the slowest follower never has them |
| Check only before the removal | Not enough: `partition recover` ignores a learner, so the demotion already gives up the copy |
| Roll back from the joint configuration | Raft leaves it only forwards, and `195fd36` would refuse the descriptors |
| Hold the move until a silent new replica returns | A move blocks repair and splits |
| **A fixed index for each step** | Chosen |

The promotion needs the commit index of at most a second ago, so a learner with a stalled disk is rolled back. The demotion needs the entry of
the promotion, and the removal that of the demotion. If the new replica fails after its promotion, the move ends after 30 s a step, or when its node has been
silent for 5 s. That is the failure of one node, and repair follows.

With the checks turned off, the invariant fails in 34 of the 40 default seeds.

## Wrong guesses

- The first version let progress extend the last two steps. A leader stops updating a dead follower's last match index, so that follower made progress for ever.
- The second waited 5 s a step even when the old replica's node was long dead. A restarted voter waits for the demoted replica too, so 2 of about 700 seeds
  rebooted into that stage and needed `--force`. The last stages must be short, and now end at once beside a silent node.
- One of those two showed an older fault. Raft drops a membership change until it has heard that the previous one is applied, and the step was then repeated
  after a second: 18 times in 156 moves. A leader now waits for that, which leaves 12 in 578.
