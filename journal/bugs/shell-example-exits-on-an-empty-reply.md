# The shell example exited on an empty reply

- **Found by:** an independent test of the examples.
- **Cause:** `curl --retry` does not cover a broken connection, and `--retry-all-errors` would also repeat permanent refusals.
- **Fix:** the script runs curl up to five times after the exit codes 18, 52, 55 and 56.
- **Test:** `TestExamplesResumeAfterAKill`, whose proxy closes one connection of curl.
- **Cost:** none.
