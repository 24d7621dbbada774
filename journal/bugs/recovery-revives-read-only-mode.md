# A recovery revived read-only mode

- **Found by:** an independent test of recovery. The survivor had missed `read-only off`, and its partition refused puts while the setting was `off`.
- **Cause:** the recovered descriptor took the mode from the survivor.
- **Fix:** it takes the mode from the newest known descriptor.
- **Test:** `TestRecoveryKeepsTheEndOfReadOnlyModeThatItsSurvivorMissed`.
