# A recovery printed a time that was later than lost writes

**Found by** an independent test of recovery on real processes.

**How it showed.** The survivor had been a leader that was cut off. 412 of 1,609 lost writes were acknowledged before the printed time.

**Cause.** The time was that of the last write in the survivor's log. A deposed leader appends writes for seconds after its successor has begun to acknowledge others.

**Fix.** The time is that of the last write that the survivor knew to be committed. It is flushed to the store before the recovery commits the rest,
so a repeated command prints the same after a restart. The rerun lost 1,586 writes, none of them before the printed time.

**Test.** `TestLossTimePrecedesTheEntriesOfADeposedLeader`.

**Cost.** One flush and one tick, 0.1 s, for each recovered partition.
