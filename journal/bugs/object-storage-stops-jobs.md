# Ordinary conditions of object storage stopped a job

- **Found by:** a review of the jobs against their libraries. A throttled token service, renewed credentials, or a policy that requires conditional writes failed an export. A segment sent 12 to 23 writes a second, and a bucket with Object Lock doubled.
- **Cause:** those errors were not retried, credentials were not read again, some writes had no condition, and small files were uploaded again to merge them.
- **Fix:** such errors are retried with reloaded credentials, and every object is created conditionally. A save uploads only a fragment of the open file. See [the design](../decisions/export-fragments.md).
- **Test:** `TestTemporaryErrorsOfTheTokenServiceAreRetried`, `TestRenewedCredentialsFileIsRead`, `TestSlowExportDoesNotDoubleAVersionedBucket`. The mock bucket requires conditional writes. Only `BenchmarkExportRequests` measures the request rate.
