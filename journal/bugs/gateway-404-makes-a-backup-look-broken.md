# A gateway's 404 made a continuous backup look broken

- **Found by:** a lead of an independent test with random 404s from object storage. A prune listed a live continuous backup as "broken: file does not exist". It kept the backup and its base.
- **Cause:** only a download retried a 404 without an error code of S3. One for a listing of the rounds counted as an absent file, and three of them as damage.
- **Fix:** a listing retries it under the same condition: the server has sent `NoSuchKey` before.
- **Test:** `TestNotFoundOfAGatewayDoesNotMakeAContinuousBackupLookBroken`.
- **Cost:** none without such a 404. One before the first `NoSuchKey` of a store is still trusted, and a backup that stays unreadable for the timeout is still listed as broken, with that error.
