# Of two prunes of a bucket, one unmarked a base that the other was deleting

- **Found by:** a review, and then reproduced step by step. An increment started on the unmarked base, passed its check, and lost that base.
- **Cause:** a bucket has no lock, and a prune removed the marker of any export that it kept.
- **Fix:** the marker has a random ID, which a prune reads before its last search. A deletion first adds a second marker, which no keeping prune removes, and then requires the same ID. Writers refuse either marker.
- **Test:** `TestIncrementKeepsItsBaseOrIsRefusedBesideTwoPrunes`.
- **Cost:** four requests for each deleted export. If a prune is killed between the second marker and the deletion of the manifest, that export stays restorable, but cannot become a base.
- **Rejected:** a lease on the root, because a paused prune would outlast it.
