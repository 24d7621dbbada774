# A Python scan read nothing while its first partition was unavailable

**Found by** an independent test of the Python client.

**Symptom.** With one of four partitions without a quorum, `scan` and `scan_pages` delivered 0 of 2,992 available records.

**Cause.** The workers took the segments in order and kept a failing one until the timeout. `start_scan` read the first partition.

**Fix.** A segment that has failed for 1 s returns to the queue, and the scan fails only after a timeout without any page. `start_scan` falls back on the empty page at the
end of the order. Both now deliver all 2,992.

**Test.** `test_scan_reads_other_segments_while_the_first_are_unavailable`.

**Cost.** A scan that starts from the empty page has no history until its first page.
