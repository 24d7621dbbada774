# The scheduled audit passed after every hold was removed

**Found by** an independent test of the guides.

**Cause.** The task omitted `--require-enforced`. With a baseline from before the first `hold add`, nothing showed that the cluster had used holds.

**Fix.** The task passes the flag, and the runbook's installation adds the holds. `AUDIT_FLAGS` can turn it off.

**Test.** `TestAuditTaskFailsAfterEveryHoldIsRemoved`.

**Cost.** An installation that audits holds without enforcing them needs that setting.
