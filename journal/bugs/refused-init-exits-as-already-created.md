# A refused `cluster init` exited as if the cluster existed

- **Found by:** an independent test of the refusal for a node whose `--join` names two clusters. The command exited 1, which a provisioning script takes for "already created".
- **Cause:** the refusal had the code `FAILED_PRECONDITION`.
- **Fix:** it has `INVALID_ARGUMENT`, so the command exits 2.
- **Test:** `TestNodesThatFindTwoClustersFoundNoThird`.
- **Cost:** none.
