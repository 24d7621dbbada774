# A put of an absent key was refused as held

- **Found by:** an independent test, with two concurrent puts of each new key under a prefix hold, in an overloaded cluster.
- **Cause:** the client merged both puts. The partition listed the second as held because the first would create the key, and applied neither. The client made that final, and the first could then fail.
- **Fix:** such a put is sent again after the others, under a new ID. Also, a batch that repeats a held key now lists all its mutations as held, not only the last.
- **Tests:** `TestMergedPutIsNotHeldByAPutThatFails`, `TestBatchListsEveryMutationOfAHeldKey`, and the simulation's `checkErrorEffects`.
- **Cost:** one more request in that case.
- **Rejected:** never merging two writes of a key, which would limit a hot key to one write for each request.
