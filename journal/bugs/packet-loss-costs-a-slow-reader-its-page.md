# Packet loss can cost a slow reader its page (open)

**Found by** a review of the [fix for slow readers](gateway-disconnects-slow-readers.md).

**Symptom.** While other requests wait for gateway memory, a connection that loses every packet for about a second is closed. The client gets an error and repeats the page; no key is skipped.

**Cause.** Until a retransmission is acknowledged, TCP reports the same for a lossy path and for a peer that is gone, whose memory the waiting requests need.

**Status: no complete fix is possible**, since bounded memory needs some limit on a stall. A longer limit was not tried: it would let each vanished peer make others `overloaded` for that long.

**Test.** `TestSlowReaderKeepsItsPageThroughPacketLoss` expects the failure, and passes its control without loss.
