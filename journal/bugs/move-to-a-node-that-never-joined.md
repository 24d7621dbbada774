# A partition waited for a node that had never joined

**Found by** the simulation, in one of 266 seeds.

**How it showed.** After one emptied disk and reboots of the other two voters, a partition waited for the target of a move. `declare-lost --force` said that this node does not exist.

**Cause.** The controller planned a repair to a joining node before that join was committed, and was then deposed.

**Fix.** The planner gets a node only once its join is published or it has reported. A recovery of the system partition can lose a join too, so `declare-lost --force` now
accepts any member of a partition, and `partition recover` learns of that loss.

**Tests.** `TestPlannerIgnoresANodeWhoseJoinIsNotCommitted`, `TestLossOfADataMemberThatNoDirectoryListsCanBeForced`.

**Cost.** A repair to a new node may start only at that node's first report.
