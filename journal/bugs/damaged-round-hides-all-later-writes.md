# One damaged round made every later write of a continuous backup unreachable

- **Found by:** a review of the design, and then the model test. `import --allow-partial` refused each state after the damage, although the later change files were intact.
- **Cause:** the merge of rounds had no way to leave one out.
- **Fix:** with `--allow-partial`, a group of rounds that fails is read again without its damaged rounds. Each is named, and its interval counts as missing. `--delete` and a mix of two copies are still refused.
- **Test:** `TestReadersOfAContinuousBackupAgreeAfterEachDamage`.
- **Cost:** the change files of a damaged group are read up to three times.
- **Not possible:** an exact later state, because the lost changes are nowhere else. The follower exits, so that a new backup starts.
