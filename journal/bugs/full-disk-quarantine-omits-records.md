# On a nearly full disk, the quarantine omitted most of a replica

**Found by** a comparison of the promises with those of `195fd36`, which replaced a damaged replica only after it had copied all its readable records.

**Symptom:** a node below its reserve rebuilt a replica of 19 records, and its quarantine had none of them.

**Cause:** a [fallback for full disks](damaged-replica-waits-for-its-copy.md) omitted the records that the snapshot also had. No record was lost at that moment. But the new replica is
no permanent copy: a full node gives its replicas away, and a later snapshot replaces it without a quarantine. The files also no longer showed which keys the old replica lacked, such as one that only it had deleted.

**Fix:** the fallback links every block file and writes all newer records, as a node with more space does. A `*-differing.jsonl` file of the earlier fallback is ordinary JSON Lines, and `import` reads it.

**Tests:** `TestReplicaBelowTheDiskReserveIsRebuiltAndQuarantinedWhole`, which failed before, and `TestQuarantineBelowTheReserveKeepsEveryRecord`.

**Cost:** the rebuild waits for space again, as in `195fd36`, if the whole copy would take a node below its reserve, or below half of it if the node already refuses puts.
