# The guide's backfill never passed a held key

**Found by** an independent test of the guides. Each run ended at the same page, and left about 4,000 of 5,000 records unchanged.

**Cause.** The program did not catch `HeldError`. The workload of `examples/photos` also ended at a held photo.

**Fix.** The program prints the held keys, and retries the other failures. The workload skips a held photo.

**Test.** `test_backfill_guide_finishes_beside_a_hold`.

**Cost.** None.
