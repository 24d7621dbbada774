# The prefix of an encrypted backup could be guessed

- **Found by:** an independent test of the backup commands. It found the `--prefix` among 10,000 candidates, without a key.
- **Cause:** an envelope shows the SHA-256 of its document, and the prefix was the only secret field of `continuous.json` and of the manifest of an empty catch-up.
- **Fix:** a header with a prefix also has a random `salt`, which is not public.
- **Test:** `TestPublicDigestConfirmsNoGuessOfThePrefix`.
- **Cost:** one more field, which older readers ignore.
