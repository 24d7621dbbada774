# Faults of object storage passed for absent files, and a late file blocked every prune

- **Found by:** leads of an independent test with faults of object storage, each reproduced with a mock store.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Prune deleted the base of an increment whose listing got a 404 | That counted as a removed directory | In a bucket it is an error | `TestPruneDeletesNothingIfTheListingOfAnIncrementIsNotFound` |
| Prune reported an increment as deleted, left it whole, and deleted its base | The deletion trusted an empty listing | The listing must have the prune's own marker | `TestPruneKeepsTheBaseOfAnIncrementThatItCouldNotDelete` |
| A barrier or round that arrived after a prune made every later one exit 3 | Any such file might be an increment with an unknown base | Only a header, a checkpoint, a segment's manifest or the first round can be | `TestLateFileInADeletedExportBlocksNoPrune` |
| During an outage, a chain with a renamed base was corrupt, and `--allow-partial` left the base out | The search skipped every candidate that it could not read | A search that finds no base returns the outage | `TestOutageDoesNotMakeARenamedBaseLookLost` |
| A gateway's 404 passed for an absent file, on which a continuous backup deletes its round | Only the status counted | Without `NoSuchKey`, a download is retried until a listing lacks the object, and a listing until its timeout. The first fix trusted such a 404 until the server had once sent that code | `TestNotFoundOfAGatewayIsRetried`, `TestNotFoundOfAGatewayIsRetriedBeforeTheFirstNoSuchKey` |
| After a gateway's 404 for a deletion, prune reported success, and the remaining file blocked every later one (found on real processes) | Every 404 counted as deleted | Without `NoSuchKey`, the deletion is retried until a listing lacks the object | `TestNotFoundForADeletionIsConfirmed` |

- **Cost:** one listing after such a 404. An endpoint that answers every request so fails only after the timeout. The late file stays as a `broken` export until it is deleted.
- **Limits:** a late data file of an increment still stops a prune, because it equals an increment that has lost its manifests. `TestLateDataFileInADeletedIncrementBlocksNoPrune` expects that failure.
