package membership

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/controller"
	"github.com/telwick/telwick/internal/control/setting"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// fakeNode has no replicas. If it has records, it leads the system partition.
type fakeNode struct {
	mu      sync.Mutex
	records map[string]page.Record
}

func (*fakeNode) ListReplicas() []*pb.ReplicaReport   { return nil }
func (*fakeNode) ListAlarms() []string                { return nil }
func (*fakeNode) Changes() <-chan struct{}            { return nil }
func (*fakeNode) ObserveDescriptors([]*pb.Descriptor) {}
func (*fakeNode) GetWriteP99() float64                { return 0 }
func (n *fakeNode) GetSystemTerm() (uint64, bool)     { return 1, n.records != nil }

func (n *fakeNode) ReadSystem(context.Context) ([]page.Record, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Collect(maps.Values(n.records)), nil
}

func (n *fakeNode) WriteSystem(_ context.Context, _ uint64, mutations []*pb.Mutation) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, mutation := range mutations {
		n.records[string(mutation.Key)] = page.Record{Key: mutation.Key, Value: mutation.Value}
	}
	return nil
}

// testMember is a member on a simulated network. Node 1 runs the controller.
type testMember struct {
	*Member
	host *simnet.Host
	done chan error
}

func startMembers(t *testing.T, count int) []*testMember {
	network, founding := simnet.New(1), &pb.Founding{ClusterId: "test", PartitionCount: 1}
	for nodeID := uint64(1); nodeID <= uint64(count); nodeID++ {
		founding.Nodes = append(founding.Nodes, &pb.NodeRecord{Id: nodeID, Address: fmt.Sprintf("n%d:7400", nodeID), StoreId: nodeID})
	}
	first := buildFirstDirectory(founding)
	mutations, err := controller.EncodeDirectory(first)
	require.NoError(t, err)
	var members []*testMember
	for _, record := range founding.Nodes {
		node := &fakeNode{}
		if record.Id == 1 {
			node.records = map[string]page.Record{}
			require.NoError(t, node.WriteSystem(t.Context(), 1, mutations))
		}
		members = append(members, startMember(t, network, record, first, node))
	}
	time.Sleep(2 * time.Second)
	return members
}

func startMember(t *testing.T, network *simnet.Network, record *pb.NodeRecord, first *pb.DirectoryUpdate, node Node) *testMember {
	member, err := Open(Config{FS: vfs.NewMem(), Directory: "/member", Address: record.Address})
	require.NoError(t, err)
	member.state.Store(&pb.MemberState{ClusterId: first.ClusterId, NodeId: record.Id, StoreId: record.StoreId})
	member.applyUpdate(first)
	m := &testMember{member, network.StartHost(fmt.Sprintf("n%d", record.Id)), make(chan error, 1)}
	listener, err := m.host.Listen(record.Address)
	require.NoError(t, err)
	server := wire.NewServer(wire.ServerConfig{Identity: m.Identity, Admit: m.Admit})
	pool := wire.NewPool(&wire.Dialer{Network: m.host, Identity: m.Identity})
	require.NoError(t, m.Join(t.Context(), server, pool, nil))
	var goroutines sync.WaitGroup
	goroutines.Go(func() { _ = server.Serve(listener) })
	goroutines.Go(func() { m.done <- m.Run(t.Context(), node) })
	t.Cleanup(func() {
		m.host.Kill()
		server.Close()
		pool.Close()
		goroutines.Wait()
	})
	return m
}

// countStaleMembers changes a setting, and counts the members that lack it after timeout.
func countStaleMembers(t *testing.T, members []*testMember, splitSize int64, timeout time.Duration) (count int) {
	_, err := members[0].controller.Load().SetSetting(t.Context(), &pb.SettingRequest{Name: setting.SplitSize.Name, Value: fmt.Sprint(splitSize)})
	require.NoError(t, err)
	time.Sleep(timeout)
	for _, member := range members {
		if member.GetSplitSize() != splitSize {
			count++
		}
	}
	return count
}

func TestChangesBypassADeadOrSilentRelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := startMembers(t, 150)
		assert.Zero(t, countStaleMembers(t, members, 1<<20, 100*time.Millisecond))
		// The controller's node is both the root and a relay, and itself watches one node at random.
		assert.Equal(t, int64(2*relayFanout-1), members[0].watcherCount.Load())
		for _, member := range members[1:] {
			assert.LessOrEqual(t, member.watcherCount.Load(), int64(relayFanout+1), "node %d", member.Identity().NodeId)
		}

		members[10].host.Kill()
		assert.Equal(t, 1, countStaleMembers(t, members, 2<<20, 100*time.Millisecond))
		members[1].host.SetPaused(true)
		assert.Equal(t, 2, countStaleMembers(t, members, 3<<20, 2*time.Second))

		time.Sleep(5 * time.Second)
		assert.True(t, members[149].table.GetNode(2).IsDown)
		members[1].host.SetPaused(false)
		assert.Equal(t, 1, countStaleMembers(t, members, 4<<20, 5*time.Second))
		assert.False(t, members[149].table.GetNode(2).IsDown)
	})
}

func TestLossSpreadsWithoutTheController(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := startMembers(t, 30)
		members[0].host.Kill()
		members[4].markLost([]uint64{7})
		time.Sleep(10 * time.Second)
		for _, member := range members[1:] {
			assert.True(t, member.IsLost(7), "node %d", member.Identity().NodeId)
		}
		require.Len(t, members[6].done, 1)
		assert.ErrorIs(t, <-members[6].done, ErrIdentityLost)
		assert.Equal(t, uint64(7), pb.ToError(members[4].Admit(members[6].Identity())).LostNodeId)
	})
}

func TestLossIsNeverKnownWithoutTheDirectoryOfItsInformer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := startMembers(t, 5)
		informer, outdated := members[1], members[2]
		members[0].host.Kill()
		version := informer.table.GetVersion() + 1
		informer.table.Apply(&pb.DirectoryUpdate{ClusterId: "test", Version: version}) // No watcher is woken.
		informer.announceLosses(t.Context(), []uint64{5})
		for deadline := time.Now().Add(time.Minute); !outdated.IsLost(5); time.Sleep(time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "node 3 learns of the loss")
		}
		assert.Equal(t, version, outdated.table.GetVersion())
		restarted, err := Open(outdated.config)
		require.NoError(t, err)
		assert.True(t, restarted.IsLost(5))
		assert.Equal(t, version, restarted.table.GetVersion())
	})
}

func TestRegisteredStoreLearnsItsIDWithoutTheController(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := startMembers(t, 3)
		members[0].host.Kill()
		response, err := members[1].handleJoin(t.Context(), members[2].describeSelf())
		require.NoError(t, err)
		assert.Equal(t, uint64(3), response.NodeId)
	})
}

func TestRelayTreeIsShallowAndNarrow(t *testing.T) {
	var nodeIDs []uint64
	for index := range uint64(1000) {
		nodeIDs = append(nodeIDs, 5000+3*index)
	}
	childCounts := map[uint64]int{}
	for _, nodeID := range nodeIDs {
		ancestors := append(listAncestors(nodeIDs, nodeID), 0)
		require.LessOrEqual(t, len(ancestors), 3)
		childCounts[ancestors[0]]++
	}
	assert.Equal(t, relayFanout, slices.Max(slices.Collect(maps.Values(childCounts))))
}

func TestReportsHoldOnlyChanges(t *testing.T) {
	var r reporter
	countChanges := func(epoch, term, leaderNodeID, size uint64) int {
		route := &pb.Route{Partition: &pb.Descriptor{PartitionId: 2, Epoch: epoch}, Term: term, LeaderNodeId: leaderNodeID}
		var changed []*pb.PartitionReport
		changed, r.acknowledged = r.findChanges([]*pb.ReplicaReport{{Route: route, IsLeader: leaderNodeID == 1, Size: size, HasSize: size > 0}})
		return len(changed)
	}
	assert.Equal(t, 1, countChanges(1, 1, 1, 0), "first report")
	assert.Nil(t, r.acknowledged[2].Load, "a new replica must not report the size 0")
	assert.Equal(t, 1, countChanges(1, 1, 1, 1000), "first estimate")
	assert.Equal(t, 0, countChanges(1, 1, 1, 1008), "small growth")
	assert.Equal(t, 1, countChanges(1, 1, 1, 1016), "small growth that has added up")
	assert.Equal(t, 1, countChanges(2, 1, 1, 1016), "new epoch")
	assert.Equal(t, 1, countChanges(2, 2, 1, 1016), "new term")
	assert.Equal(t, 0, countChanges(3, 3, 2, 1016), "follower")
	assert.Equal(t, 1, countChanges(4, 3, 0, 1016), "no leader")
}

func TestOnlyRoutingChangesAreUrgent(t *testing.T) {
	buildReport := func(partitionID, epoch, leaderNodeID uint64, move *pb.Move) *pb.PartitionReport {
		return &pb.PartitionReport{Route: &pb.Route{Partition: &pb.Descriptor{PartitionId: partitionID, Epoch: epoch, Move: move}, LeaderNodeId: leaderNodeID}}
	}
	r := reporter{acknowledged: map[uint64]*pb.PartitionReport{2: buildReport(2, 1, 1, nil)}}
	assert.False(t, r.isUrgent(buildReport(2, 1, 1, nil)), "new load")
	assert.False(t, r.isUrgent(buildReport(2, 2, 1, &pb.Move{})), "step of a move")
	assert.True(t, r.isUrgent(buildReport(2, 3, 1, nil)), "split, or end of a move")
	assert.True(t, r.isUrgent(buildReport(2, 1, 0, nil)), "no leader")
	assert.True(t, r.isUrgent(buildReport(3, 1, 1, nil)), "new partition")
}
