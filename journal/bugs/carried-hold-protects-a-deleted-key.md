# A carried hold kept a key that the source had deleted, and failed every later `copy --delete`

- **Found by:** a tester, as the first step of [another bug](copy-misses-holds-removed-in-its-destination.md). The remedy was to remove the whole case in the destination.
- **Cause:** the source deletes a key, and then holds its prefix. A pass without `--delete` carries the hold, which then covers the outdated record.
  The next pass with `--delete` found the same generation on both sides, so it did not suspend the hold, and exited 1.
- **Fix:** a pass without deletions carries the complement of the source's generation, and accepts either. The first pass with deletions therefore renews the hold, as if the source had added it again.
- **Rejected:** suspending any carried hold that refuses a key. A hold that a pass with deletions has carried covers no outdated record, so its refusal shows a real difference.
- **Test:** `TestCopyDeletesAKeyThatAPassWithoutDeletionsHasPutUnderAHold`.
- **Cost:** that pass writes each such hold twice, once. The renewal needs feature level 3 and the `admin` role; without them the copy exits 1 as before.
