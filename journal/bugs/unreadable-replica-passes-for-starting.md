# A node that could not read its replicas passed for one that was starting

**Found by** reading the survey of a recovery.

**Cause.** A node answered without a report both while it started and after a read error. `cluster recover` then said for ever that it was "still starting", and only the node's log had the error.

**Fix.** The response carries the error. The command names it, and says to repair or stop that node. It still evicts no such node by itself.

**Test.** `TestSurveyNamesTheErrorOfANodeThatCannotReport`.

**Cost.** None.
