# A refused write to the read-only source failed a cut-over for good

- **Found by:** a tester, with a new leader and one refused put after the first segment had finished.
- **Cause:** the first write of a term raises the version counter even if it is refused, and the cut-over compared counters.
- **Fix:** a read-only partition reports a digest of its count of applied writes and the time of the last. Equal digests or equal counters confirm a cut-over, so nodes of 0.4.0 still can.
- **Rejected:** omitting the jump while read-only. That entry can apply after the mode has ended, and would reuse versions.
- **Test:** `TestRefusedWriteToTheSourceFailsNoCutOver`.
- **Cost:** 9 bytes in the replies of a read-only partition.
