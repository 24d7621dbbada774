# The status could prefer a leader that a recovery had replaced

**Found by** a review of [the term from the clock](false-trust-reuses-terms.md). It was reproduced from status reports only, not on a cluster.

**Symptom.** If a replaced leader with such a term still answered, the status named it instead of the recovered one.

**Cause.** The status chose the highest term, and a survivor that missed that term continues from a lower one.

**Fix.** It compares the recovery epochs first, as the directory does.

**Test.** `TestRecoveredLeaderPrecedesAReplacedLeaderWithAHigherTerm`.

**Cost.** None.
