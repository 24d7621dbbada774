# A node with an unreadable Pebble table stayed out of service

**Found by** an independent test of disk faults, in which the reads of a few tables returned EIO. The node kept reopening the same data.

**Cause:** only a checksum error led to a quarantine. Compactions also retried an EIO without a bound.

**Fix:** EIO in a read of a table is `ErrUnreadableTable`. Background work counts it like a checksum error, and fails the store. The server
quarantines the state after seven instances in a row have failed with it. One error is not enough, since it may be transient on every node at once.

A later test found that with EBADMSG, which ext4 and XFS return for a failed checksum, the node still kept reopening. EBADMSG, EUCLEAN and the same errors
from opening a table now count too, also in `salvage`.

**Tests:** `TestOnlyAPermanentReadErrorOfATableRebuildsTheNode`, `TestTableThatCompactionsCannotReadFailsTheStore`.

**Cost:** an error that lasts 16 s and affects only tables rebuilds the node, even if it would have ended. The old files are kept.
