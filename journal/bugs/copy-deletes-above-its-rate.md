# `copy` deleted keys above `--max-rate`

- **Found by:** a lead from work on the deletion limit. With `--max-rate 2000`, `copy --delete` removed 12,000 keys in half a second. `import --delete` kept the rate.
- **Cause:** a copy paced only the scan of the source, whose records do not include deleted keys.
- **Fix:** each batch of deletions waits for the same limiter, in the pass and with `--follow`.
- **Test:** `TestMaxRateLimitsDeletions`, `TestMaxRateLimitsTheDeletionsOfAFollowingCopy`.
- **Cost:** a rate-limited copy takes longer by its deletions, and its lag grows if puts and deletions together exceed the rate.
