# A cancelled gRPC call closed its healthy connection later

- **Found by:** an independent test of the gateways. Beside scans with short deadlines, 5 of 91,795 puts failed with `UNAVAILABLE`.
- **Cause:** grpc-go never frees a response that is queued after the reset of its stream. Its lease looked like a stalled transfer, whose timeout closed the connection. A request that did not have to wait also counted as a waiter for a moment.
- **Fix:** the handler releases the lease if the call has been cancelled once the response is queued. `Get` is served as a stream of one message for that purpose, as scans are.
- **Test:** `TestResponseQueuedAfterTheDeadlineReleasesItsLease`, which forces that order.
- **Cost:** none known.
