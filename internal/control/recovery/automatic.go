package recovery

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/control/setting"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// The checks are spaced at random, so that one node's survey usually reaches the other waiting nodes before they start theirs.
	minAutomaticCheckInterval     = time.Second
	automaticCheckIntervalPerNode = 20 * time.Millisecond
	// automaticRetryDelay follows the last survey of any node, and exceeds a whole attempt.
	automaticRetryDelay = time.Minute
)

// runAutomaticRecoveries starts an attempt when a replica of this node has waited for one node for the setting auto-recover-after.
func (c *coordinator) runAutomaticRecoveries(ctx context.Context) {
	for {
		interval := c.relay.ScaleInterval(minAutomaticCheckInterval, automaticCheckIntervalPerNode)
		if wakeup.Sleep(ctx, interval/2+rand.N(interval)) != nil {
			return
		}
		delay := setting.AutoRecoverAfter.Get(c.relay.Table)
		var awaitedIDs []uint64
		// The absent nodes of a maintenance will return. Its end is checked here, because the controller may have no quorum.
		if delay != 0 && !c.Member.GetClock().Now().Before(setting.GetMaintenance(c.relay.Table).EndTime) {
			awaitedIDs = c.listAwaitedNodeIDs()
		}
		waitDuration := c.participant.silences.recordAwaitedNodes(awaitedIDs)
		if delay == 0 || waitDuration < delay || time.Since(*c.participant.automaticSurveyTime.Load()) < automaticRetryDelay || c.participant.attempt.Load() != nil {
			continue
		}
		running := c.startCommand(&pb.RecoveryRequest{CommandId: rand.Uint64()}, true)
		select {
		case <-running.doneSignal:
			if running.err != nil {
				c.Logger.Warn("replicas have waited for auto-recover-after, and no recovery has followed", "error", running.err)
			}
		case <-ctx.Done():
		}
	}
}

func (c *coordinator) listAwaitedNodeIDs() (nodeIDs []uint64) {
	if replicas := c.participant.replicas.Load(); replicas != nil && !c.participant.isSealed.Load() {
		for _, replica := range (*replicas).ListReplicas() {
			nodeIDs = append(nodeIDs, replica.AwaitedNodeIds...)
		}
	}
	return nodeIDs
}
