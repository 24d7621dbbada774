# The continuous backup moved onto an export that failed `verify`

**Found by** an independent test of the guides. The task `follow` stopped the intact continuous backup, and started one on the damaged export. `metrics`, `drill` and `prune` took that export for the newest state too.

**Cause.** The result of `verify` was only an exit code. An interrupted verification was never repeated either.

**Fix.** The task `export` creates a marker in the state directory before it writes, and removes it after `verify` passes. The one query of all tasks shows a marked export as `unverified`, or as `broken` after a failure. A retry verifies it. `prune` waits for a running export, and refuses while the newest export is marked.

**Rejected.** A marker for verified exports would make every existing export and every merge unusable as a base. A marker inside the export would need write access for `verify`, and a new state in `backup list`. So a second host does not see the marker, and its drill fails on that export.

**The first fix had two bugs,** which an independent test found. An export that `verify` could not read was retried for 12 hours, and never replaced. A repaired export stayed marked. A failed retry now takes a new export, and each run verifies the marked ones again (`TestExportTaskReplacesAnExportThatItCannotVerifyAndRetriesItLater`).

**Also fixed,** from reading: a drill passed on a state of any age, and hid the differing keys. A full disk of the metrics stopped the follower. The services did not wait for the mount of the default root. Those have no test.

**Test.** `TestOtherTasksIgnoreAnExportThatFailedItsVerification`, `TestExportTaskRepeatsAnInterruptedVerification`.

**Cost.** `follow` changes its base only after the verification. A damaged export is read every night until it is deleted. The host needs `flock`.
