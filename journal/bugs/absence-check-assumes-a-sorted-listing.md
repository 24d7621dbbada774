# The check of an object's absence assumed a sorted listing

- **Found by:** `TestNotFoundForADeletionIsConfirmed`, which failed in 6 of 60 runs. A deletion that a gateway had answered with 404 counted as done.
- **Cause:** `confirmAbsence` read only the first key under the object's name. The test's server lists keys in any order, as some real ones do.
- **Fix:** it reads the whole page.
- **Test:** `TestNotFoundForADeletionIsConfirmed`.
- **Cost:** a larger listing, only after a 404 without the error code `NoSuchKey`.
