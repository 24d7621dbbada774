# An audit passed destroyed evidence

- **Found by:** an independent test of the jobs. It reported `intact` for a held value that was emptied, and for a held key that was deleted and put again.
- **Cause:** by default it compared neither values nor versions.
- **Fix:** it compares both with the baseline, and reports an equal value with another version as `rewritten`. The report lists the findings with their holds. See [the design](../decisions/import-modes.md).
- **Test:** `TestAuditReportsDestroyedEvidenceWithItsCases`.
