# An audit with a usage error left the previous report in place

- **Found by:** a lead of an independent test of the jobs, which the test below reproduced. An unknown flag, an invalid value or a stray argument exited 2, and the earlier report stayed.
- **Cause:** the report was emptied only after the command line was accepted.
- **Fix:** after a usage error, `--report` alone is parsed again, and its file is emptied if it starts as a report.
- **Test:** `TestAuditThatCannotStartLeavesNoEarlierReport`.
- **Cost:** none.
