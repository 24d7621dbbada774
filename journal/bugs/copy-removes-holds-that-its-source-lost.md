# A resumed copy removed the holds that its source had lost

- **Found by:** a tester, who resumed a following copy after a recovery of its source. It exited 3, but had already removed the only copy of a hold.
- **Cause:** pages of holds did not reach the monitor of the source, and the comparison of holds precedes the first page of records.
- **Fix:** a copy passes the watermark of each page of holds to its monitor. A copy also checks the whole segment of the source before it takes the lock.
- **Test:** `TestCopyKeepsAHoldThatItsSourceHasLost`.
- **Cost:** one more request to each partition of the source at the start.
