# A merge started on an input that a prune was deleting

- **Found by:** a lead of an independent test of the jobs, which the test below reproduced. A merge accepted a marked input, which the prune could then delete under it.
- **Cause:** a prune keeps the input of a merge whose checkpoint it sees, but a later merge did not look for the prune's marker.
- **Fix:** it looks in the whole chain, before and after its first checkpoint.
- **Test:** `TestMergeRefusesAnInputThatAPruneIsDeleting`.
- **Cost:** two listings for each export of the chain.
