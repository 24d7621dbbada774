# A late request of an import applied although its successor had fenced it

[Job records](../decisions/job-record.md) have replaced this mechanism.

- **Found by:** a review of [the fence](replaced-import-overwrites-new-writes.md#requests-in-flight), reproduced on a simulated network. The request overwrote a newer value.
- **Cause:** an evicted fence refuses only the requests that were issued before it. A client whose request has expired adopts that partition's clock, which can lead the clock that dates the fence.
- **Fix:** an import saves in its checkpoint that it has adopted a clock, before its first request with that clock. Its successor then waits 5 s before it sends the fences.
  Dating the fence 5 s ahead was rejected: a full table evicts it early, and the floor would then refuse the requests of every client.
- **Test:** `TestLateImportWriteFromALeadingClockHasNoEffect`.
- **Cost:** 5 s for the resume of such an import, and one more save. Earlier releases ignore the field.

## Open: clocks that are over 5 s apart

A request that is dated D ahead of a partition becomes acceptable after about D. The partition accepts no fence that is dated over 5 s ahead, so the successor would have to wait for D.
Nothing bounds D, and it is unknown for a node that is down. That includes the first requests of an import whose own machine leads by over 5 s.
A fence that is never evicted would change how log entries apply. `TestLateImportWriteHasNoEffectWithClocksOverFiveSecondsApart` is expected to fail.

## Open: below feature level 1

A replica of 195fd36 has no fence, and all replicas must refuse the same entries. It refuses a request for two reasons that a successor can cause. Neither was built:

- **A duplicate.** The successor would have to send each sequence that may be in flight to each partition, so the import would have to save its sequences before it uses them.
- **The eviction floor.** It passes the takeover only after over 256 further requests in each partition, and 30 s. That would delay every resume during an upgrade, and needs writes without effect for each partition.

`TestLateImportWriteHasNoEffectBelowLevel1` is expected to fail.

## Open: without a shared checkpoint

Two imports with different checkpoints are independent clients. To the cluster and to the second import, a killed one with a delayed request equals a live one on a slow link, whose write must apply.
Storing the writer's ID in the cluster does not tell them apart: it would stop every concurrent import of the same input, and the fence would depend on another machine's clock.
`TestLateWriteOfAnImportWithAnotherCheckpointHasNoEffect` is expected to fail.
