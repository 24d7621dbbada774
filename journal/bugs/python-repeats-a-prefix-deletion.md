# Python repeated a deletion of a prefix, and a change of holds

- **Found by:** the [check of the promises](../decisions/promise-check.md). One `delete_prefix` that took 4.7 s deleted its keys twice, 1.4 s apart, and reported success.
- **Cause:** `delete_prefix`, `add_holds` and `remove_holds` were retried like reads: after any failure, and after a third of the timeout. An abandoned attempt can arrive
  after the call has returned. It then deletes keys that were written after a success, removes a hold that was added again, or brings a removed one back.
- **Fix:** they are writes like any other. A request that was sent whole and got no answer raises `OutcomeUnknownError`, which says that it may yet apply.
- **Test:** `test_write_with_an_unknown_outcome_is_not_repeated`.
- **Cost:** the caller repeats such a call itself when its node fails.
