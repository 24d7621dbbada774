# Valid scans were refused or cancelled

**Found by** an independent test on real processes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `telwick gateway` failed a first page, or `/v1/histories`, 2 ms into an outage | `FetchRoutes` made one attempt | It retries until the timeout. The shared lookup would have limited first pages to one a second | `TestFetchRoutesRetriesUntilTheTimeout` |
| `job cancel` of a segmented scan ended an unrelated one | The job's ID had only the prefix of its selection | It also has the filter, the cut, the format and the fields. Equal scans without a name are still one job | `TestSegmentedScansWithOtherSelectionsAreOtherJobs` |
| gRPC refused a compressed `Scan` with keys of 4 KiB | Its limit was 16 KiB | The limit is 32 KiB | `TestCompressedScanRequestAdmitsTheLongestKeys` |

**Cost.** A compressed `Scan` request takes a lease of 32 KiB until it is decoded.
