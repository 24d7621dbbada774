# A copy exited 3 with its destination unlocked

- **Found by:** reading.
- **Cause:** a cut-over asks the source once more after the release of the lock, and kept that release if the answer was missing or negative.
- **Fix:** it takes the lock again, which needs only the destination. It does not if another client has written meanwhile.
- **Test:** `TestCutOverThatTheSourceDoesNotConfirmLeavesTheDestinationLocked`.
- **Cost:** none. A process that is killed or loses the destination between the release and its exit still leaves that complete and unlocked.
