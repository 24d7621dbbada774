# Three alerts missed their cases

- **Found by:** an independent test of operations. None fired for quarantined data after 90 minutes down, or for a cut link while any node was down. Waiting partitions raised none for 10 minutes.
- **Cause:** the first rule used a counter's increase within an hour, any down node suppressed the second, and only the alert on readiness covered the third.
- **Fix:** `TelwickDataSetAside` uses `telwick_quarantined_paths`, and `TelwickPeersUnreachable` counts unreachable peers that are up. `TelwickReplicasWaiting` fires after a minute.
- **Test:** `TestEveryAlertFiresInItsCaseAndNoOther`. It runs `promtool test rules`.
