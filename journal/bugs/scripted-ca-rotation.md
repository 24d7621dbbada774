# A scripted CA rotation failed new connections

- **Found by:** an independent test of the security guide: 8 of 15 puts failed with "unknown certificate authority".
- **Cause:** handshakes used files that were up to a second old, and the steps followed each other faster.
- **Fix:** each handshake reads the three files, and so does a check that is about to refuse a peer.
- **Test:** `TestCARotationNeverInterruptsConnections`, which no longer waits between the steps.
- **Cost:** three small reads for each handshake.
