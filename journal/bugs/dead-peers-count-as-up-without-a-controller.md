# `TelwickPeersUnreachable` blamed the network for dead nodes

- **Found by:** an independent test of the guides. After two of three nodes were killed, the survivor's `telwick_peers_unreachable_while_up` stayed 2.
- **Cause:** the metric read `IsDown` from the node's directory, which only a controller updates.
- **Fix:** it is 0 while no controller acknowledges the node's reports. The alert's second condition covers a cut network in that state.
- **Test:** `TestStoppedPeersDoNotCountAsUpWithoutAController`.
- **Cost:** none.
