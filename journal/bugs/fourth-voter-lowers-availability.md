# A fourth voter lowered availability

The system partition grew from three voters to five whenever five nodes were up, one voter at a time, even while one of its voters was down. Four voters need three, so the new node could then stop the partition.
It also kept four voters for as long as no fifth node was up, and took five voters that zones of 3, 1 and 1 nodes spread 3-1-1. The loss of one zone then cost a quorum that three voters would have kept.

Five replicas for data partitions would have had the same faults. Any partition now takes a fourth voter only while all three are up and two targets exist, and takes the fifth before any other partition takes a fourth.
If no fifth is left, it returns to three, and removes a voter that is down first. `TestVoterCountNeverLowersAvailability` has each case.

Four voters still exist for the time of one snapshot. Adding two learners in one joint configuration would close that gap, and was not built: a move's record and its recovery rules have one added replica.
