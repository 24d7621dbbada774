# The Go client filled a slow link with its own hedges, and reported "no progress"

- **Found by:** an independent test of the clients. A batch of 10 MB at 10 Mbit/s sent 40 MB and failed after 30 s, as did a get of 1 MiB at 1 Mbit/s.
- **Cause:** the hedge delay, the attempt's timeout and the call's deadline all counted time in which the request or its response was in transit.
- **Fix:** an overdue call gets a barrier: an empty call behind it, which the node answers at once. While the barrier is unanswered and the connection has input, the link is the cause, and none of the three timers acts. A prompt answer or silence gives the hedge as before. Only one delayed barrier counts for an attempt, and no attempt starts after the deadline, so other traffic cannot keep a call alive.
- **Cost:** a hedge past a slow node whose connection has input starts one round trip later, at least 20 ms.
- **Second path:** a call that waited in the client for concurrent calls, or for the window of large puts, had a fixed timeout. That now counts from the last progress of a request to its partition or node that has been in transit for over 1 s. Both queues are first in, first out, which bounds the wait. `TestPutsThatWaitForEachOtherOutlastTheTimeoutOnASlowLink` shows it, and `TestPutsThatWaitForEachOtherTimeOutOnASlowNode` that a slow node extends nothing.
- **Tests:** `TestSlowLinkCarriesEachRequestOnce`; for the bounds, `TestTransferThatStopsIsHedged` and `TestTransfersOfOtherCallsDoNotExtendATimeoutWithoutBound`.
