package lineage

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// testDescriptor is a partition of the nodes 1, 2 and 3.
var testDescriptor = pb.NewDescriptor(2, position.All(), []uint64{1, 2, 3})

// testNode is a machine with a disk, and implements Files and Replicas.
type testNode struct {
	cluster     *testCluster
	nodeID      uint64
	record      atomic.Pointer[pb.LineageRecord]
	saveCount   atomic.Int64
	updateCount atomic.Int64
	isDiskFull  atomic.Bool
	marker      *Marker
	logPosition uint64
	directory   []*pb.NodeRecord
	manager     atomic.Pointer[Manager]
	stop        func()
}

func (n *testNode) ReadFile(_ string, message proto.Message) error {
	if n.record.Load() == nil {
		return fs.ErrNotExist
	}
	proto.Merge(message, n.record.Load())
	return nil
}

func (n *testNode) WriteFile(_ string, message proto.Message) error {
	if n.isDiskFull.Load() {
		return errors.New("the disk is full")
	}
	n.record.Store(message.(*pb.LineageRecord))
	n.saveCount.Add(1)
	return nil
}

func (n *testNode) SetLineage(*State) {}

func (n *testNode) SendControl(nodeID uint64, control *pb.ReplicaControl) {
	if recipient := n.cluster.nodes[nodeID].manager.Load(); recipient != nil {
		recipient.Receive(n.nodeID, control)
	}
}

func (n *testNode) SyncLog(context.Context) (uint64, error) { return n.logPosition, nil }

func (n *testNode) getState() *State { return n.manager.Load().GetState() }

type testCluster struct {
	evictedNodeID   atomic.Uint64
	t               *testing.T
	nodes           map[uint64]*testNode
	records         []*pb.NodeRecord
	lastIncarnation uint64
	// replicaNodeCount is the number of nodes, from node 1, that are each other's peers. The others have no replica.
	replicaNodeCount uint64
}

// listNodeRecords returns a node for each letter of zones, in which a hyphen stands for no zone.
func listNodeRecords(zones string) (nodes []*pb.NodeRecord) {
	for index, zone := range zones {
		node := &pb.NodeRecord{Id: uint64(index + 1)}
		if zone != '-' {
			node.Zone = string(zone)
		}
		nodes = append(nodes, node)
	}
	return nodes
}

// runCluster calls test once the nodes of listNodeRecords(zones) have met.
func runCluster(t *testing.T, zones string, replicaNodeCount uint64, test func(c *testCluster, first *testNode)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{t: t, nodes: map[uint64]*testNode{}, records: listNodeRecords(zones), replicaNodeCount: replicaNodeCount}
		for _, node := range c.records {
			c.nodes[node.Id] = &testNode{cluster: c, nodeID: node.Id, marker: &Marker{}, logPosition: 100, directory: c.records}
		}
		for _, node := range c.records {
			c.launch(node.Id)
		}
		c.updateContacts()
		test(c, c.nodes[1])
	})
}

func (c *testCluster) launch(nodeID uint64) {
	n := c.nodes[nodeID]
	c.lastIncarnation++
	manager, err := Open(Config{
		NodeID: nodeID, Incarnation: c.lastIncarnation, Files: n, Marker: n.marker, LogPosition: n.logPosition,
		IsEvicted: func(nodeID uint64) bool { return nodeID == c.evictedNodeID.Load() }, Logger: slog.New(slog.DiscardHandler),
		ListNodes: func() []*pb.NodeRecord {
			n.updateCount.Add(1)
			return n.directory
		},
	})
	require.NoError(c.t, err)
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	running.Go(func() { manager.Run(ctx, n) })
	n.manager.Store(manager)
	n.stop = func() {
		n.manager.Store(nil)
		cancel()
		running.Wait()
		c.updateContacts()
	}
}

// start returns after one pollInterval.
func (c *testCluster) start(nodeIDs ...uint64) {
	for _, nodeID := range nodeIDs {
		c.launch(nodeID)
	}
	c.updateContacts()
	time.Sleep(pollInterval)
	synctest.Wait()
}

func (c *testCluster) stop(nodeIDs ...uint64) {
	for _, nodeID := range nodeIDs {
		c.nodes[nodeID].stop()
	}
}

// stopForOutage returns when the nodes have been down for long enough to be excluded.
func (c *testCluster) stopForOutage(nodeIDs ...uint64) {
	c.stop(nodeIDs...)
	time.Sleep(2 * exclusionDelay)
}

func (c *testCluster) reboot(nodeIDs ...uint64) {
	c.stop(nodeIDs...)
	for _, nodeID := range nodeIDs {
		c.nodes[nodeID].marker = &Marker{}
	}
	c.start(nodeIDs...)
}

// restore restarts a node from record, on a rebooted machine.
func (c *testCluster) restore(nodeID uint64, record *pb.LineageRecord) {
	c.stop(nodeID)
	c.nodes[nodeID].record.Store(record)
	c.nodes[nodeID].marker = &Marker{}
	c.start(nodeID)
}

func (c *testCluster) updateContacts() {
	peers := slices.Clone(c.records[:c.replicaNodeCount])
	for _, node := range peers {
		contacts := map[uint64]Contact{}
		for _, other := range peers {
			contacts[other.Id] = ContactSuspected
			if c.nodes[other.Id].manager.Load() != nil {
				contacts[other.Id] = ContactAlive
			}
		}
		delete(contacts, node.Id)
		if manager := c.nodes[node.Id].manager.Load(); manager != nil {
			manager.SetContacts(contacts)
		}
	}
	synctest.Wait()
}
