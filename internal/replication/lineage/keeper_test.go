package lineage

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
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

// testNode is a machine with a disk, and implements Files and Replicas.
type testNode struct {
	cluster     *testCluster
	nodeID      uint64
	record      atomic.Pointer[pb.LineageRecord]
	isDiskFull  atomic.Bool
	marker      *Marker
	logPosition uint64
	keeper      atomic.Pointer[Keeper]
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
	return nil
}

func (n *testNode) SetLineage(*State) {}

func (n *testNode) SendControl(nodeID uint64, control *pb.ReplicaControl) {
	if recipient := n.cluster.nodes[nodeID].keeper.Load(); recipient != nil {
		recipient.Receive(n.nodeID, control)
	}
}

func (n *testNode) SyncLog(context.Context) (uint64, error) { return n.logPosition, nil }

func (n *testNode) getState() *State { return n.keeper.Load().GetState() }

type testCluster struct {
	t       *testing.T
	nodes   map[uint64]*testNode
	records []*pb.NodeRecord
}

func runCluster(t *testing.T, nodeCount uint64, test func(c *testCluster, first *testNode)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{t: t, nodes: map[uint64]*testNode{}}
		for nodeID := uint64(1); nodeID <= nodeCount; nodeID++ {
			c.nodes[nodeID], c.records = &testNode{cluster: c, nodeID: nodeID, marker: &Marker{}, logPosition: 100}, append(c.records, &pb.NodeRecord{Id: nodeID})
		}
		for nodeID := range c.nodes {
			c.start(nodeID)
		}
		test(c, c.nodes[1])
	})
}

func (c *testCluster) start(nodeID uint64) {
	n := c.nodes[nodeID]
	keeper, err := Open(Config{
		NodeID: nodeID, Files: n, Marker: n.marker, LogPosition: n.logPosition, Logger: slog.New(slog.DiscardHandler),
		IsForcedLost: func(uint64) bool { return false },
		ListNodes:    func() []*pb.NodeRecord { return c.records },
	})
	require.NoError(c.t, err)
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	running.Go(func() { keeper.Run(ctx, n) })
	n.keeper.Store(keeper)
	n.stop = func() {
		n.keeper.Store(nil)
		cancel()
		running.Wait()
		c.updateContacts()
	}
	c.updateContacts()
	time.Sleep(time.Second)
}

func (c *testCluster) updateContacts() {
	for nodeID, n := range c.nodes {
		contacts := map[uint64]Contact{}
		for peerID, other := range c.nodes {
			contacts[peerID] = ContactSuspected
			if other.keeper.Load() != nil {
				contacts[peerID] = ContactAlive
			}
		}
		delete(contacts, nodeID)
		if keeper := n.keeper.Load(); keeper != nil {
			keeper.SetContacts(contacts)
		}
	}
	synctest.Wait()
}

func TestMarkerDistinguishesCrashFromOldDisk(t *testing.T) {
	runCluster(t, 3, func(c *testCluster, first *testNode) {
		first.stop()
		c.start(1)
		require.True(t, first.getState().IsIntactSince(1))

		first.keeper.Load().ObserveLogSync(first.logPosition + 1)
		first.stop()
		c.start(1)
		require.False(t, first.getState().IsIntactSince(2), "the log lacks its last sync")

		first.stop()
		c.start(1)
		require.False(t, first.getState().IsIntactSince(2), "a restart closes no earlier gap")
		require.True(t, first.getState().IsIntactSince(3))
	})
}

func TestLogThatIsNewerThanTheRecordIsNotIntact(t *testing.T) {
	const completeSequence = 5
	state := Start(1, 1, Disk{Record: &pb.LineageRecord{}, LogSequence: completeSequence})
	require.False(t, state.IsIntactSince(completeSequence))
}

func TestMinorityExcludesNoNode(t *testing.T) {
	runCluster(t, 5, func(c *testCluster, first *testNode) {
		for _, nodeID := range []uint64{3, 4, 5} {
			c.nodes[nodeID].stop()
		}
		time.Sleep(2 * soleWitnessDelay)
		require.Empty(t, first.getState().ListExcludedNodes())
	})
}

func TestCloneOnAnotherMachineRefutesTheMarker(t *testing.T) {
	runCluster(t, 3, func(c *testCluster, first *testNode) {
		first.stop()
		record, marker := first.record.Load(), first.marker
		first.marker = &Marker{}
		c.start(1)
		first.stop()
		first.record.Store(record)
		first.marker = marker
		c.start(1)
		require.False(t, first.getState().IsIntactSince(1))
	})
}

func TestExclusionCoversRebootsUntilTheNodeReturns(t *testing.T) {
	for nodeCount, delay := range map[uint64]time.Duration{3: soleWitnessDelay, 5: exclusionDelay} {
		runCluster(t, nodeCount, func(c *testCluster, first *testNode) {
			descriptor := pb.NewDescriptor(2, position.All(), []uint64{1, 2, 3})
			c.nodes[3].stop()
			time.Sleep(delay - pollInterval)
			require.False(t, first.getState().IsExcluded(3, descriptor))
			time.Sleep(3 * pollInterval)
			require.True(t, first.getState().IsExcluded(3, descriptor))

			first.stop()
			first.marker = &Marker{}
			c.start(1)
			require.False(t, first.getState().IsIntactSince(1))
			require.True(t, first.getState().IsCoveredSince(1, 3))

			oldRecord := first.record.Load()
			c.start(3)
			require.Empty(t, first.getState().GetRecord().Exclusions)
			c.nodes[3].stop()
			first.stop()
			first.record.Store(oldRecord)
			c.start(1)
			require.False(t, first.getState().IsCoveredSince(1, 3), "the old disk has forgotten the end of the exclusion")
		})
	}
}

func TestCleanStopCoversOneReboot(t *testing.T) {
	runCluster(t, 4, func(c *testCluster, first *testNode) {
		c.nodes[3].stop()
		keeper := first.keeper.Load()
		first.stop()
		require.NoError(t, keeper.RecordCleanStop(first.logPosition))
		record := first.record.Load()
		for _, isIntact := range []bool{true, false} {
			first.record.Store(record)
			first.marker = &Marker{}
			c.start(1)
			require.Equal(t, isIntact, first.getState().IsIntactSince(1))
			first.stop()
		}
	})
}

func TestCleanStopAfterAnIsolationNamesNoDeadWitness(t *testing.T) {
	runCluster(t, 4, func(c *testCluster, first *testNode) {
		c.nodes[3].stop()
		c.nodes[4].stop()
		time.Sleep(2 * exclusionDelay)
		c.nodes[2].stop()
		c.start(2)
		keeper := first.keeper.Load()
		first.stop()
		require.NoError(t, keeper.RecordCleanStop(first.logPosition))
		c.start(1)
		require.False(t, first.getState().IsExcluded(2, pb.NewDescriptor(2, position.All(), []uint64{1, 2, 3})))
	})
}

func TestExclusionOutlastsTheRebootOfEachWitnessInTurn(t *testing.T) {
	runCluster(t, 5, func(c *testCluster, first *testNode) {
		c.nodes[3].stop()
		time.Sleep(2 * exclusionDelay)
		for _, nodeID := range []uint64{2, 4, 5, 1} {
			c.nodes[nodeID].stop()
			c.nodes[nodeID].marker = &Marker{}
			c.start(nodeID)
		}
		require.True(t, first.getState().IsCoveredSince(1, 3))
		require.Len(t, first.getState().GetRecord().Exclusions, 1)
	})
}

func TestRestoredWitnessesProveNothing(t *testing.T) {
	runCluster(t, 4, func(c *testCluster, first *testNode) {
		keeper := first.keeper.Load()
		first.stop()
		require.NoError(t, keeper.RecordCleanStop(first.logPosition))
		records := map[uint64]*pb.LineageRecord{}
		for nodeID, n := range c.nodes {
			records[nodeID] = n.record.Load()
		}
		c.start(1)
		for nodeID, n := range c.nodes {
			n.stop()
			n.record.Store(records[nodeID])
		}
		for nodeID := range c.nodes {
			c.start(nodeID)
		}
		require.False(t, first.getState().IsIntactSince(1))
	})
}

func TestStampIsNotConfirmedUntilItIsSaved(t *testing.T) {
	runCluster(t, 3, func(c *testCluster, first *testNode) {
		c.nodes[2].isDiskFull.Store(true)
		first.stop()
		c.start(1)
		require.False(t, first.getState().isConfirmedBy(2, 0))
		require.False(t, first.getState().IsCurrent(c.nodes[2].getState().GetAnswerStamp(1)))
		c.nodes[2].isDiskFull.Store(false)
		time.Sleep(2 * pollInterval)
		require.True(t, first.getState().isConfirmedBy(2, 0))
	})
}

func TestWitnessesAreSpreadOverZones(t *testing.T) {
	zones := []string{"a", "b", "c"}
	table, contacts := peerTable{nodeID: 30}, map[uint64]Contact{}
	var nodes []*pb.NodeRecord
	for nodeID := uint64(1); nodeID <= 60; nodeID++ {
		nodes = append(nodes, &pb.NodeRecord{Id: nodeID, Zone: zones[(nodeID-1)/20]})
		if nodeID <= 16 || nodeID > 44 {
			contacts[nodeID] = ContactAlive
		}
	}
	table.setContacts(contacts, time.Now())
	actual := table.chooseWitnesses(nodes, func(nodeID uint64) bool { return nodeID != 2 })
	require.ElementsMatch(t, []uint64{1, 3, 4, 31, 32, 33, 45, 46, 47}, actual)
}

func TestNodeWithFewPeersTakesWitnessesFromAnyZone(t *testing.T) {
	table := peerTable{nodeID: 1}
	table.setContacts(map[uint64]Contact{2: ContactAlive, 3: ContactAlive}, time.Now())
	nodes := []*pb.NodeRecord{{Id: 1, Zone: "a"}, {Id: 2, Zone: "a"}, {Id: 3, Zone: "b"}, {Id: 4, Zone: "c"}, {Id: 5, Zone: "c"}}
	require.ElementsMatch(t, []uint64{2, 3, 4}, table.chooseWitnesses(nodes, func(uint64) bool { return true }))
}
