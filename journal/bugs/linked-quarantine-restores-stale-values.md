# A quarantine by links restored overwritten values of a neighbor

- **Found by:** an independent test of the quarantine. After a split, the documented import gave about 100 keys an overwritten value.
- **Cause:** the links cover whole block files, and the copied deltas only the replica's interval. A damaged file that is linked beside a full copy had the same fault.
- **Fix:** a file beside each link holds the interval, and `salvage` skips the other records.
- **Tests:** `TestLinkedQuarantineYieldsNoRecordOutsideItsSpan`, `TestDamagedFileBesideAFullCopyYieldsNoRecordOutsideItsSpan`.
- **Cost:** one small file and one sync for each link.
