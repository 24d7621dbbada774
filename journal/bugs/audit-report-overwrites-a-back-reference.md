# `audit --report` overwrote a back reference of an export

- **Found by:** an independent test that named `dependent-0` as the report. A prune could then delete the base.
- **Cause:** the check of the report's name knew only the files that a restore reads.
- **Fix:** it also refuses back references and the markers of a prune.
- **Test:** a case of the table in `test/jobs/mistakes_test.go`.
- **Cost:** none.
