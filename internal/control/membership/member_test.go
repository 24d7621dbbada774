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
	"github.com/telwick/telwick/internal/control/relay"
	"github.com/telwick/telwick/internal/control/setting"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/health"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// fakeNode has no replicas. If it has records, it leads the system partition.
type fakeNode struct {
	mu      sync.Mutex
	records map[string]page.Record
}

func (*fakeNode) ListReplicas() []*pb.ReplicaReport { return nil }
func (*fakeNode) IsPurging() bool                   { return false }
func (*fakeNode) GetHealth() *pb.HealthReport       { return nil }
func (*fakeNode) ListBlockedPeers() health.Reports  { return nil }

func (*fakeNode) ListLostWrites() []*pb.LostWrites { return nil }

func (*fakeNode) ListContradictedReplicas() []*pb.ReplicaReport { return nil }

func (*fakeNode) ListAlarms() []string                { return nil }
func (*fakeNode) Changes() <-chan struct{}            { return nil }
func (*fakeNode) ObserveDescriptors([]*pb.Descriptor) {}
func (*fakeNode) SetStalledPeerIDs([]uint64)          {}
func (*fakeNode) GetScanRate() float64                { return 0 }
func (*fakeNode) GetWriteP99() float64                { return 0 }
func (n *fakeNode) GetSystemTerm() (uint64, bool)     { return 1, n.records != nil }

func (*fakeNode) TakeChangedReports() map[uint64]*pb.ReplicaReport { return nil }

func (*fakeNode) GetSystemRecoveryEpoch() uint64 { return 0 }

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
	config Config
	host   *simnet.Host
	done   chan error
}

func startMembers(t *testing.T, count int) []*testMember {
	network, bootstrapConfig := simnet.New(1), &pb.BootstrapConfig{ClusterId: "test", PartitionCount: 1}
	for nodeID := uint64(1); nodeID <= uint64(count); nodeID++ {
		bootstrapConfig.Nodes = append(bootstrapConfig.Nodes, &pb.NodeRecord{Id: nodeID, Address: fmt.Sprintf("n%d:7400", nodeID), StoreId: nodeID})
	}
	first := buildFirstDirectory(bootstrapConfig)
	mutations, err := controller.EncodeDirectory(first)
	require.NoError(t, err)
	var members []*testMember
	for _, record := range bootstrapConfig.Nodes {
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
	config := Config{FS: vfs.NewMem(), Directory: "/member", Address: record.Address}
	member, err := Open(config)
	require.NoError(t, err)
	require.NoError(t, member.identity.Update(func(state *pb.MemberState) error {
		state.ClusterId, state.NodeId, state.StoreId = first.ClusterId, record.Id, record.StoreId
		return nil
	}))
	member.relay.Apply(first)
	m := &testMember{member, config, network.StartHost(fmt.Sprintf("n%d", record.Id)), make(chan error, 1)}
	listener, err := m.host.Listen(record.Address)
	require.NoError(t, err)
	server := wire.NewServer(wire.ServerConfig{Identity: m.Identity, AdmitPeer: m.AdmitPeer})
	dialer := &wire.Dialer{Network: m.host, Identity: m.Identity, OnRefusal: m.ObserveRefusal}
	pool := wire.NewPool(dialer)
	require.NoError(t, m.Join(t.Context(), server, dialer, pool, nil))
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
	_, err := rpc.CallNode(t.Context(), members[0].relay.Router, 1, wire.MethodSetSetting,
		&pb.SettingRequest{Name: setting.SplitSize.Name, Value: fmt.Sprint(splitSize)})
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
		assert.Equal(t, 2*relay.Fanout-1, members[0].relay.GetWatcherCount())
		for _, member := range members[1:] {
			assert.LessOrEqual(t, member.relay.GetWatcherCount(), relay.Fanout+1, "node %d", member.Identity().NodeId)
		}

		members[10].host.Kill()
		assert.Equal(t, 1, countStaleMembers(t, members, 2<<20, 100*time.Millisecond))
		members[1].host.SetPaused(true)
		assert.Equal(t, 2, countStaleMembers(t, members, 3<<20, 2*time.Second))

		time.Sleep(5 * time.Second)
		assert.True(t, members[149].relay.Table.GetNode(2).IsDown)
		members[1].host.SetPaused(false)
		assert.Equal(t, 1, countStaleMembers(t, members, 4<<20, 5*time.Second))
		assert.False(t, members[149].relay.Table.GetNode(2).IsDown)
	})
}

func TestLargeClusterWaitsLongerForASlowRelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := startMembers(t, 21)
		parent, child := members[1], members[20]
		update := &pb.DirectoryUpdate{Version: child.GetDirectoryVersion()}
		for nodeID := uint64(22); nodeID <= 400; nodeID++ {
			update.Nodes = append(update.Nodes, &pb.NodeRecord{Id: nodeID})
		}
		child.relay.Apply(update)
		// The timeout ends between two reports, each of which also calls ObserveReport.
		require.Zero(t, countStaleMembers(t, members, 1<<20, 5500*time.Millisecond))

		watcherCount := parent.relay.GetWatcherCount()
		child.relay.ObserveReport(parent.GetDirectoryVersion() + 1)
		time.Sleep(1900 * time.Millisecond)
		assert.Equal(t, watcherCount, parent.relay.GetWatcherCount())
		time.Sleep(200 * time.Millisecond)
		assert.Equal(t, watcherCount-1, parent.relay.GetWatcherCount())
	})
}

func TestRegisteredStoreLearnsItsIDWithoutTheController(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := startMembers(t, 3)
		members[0].host.Kill()
		response, err := members[1].joiner.handleJoin(t.Context(), members[2].identity.DescribeNode())
		require.NoError(t, err)
		assert.Equal(t, uint64(3), response.NodeId)
	})
}

func (*fakeNode) DescribeCuts() (*pb.CutLeases, uint64) { return nil, 0 }
