# Writes that were lost after the verdict on quarantined data went unreported

**Found by** reading the eraser.

**Cause.** A process judged each item once, and again only at its erasure, 18 hours later. A recovery reopens the present nodes, which drops their verdicts, but a restore of other nodes' disks does not.
The comparisons of the live replicas were kept across such a loss too.

**Fix.** A verdict holds the heads of the live histories that it was made from. Once a minute the node verifies that the cluster still has them. If not, it judges the item and compares the replicas again.

**Test.** `TestWriteThatIsLostAfterTheVerdictIsReportedBeforeTheErasure`.

**Cost.** One small request a minute for each partition of the quarantined data, until its erasure.
