# A node invited a retry that added twice

- **Found by:** an independent test. `curl --retry` obeyed the 503 of an unknown outcome, and one add of 5 left 10.
- **Cause:** every unknown outcome was retryable, in Go too, and a repeated call has a new ID.
- **Fix:** it is not retryable for a batch with an add that no condition protects. HTTP answers 520 without `Retry-After`, and gRPC `UNKNOWN`.
- **Tests:** `TestUnknownOutcomeIsRetryableOnlyIfARetryCannotAddTwice`, `TestGatewayInvitesNoRetryOfAnAddWithAnUnknownOutcome`.
- **Rejected:** a status below 500, which the Python client of 0.4.0 takes for "no effect". Request IDs from callers, which are a new feature.
- **Limit:** a proxy that repeats every 5xx, or a request whose connection was lost, still adds twice.
