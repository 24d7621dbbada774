# SIGTERM closed requests that needed over 2 s more

- **Found by:** an independent test of the gateways. A put of 1 MiB at 200 KiB/s ended with a broken pipe.
- **Cause:** the wait for requests had a fixed limit of 2 s, below even the 5 s of retries.
- **Fix:** the node waits while data requests are in progress, for up to a minute. A longer fixed limit was rejected, because unused connections and health streams would use it up. Health streams now end at once, and stalled transfers after 2 s.
- **Test:** `TestShutdownFinishesASlowUpload` and `TestShutdownDoesNotWaitForIdleOrStalledClients`.
- **Cost:** a stop can take 65 s.

## Regression: a stalled small request delayed a stop by a minute

- **Found by:** an independent test of the fix. After the headers of a put of 1,000 bytes and no body, the node exited 60.1 s after SIGTERM.
- **Cause:** the request counted as in progress, and only a lease aborts a stalled transfer. Small bodies, the discarded bodies of refused requests, and gRPC calls without a message have no lease.
- **Fix:** a request without a lease does not count while it waits for input. Each read of an HTTP body that returns restarts the 2 s.
- **Test:** `TestShutdownDoesNotWaitForStalledRequestsWithoutALease`. `TestShutdownFinishesASlowSmallUpload` guards the opposite case.
- **Cost:** during a stop, a gRPC message of up to 16 KiB is only sure of 2 s to arrive, which is half of the minimum transfer rate.
