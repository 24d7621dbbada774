package node

import (
	"cmp"
	"context"
	"fmt"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/internal/replication/transport"
)

func openLineage(config *Config) (*lineage.Manager, error) {
	var logSequence, minLogSequence uint64
	for _, id := range config.Log.ListGroups() {
		if sequence := config.Log.OpenGroup(id).GetCompleteSequence(); sequence != 0 {
			logSequence, minLogSequence = max(logSequence, sequence), min(cmp.Or(minLogSequence, sequence), sequence)
		}
	}
	manager, err := lineage.Open(lineage.Config{
		NodeID: config.NodeID, Incarnation: config.Incarnation, Files: config.Files, Marker: config.Marker,
		LogPosition: config.Log.GetSyncedPosition(), LogSequence: logSequence, MinLogSequence: minLogSequence,
		ListNodes: config.Cluster.ListNodes, IsEvicted: config.Cluster.IsEvicted, Logger: config.Logger,
	})
	if err != nil {
		return nil, fmt.Errorf("open the lineage: %w", err)
	}
	config.Log.ForgetLostBatches()
	return manager, nil
}

// lineageClient implements lineage.Replicas.
type lineageClient struct{ executor *executor }

func (c lineageClient) SetLineage(state *lineage.State) {
	c.executor.post(func(l *loop) {
		l.environment.Lineage = state
		// This cannot be a sweep: every group must have the change before its next input.
		for r := range l.replicas.running {
			r.group.HandleLineageChange()
			l.runEffects(r)
		}
	})
}

func (c lineageClient) SendControl(nodeID uint64, control *pb.ReplicaControl) {
	message := group.Message{Envelope: transport.Envelope{Control: pb.Marshal(control)}, NodeID: nodeID, Flush: group.FlushAfterRound}
	c.executor.post(func(l *loop) { l.outbox.send(message) })
}

func (c lineageClient) SyncLog(ctx context.Context) (uint64, error) {
	return callLoop(ctx, c.executor, func(l *loop, done func(uint64, error)) {
		l.syncs.afterNextSync(func() { done(l.config.Log.GetSyncedPosition(), nil) })
	})
}

// listPossibleNeighbors returns the excluded nodes while a replica is fenced or stopped. Its descriptor may be
// outdated and lack them, and the exclusion of a node that is no neighbour would end.
func (l *loop) listPossibleNeighbors() []uint64 {
	if l.replicas.fencedOrStoppedCount == 0 {
		return nil
	}
	return l.environment.Lineage.ListNodesWithOpenExclusions()
}

// reportContacts tells the lineage which neighbours are alive, if that has changed.
func (l *loop) reportContacts() {
	if !l.peers.TakeChange() {
		return
	}
	contacts := map[uint64]lineage.Contact{}
	for nodeID := range l.peers.Neighbors {
		switch {
		case l.peers.IsSuspected(nodeID):
			contacts[nodeID] = lineage.ContactSuspected
		case l.peers.HasSentMessage(nodeID):
			contacts[nodeID] = lineage.ContactAlive
		default:
			contacts[nodeID] = lineage.ContactUnknown
		}
	}
	l.lineage.SetContacts(contacts)
}
