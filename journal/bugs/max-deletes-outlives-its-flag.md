# A saved `--max-deletes` outlived its flag

- **Found by:** a lead of an independent test of the jobs, which the test below reproduced. A run without the flag resumed a pass with a limit of 1,000,000, and deleted 3,000 of 4,000 keys.
- **Cause:** the checkpoint did not record where its limit came from.
- **Fix:** it does. A run without the flag counts again, adds the earlier deletions, and applies the default limit.
- **Test:** `TestResumeWithoutMaxDeletesAppliesTheDefaultLimit`.
- **Cost:** such a run reads the keys of both sides again. A checkpoint of an earlier release keeps its limit.
