# A failed audit left the previous report in place

- **Found by:** an independent test of the audit. With the holds file missing, the command exited 2, and the earlier report still called a deleted key `intact`.
- **Cause:** the report was emptied only after the settings were checked and the holds file was open.
- **Fix:** a file that starts as a report is emptied as soon as the flags are parsed. Emptying any file that early was not chosen: with swapped arguments, it would destroy a holds file that the guard does not recognize.
- **Test:** `TestAuditThatCannotStartLeavesNoEarlierReport`.
- **Cost:** none.
