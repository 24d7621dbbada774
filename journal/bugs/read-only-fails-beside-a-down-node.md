# `read-only` failed halfway beside one down node

**Found by** an independent test of the operator's commands. With one node down, and a leader that had joined later, `read-only on` exited 3. Ten of twelve partitions then refused puts while the setting was `off`.

**Cause.** A leader refused the change while any member might run the first release, which it assumed of every node that it had never met.

**Fix.** The [feature level](../decisions/feature-level.md) had already removed that check, since nodes of the first release can no longer connect. Both original cases now pass.

**Test.** `TestReadOnlyChangesUnderALeaderThatNeverMetADownMember`.

**Cost.** None.
