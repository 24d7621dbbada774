# A Python segment waited for the first partition

- **Found by:** an independent history check. After its endpoints had restarted, a segment of a healthy partition raised `UnavailableError` while the first partition had no quorum.
- **Cause:** `start_scan` gave every segment the history of the first page, and a node that is younger than a history waits for its verdict.
- **Fix:** segments start without it if a range history covers the first partition. Each segment verifies its own range histories before it ends.
- **Test:** `test_first_page_of_a_segment_needs_no_verdict_of_the_first_partition`.
- **Cost:** a segment that starts after a restore of every disk reports it at its end, not at its first page.
