# Smaller faults of the jobs and clients

**Found by** independent tests of the jobs and the clients.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `job cancel` called a running job absent beside a down node | No node knows a job just after its node fails | [It asks again](../decisions/job-control.md) for two report intervals | `TestJobIsControlledRightAfterItsNodeFails` |
| Valid keys of DynamoDB and MongoDB were refused | Key parts were always joined by `/`, and UUIDs and an attribute named `item` were not understood | [`--key-separator`](../decisions/ambiguous-input.md), and both are read | `TestValidKeysOfOtherStoresAreLoaded` |
| A date key depended on the mode of `mongoexport` | Each mode spells a date differently | One spelling | `TestAKeyDoesNotDependOnTheModeOfExtendedJSON` |
| A Python scan hung after a fork | Threads and locks do not survive one | [The child repeats the reads](../decisions/python-client.md) | `test_both_processes_finish_a_scan_that_spans_a_fork` |
| Python reported an unknown outcome for an unsent write, and retried a refused certificate or an oversized key | Its HTTP library did not say whether a request was sent, and sizes were not checked | It checks sizes, and connects and sends in separate steps | `test_tls_failures_before_a_request_have_no_unknown_outcome`, `test_oversized_key_is_refused_without_a_request` |
| A gRPC `Put` with two messages returned OK | Nothing checked for a second | It is refused | `TestGRPCRefusesASecondRequestMessage` |
| A huge holds file or manifest took 3 GB, and a zstd file of 73 KB took 1.2 GB | Their limits were missing or too high | At most 4,000,000 holds, 256 MiB of manifest, and a window of 128 MiB | `TestAuditRefusesHoldsPastItsLimits`, `TestOversizedManifestIsRefused`, `TestSmallCompressedFilesCannotExhaustMemory` |
| `diff` could not compare one prefix | It had no such flag | `--prefix` | `TestDiffComparesOnlyAPrefix` |
