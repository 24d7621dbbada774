package node

import (
	"context"
	"fmt"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/internal/replication/transport"
)

func openLineage(config *Config) (*lineage.Keeper, error) {
	logSequence := uint64(0)
	for _, id := range config.Log.ListGroups() {
		logSequence = max(logSequence, config.Log.OpenGroup(id).GetCompleteSequence())
	}
	keeper, err := lineage.Open(lineage.Config{
		NodeID: config.NodeID, Files: config.Files, Marker: config.Marker, LogPosition: config.Log.GetSyncedPosition(), LogSequence: logSequence,
		ListNodes: config.Cluster.ListNodes, IsForcedLost: config.Cluster.IsForcedLost, Logger: config.Logger,
	})
	if err != nil {
		return nil, fmt.Errorf("open the lineage: %w", err)
	}
	return keeper, nil
}

// lineageClient implements lineage.Replicas.
type lineageClient struct{ loop *loop }

func (c lineageClient) SetLineage(state *lineage.State) {
	c.loop.executor.post(func() {
		c.loop.environment.Lineage = state
		c.loop.updateGroups((*group.Group).HandleLineageChange)
	})
}

func (c lineageClient) SendControl(nodeID uint64, control *pb.ReplicaControl) {
	message := group.Message{Envelope: transport.Envelope{Control: pb.Marshal(control)}, NodeID: nodeID, Flush: group.FlushAfterRound}
	c.loop.executor.post(func() { c.loop.outbox.send(message) })
}

func (c lineageClient) SyncLog(ctx context.Context) (uint64, error) {
	return callLoop(ctx, c.loop.executor, func(done func(uint64, error)) {
		c.loop.syncs.afterNextSync(func() { done(c.loop.config.Log.GetSyncedPosition(), nil) })
	})
}

// RecordCleanStop may follow Close. It lets the replicas resume after a reboot without waiting for
// every other voter.
func (n *Node) RecordCleanStop() error {
	log := n.loop.config.Log
	if err := log.Sync(); err != nil {
		return err
	}
	return n.loop.lineage.RecordCleanStop(log.GetSyncedPosition())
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
