# Python's changes of holds claimed no effect after a part had applied

- **Found by:** an independent test. `add_holds` raised `too_large` after it had added 10,000 holds, and `remove_holds` raised `permission_denied` after it had removed 10,575.
- **Cause:** both send several requests, and raised the error of the last as it was. [The fix in the gateway](refused-hold-change-had-an-effect.md) covers one request.
- **Fix:** once an earlier request has added or removed a hold, the error is an `OutcomeUnknownError` with the same code.
- **Test:** `test_refusal_claims_no_effect_only_if_no_hold_has_changed`.
- **Cost:** none.
