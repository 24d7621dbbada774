# A move removed the old replica before the new one held its entries

- **Found by:** the simulation. In 624 of 42,815 moves, the removal was proposed while the new replica lacked entries from before its promotion.
- **Cause:** `isCaughtUp` allowed 64 missing entries of any age, and no later step checked.
- **Fix:** each step waits until the new replica holds a required index. See [the design](../decisions/move-redundancy.md).
- **Test:** `TestScripts`. Its script is `move_redundancy`.
