# `audit --cut` and `hold list --cut` refused a cut of one tag

**Found by** an independent test of the holds.

**Cause.** Both listed holds from the start of a partition, which is outside such a cut.

**Fix.** Both list within the cut's range. The audit first refuses a listed hold outside that range, with its line, so that the narrower listing skips none.

**Test.** `TestAuditAndListReadACutOfOneTag`.

**Cost.** One request for `hold list --cut`.
