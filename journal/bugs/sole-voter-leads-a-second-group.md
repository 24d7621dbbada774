# The restored disk of a sole voter led a second group

- **Found by:** an independent test of restarts. A survivor's disk was copied just after `partition recover`, and restored after the repair. Gets were stale with every node up, and an export exited 0 with 58 of 100 records.
- **Cause:** "Every other voter has answered" holds without any answer if the stored descriptor has no other voter.
- **Fix:** only its boot marker, or `--trust-disk`, lets a sole voter pass the fence. See [the design](../decisions/sole-voter.md).
- **Test:** `TestRestoredDiskOfASoleVoterServesNothingOutdated`, `TestSoleVoterServesAfterACrashAndWaitsAfterAReboot`.
- **Cost:** a reboot between a recovery and its repair needs the operator.
