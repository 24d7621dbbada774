# A failed `cluster init` left nodes reserved for ever

- **Found by:** an independent test of installation, in which the nodes restarted at new addresses after the failure.
- **Cause:** only the coordinator can end a reservation, and it was sought only at its old address.
- **Fix:** the reservation holds the coordinator's store ID, by which a node finds it among the `--join` addresses. If the coordinator is gone, no node can know whether it created the cluster, so the error names the remedy.
- **Test:** `TestInitSucceedsAtNewAddressesAfterAFailedOne`.
- **Cost:** a new field in the identity file, which earlier releases ignore.
