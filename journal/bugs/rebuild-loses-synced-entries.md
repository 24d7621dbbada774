# A rebuilt replica lost entries that it had synced

- **Found by:** the simulation (seed 201157). A damaged replica took an earlier snapshot, its log was reclaimed, and the process was killed. Entries 88 to 223 were gone, and only the fence prevented a wrong answer.
- **Cause:** the log kept the durable applied index of the replaced data.
- **Fix:** a replacement resets that index when it begins. See [the design](../decisions/rebuild-keeps-log.md).
- **Test:** `TestReplicaRebuiltFromALaggingPeerKeepsItsLog`.
