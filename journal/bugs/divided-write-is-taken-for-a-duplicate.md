# A batch succeeded without half of its writes after a lost split

- **Found by:** an independent check of the clients' history. `Batch` returned nil, and 47 of its 100 keys were absent. `195fd36` has the bug too.
- **Cause:** the parts of a request that a split has divided share its ID. A recovery or a restore undid the split, and the parent applied the left part.
  At its next split, both sides inherited that deduplication record, so the right part was answered as a duplicate.
  The client refused only a wider route, and the routes of the second split were not wider.
- **Fix:** each part names the nearest keys of the other parts, and a leader that owns one refuses it. So no partition ever has the record of one part and the keys of another.
  The check precedes the log, so entries apply as before.
- **Test:** `TestDividedBatchIsNotAcknowledgedInPartAfterALostSplit`.
- **Cost:** such a write fails at its timeout.

## A leader of 195fd36

- **Found by:** an independent test of this fix. That leader ignores the field, and the batch lost the same 47 keys after a restore of every disk.
- **Fix:** a reply whose interval has the key of another part ends every part with "outcome unknown": `TestDividedWriteFailsIfAParentOfTheLastReleaseHasAppliedAPart`.
- **Open, and impossible with that leader:** if its reply is lost and it splits before the retry, the replies equal those for a request that applied whole before the first split.
  `TestDividedWriteFailsIfTheReplyOfThatParentIsLost` expects that failure.
