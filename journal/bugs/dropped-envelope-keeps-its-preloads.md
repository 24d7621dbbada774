# A dropped Raft message kept its preloaded values in memory

**Found by** reading, in an independent test of client histories. It was reproduced in a unit test only.

**How it showed.** A node without receive memory dropped a fragmented envelope, but kept the values that had been preloaded for it until the connection ended.
Enough of them would take half of that memory, and turn preloads off. No data was at risk.

**Cause.** The sender forgets a preload once an envelope names it, and the receiver freed it only while decoding that envelope.

**Fix.** The receiver reads the names at the start of an envelope that it drops, and frees those preloads.

**Test.** `TestDroppedEnvelopeReleasesItsPreloads`.

**Cost.** None.
