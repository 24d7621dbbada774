# The Python client mixed two clusters

- **Found by:** an independent test of the clients. With endpoints of both, 20 of 60 scans ended empty, and 18 of 60 puts went to the other cluster.
- **Cause:** the client did not compare the clusters of its endpoints.
- **Fix:** its first call does, and every later request names the cluster in `Telwick-Cluster-Id`. [A stale endpoint that answers first](stale-endpoint-selects-the-cluster.md) needed a further fix. See [the design](../decisions/python-client.md).
- **Test:** `test_endpoints_of_two_clusters_are_refused`, `test_endpoint_that_changes_its_cluster_gets_no_write`, `TestRequestForAnotherClusterIsRefused`.
