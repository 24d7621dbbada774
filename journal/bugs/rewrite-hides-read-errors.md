# A lasting read error in a rewrite was never reported

**Found by** reading, during an independent test of disk faults, and confirmed on a store within one process.

**How it showed:** with EIO in a block file that no client read, the rewrite failed every 30 s with a warning. No replica was rebuilt, and its deleted values stayed.

**Cause:** maintenance reported only checksum errors. **Fix:** it reports every read error that is not temporary, as gets and pages do.

**Test:** `TestRewriteReportsAReadErrorUnlessItIsTemporary`. **Cost:** a single EIO in a rewrite now rebuilds the replicas of that block.

## EIO in the log at a start

The node exits with the file's number and the error, and changes nothing (`TestUnreadableLogStopsAStartAndDiscardsNothing`). That stays. The error
does not show that the bytes are gone, as with a volume that is still attaching, and a quarantine on several nodes at once would stop their partitions until
an operator recovered them. Its peers repair around the node as for any that is down.
