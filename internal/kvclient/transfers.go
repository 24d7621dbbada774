package kvclient

import (
	"sync"
	"time"
)

// minSlowTransferTime exceeds the round trip for which an attempt on a slow node also seems to be in transit.
const minSlowTransferTime = time.Second

// transferKey names either a partition or a node.
type transferKey struct{ partitionID, nodeID uint64 }

// slowTransfers records when a slow link last carried a request. That is progress for the calls that wait for the request.
type slowTransfers struct{ lastTimes sync.Map }

func (t *slowTransfers) recordProgress(attempt pendingAttempt) {
	t.lastTimes.Store(transferKey{partitionID: attempt.route.Partition.PartitionId}, time.Now())
	t.lastTimes.Store(transferKey{nodeID: attempt.target.NodeID}, time.Now())
}

// getTimeoutExtension returns how much longer a call may wait for the requests of key, after its timeout. It can be negative.
func (c *Client) getTimeoutExtension(key transferKey) time.Duration {
	lastTime, isKnown := c.transfers.lastTimes.Load(key)
	if !isKnown {
		return 0
	}
	return c.timeout - time.Since(lastTime.(time.Time))
}
