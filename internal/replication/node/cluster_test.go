package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/base/clusterclock"
	"github.com/telwick/telwick/internal/base/diskmonitor"
	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/control/identity"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/internal/replication/raftlog"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/replication/writepolicy"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

// firstPartitionID is the partition that a test cluster starts with, on nodes 1, 2 and 3.
const firstPartitionID = 2

// testCluster runs nodes on virtual time, without a controller.
type testCluster struct {
	t       *testing.T
	network *simnet.Network
	nodes   map[uint64]*testNode
	pool    *wire.Pool
	// lostNodes maps the ID of each lost node to whether a recovery has evicted it.
	lostNodes sync.Map
	// markers holds the boot marker of each node's machine.
	markers map[uint64]*lineage.Marker
	records []*pb.NodeRecord
	// plan is that of the last recovery, which every start applies.
	plan *pb.RecoveryPlan
	// directoryRoute is the only route in the directory, or nil.
	directoryRoute atomic.Pointer[pb.Route]
	splitSize      atomic.Int64
	featureLevel   atomic.Uint32
	sequence       atomic.Uint64
}

type testNode struct {
	*Node
	disk                *vfs.MemFS
	registry            *prometheus.Registry
	host                *simnet.Host
	isDiskFull          atomic.Bool
	storeFreeBytes      atomic.Uint64
	hasNoFreeBytes      atomic.Bool
	beforeFileOperation atomic.Pointer[func(errorfs.Op)]
	// readError fails the reads of the store's files.
	readError atomic.Pointer[syscall.Errno]
	onPoint   atomic.Pointer[func(testhook.Point)]
	// writeRateLimit, unless 0, is in bytes per second.
	writeRateLimit atomic.Int64
	beforeStart    func(Config)
	close          func()
}

func runCluster(t *testing.T, nodeCount uint64, test func(t *testing.T, c *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{t: t, network: simnet.New(1), nodes: map[uint64]*testNode{}, markers: map[uint64]*lineage.Marker{}}
		for nodeID := uint64(1); nodeID <= nodeCount; nodeID++ {
			c.records, c.markers[nodeID] = append(c.records, &pb.NodeRecord{Id: nodeID}), &lineage.Marker{}
		}
		c.network.SetConditions(simnet.Conditions{MinDelay: time.Millisecond, MaxDelay: 2 * time.Millisecond})
		c.splitSize.Store(1 << 30)
		c.featureLevel.Store(uint32(feature.Newest))
		c.pool = wire.NewPool(&wire.Dialer{Network: c.network.StartHost("client")})
		defer c.pool.Close()
		defer func() {
			for _, nodeID := range c.listRunningNodes() {
				c.crashNode(nodeID)
			}
		}()
		for nodeID := uint64(1); nodeID <= nodeCount; nodeID++ {
			c.nodes[nodeID] = &testNode{disk: vfs.NewCrashableMem()}
			c.startNode(nodeID, pb.NewDescriptor(firstPartitionID, position.All(), []uint64{1, 2, 3}))
		}
		c.waitForLeader(firstPartitionID)
		test(t, c)
	})
}

func formatHost(nodeID uint64) string { return fmt.Sprint("host", nodeID) }

func (c *testCluster) FindAddress(nodeID uint64) (string, bool) {
	return formatHost(nodeID) + ":7400", true
}

func (c *testCluster) IsLost(nodeID uint64) bool {
	_, isLost := c.lostNodes.Load(nodeID)
	return isLost
}

func (c *testCluster) GetSupportedFeatureLevel(uint64) feature.Level { return feature.Newest }

func (c *testCluster) MayServe() bool { return true }

func (c *testCluster) IsDirectoryConfirmed() bool     { return true }
func (c *testCluster) ListUncontactedNodes() []uint64 { return nil }

func (c *testCluster) IsEvicted(nodeID uint64) bool {
	isEvicted, _ := c.lostNodes.Load(nodeID)
	return isEvicted == true
}

func (c *testCluster) ListNodes() []*pb.NodeRecord      { return c.records }
func (c *testCluster) GetRoute(uint64) *pb.Route        { return c.directoryRoute.Load() }
func (c *testCluster) GetSplitSize() int64              { return c.splitSize.Load() }
func (c *testCluster) GetMaxAtomicTagSize() int64       { return 0 }
func (c *testCluster) IsBalancerOn() bool               { return true }
func (c *testCluster) GetFeatureLevel() feature.Level   { return feature.Level(c.featureLevel.Load()) }
func (c *testCluster) IsAwaitingMajority() bool         { return false }
func (c *testCluster) GetClock() *clusterclock.Estimate { return nil }

func (c *testCluster) GetWriteLatencyTarget() time.Duration { return writepolicy.DefaultTarget }
func (c *testCluster) GetCheckInterval() time.Duration      { return 10 * time.Minute }

func (c *testCluster) FindRoutes(interval position.Interval) []*pb.Route {
	if route := c.directoryRoute.Load(); route.GetPartition().Interval().Overlaps(interval) {
		return []*pb.Route{route}
	}
	return nil
}

func (c *testCluster) getTarget(nodeID uint64) wire.Target {
	address, _ := c.FindAddress(nodeID)
	return wire.Target{Address: address, NodeID: nodeID}
}

// idleProber finds no fault.
type idleProber struct{}

func (idleProber) ListBlockedNodeIDs() []uint64 { return nil }
func (idleProber) IsUnanswered() bool           { return false }
func (idleProber) IsNetworkSlow() bool          { return false }
func (idleProber) RequestProbe()                {}

// sizedFS is a disk of 100 GiB, which has less than its reserve free while isFull.
type sizedFS struct {
	vfs.FS
	isFull *atomic.Bool
}

func (fs sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if fs.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 400 << 20}, nil
	}
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 50 << 30}, nil
}

func (c *testCluster) startNode(nodeID uint64, bootstrapped ...*pb.Descriptor) {
	t, node, address := c.t, c.nodes[nodeID], c.getTarget(nodeID).Address
	logger := slog.New(slog.DiscardHandler)
	if os.Getenv("TELWICK_TEST_LOG") != "" {
		logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug})).With("on", nodeID)
	}
	fs := errorfs.Wrap(node.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if hook := node.beforeFileOperation.Load(); hook != nil {
			(*hook)(operation)
		}
		if err := node.readError.Load(); err != nil && operation.Kind == errorfs.OpFileReadAt && strings.HasPrefix(operation.Path, "store") {
			return *err
		}
		return nil
	}))
	disk := diskmonitor.New(exhaustedFS{sizedFS{fs, &node.isDiskFull}, &node.hasNoFreeBytes}, "", nil, logger)
	monitorCtx, stopMonitor := context.WithCancel(t.Context())
	go disk.Run(monitorCtx, func(error) {})
	scheduler := admission.New(admission.Config{MemoryBudget: 16 << 20, Logger: logger})
	hooks := &testhook.Hooks{OnPoint: func(point testhook.Point) {
		if hook := node.onPoint.Load(); hook != nil {
			(*hook)(point)
		}
	}}
	hooks.Sizes = map[testhook.Size]int64{testhook.LogAbsenceSize: 1} // Tests stop a node to make it need a snapshot.
	hooks.WriteRateLimit = func() float64 { return cmp.Or(float64(node.writeRateLimit.Load()), math.Inf(1)) }
	engine, err := storage.Open(storage.Options{FS: fullStoreFS{fs, &node.storeFreeBytes}, Directory: "store", MemorySize: 16 << 20, Scheduler: scheduler, Hooks: hooks, Logger: logger})
	require.NoError(t, err)
	log, err := raftlog.Open(raftlog.Options{FS: fs, Directory: "log", RetainedSize: 1 << 20, Logger: logger})
	require.NoError(t, err)
	require.NoError(t, Bootstrap(engine, nodeID, bootstrapped, nil))
	if c.plan != nil {
		require.NoError(t, ApplyPlan(engine, log, nodeID, c.plan.SelectNode(nodeID), logger))
	}

	files, err := identity.Open(identity.Config{FS: fs, Directory: "member"})
	require.NoError(t, err)

	node.host = c.network.StartHost(formatHost(nodeID))
	getIdentity := func() *pb.Identity { return &pb.Identity{ClusterId: "test", NodeId: nodeID, Address: address} }
	dialer := &wire.Dialer{Network: node.host, Identity: getIdentity}
	server, pool := wire.NewServer(wire.ServerConfig{Identity: getIdentity}), wire.NewPool(dialer)
	node.registry = prometheus.NewRegistry()
	config := Config{
		NodeID: nodeID, Engine: engine, Log: log, Dialer: dialer, Pool: pool, Scheduler: scheduler, Cluster: c,
		Disk: disk, Prober: idleProber{},
		Incarnation: rand.Uint64(), Files: files, Marker: c.markers[nodeID],
		OnFatal: func(err error) { t.Errorf("node %d failed: %v", nodeID, err) }, Logger: logger,
		Hooks: hooks, Metrics: node.registry,
	}
	if node.beforeStart != nil {
		node.beforeStart(config)
	}
	node.Node, err = Start(config, server)
	require.NoError(t, err)
	listener, err := node.host.Listen(address)
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	node.close = func() {
		stopMonitor()
		node.Close()
		server.Close()
		pool.Close()
		require.NoError(t, log.Close())
		require.NoError(t, engine.Close())
		scheduler.Close()
	}
}

// crashNode closes the node's connections and drops its unsynced writes.
func (c *testCluster) crashNode(nodeID uint64) {
	c.nodes[nodeID].host.Kill()
	c.stopNode(nodeID)
}

func (c *testCluster) stopNode(nodeID uint64) {
	node := c.nodes[nodeID]
	disk := c.copyDisk(nodeID)
	node.close()
	c.nodes[nodeID] = &testNode{disk: disk}
}

func (c *testCluster) copyDisk(nodeID uint64) *vfs.MemFS {
	return c.nodes[nodeID].disk.CrashClone(vfs.CrashCloneCfg{})
}

func (c *testCluster) isolateNode(nodeID uint64) {
	for otherID := range c.nodes {
		if otherID != nodeID {
			c.network.Block(formatHost(nodeID), formatHost(otherID))
			c.network.Block(formatHost(otherID), formatHost(nodeID))
		}
	}
}

func (c *testCluster) listRunningNodes() []uint64 {
	var nodeIDs []uint64
	for nodeID, node := range c.nodes {
		if node.Node != nil {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	slices.Sort(nodeIDs)
	return nodeIDs
}

// listFollowers returns those of nodes 1, 2 and 3 that do not lead the first partition.
func (c *testCluster) listFollowers() []uint64 {
	leaderID := c.waitForLeader(firstPartitionID).LeaderNodeId
	return slices.DeleteFunc([]uint64{1, 2, 3}, func(nodeID uint64) bool { return nodeID == leaderID })
}

func (c *testCluster) waitUntil(description string, isMet func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); !isMet(); time.Sleep(time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

// getReport returns nil if the node serves no replica of the partition.
func (c *testCluster) getReport(nodeID, partitionID uint64) *pb.ReplicaReport {
	report, _ := c.nodes[nodeID].service.getReplica(c.t.Context(), &pb.PartitionRequest{PartitionId: partitionID})
	return report
}

// waitForLeader returns the route of the leader with the highest term that has applied its log.
func (c *testCluster) waitForLeader(partitionID uint64) (route *pb.Route) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("partition %d has a leader", partitionID), func() bool {
		for _, nodeID := range c.listRunningNodes() {
			if report := c.getReport(nodeID, partitionID); report.GetIsLeader() && report.AppliedIndex == report.LastIndex && report.Route.Term > route.GetTerm() {
				route = report.Route
			}
		}
		return route != nil
	})
	return route
}

func (c *testCluster) newPut(key, value string) *pb.WriteRequest {
	return &pb.WriteRequest{ClientId: 1, Sequence: c.sequence.Add(1), IssuedAt: time.Now().UnixMilli(),
		Mutations: []*pb.Mutation{{Key: []byte(key), Value: []byte(value)}}}
}

// tryWrite sends request once to each replica of its first key, until one applies it.
func (c *testCluster) tryWrite(request *pb.WriteRequest) (response *pb.WriteResponse, err error) {
	err = statemachine.ErrNotOwner
	for _, nodeID := range c.listRunningNodes() {
		if route := c.nodes[nodeID].routes.local.Locate(position.OfKey(request.Mutations[0].Key)); route != nil {
			request.PartitionId = route.Partition.PartitionId
			ctx, cancel := context.WithTimeout(c.t.Context(), 500*time.Millisecond)
			response, err = wire.MethodWrite.Call(ctx, c.pool, c.getTarget(nodeID), request)
			cancel()
			if err == nil {
				break
			}
		}
	}
	return response, err
}

func (c *testCluster) write(request *pb.WriteRequest) (response *pb.WriteResponse) {
	c.t.Helper()
	c.waitUntil("a write succeeds", func() bool {
		var err error
		response, err = c.tryWrite(request)
		return err == nil
	})
	return response
}

// putKeys writes count keys with the prefix, each with itself as the value, and returns them.
func (c *testCluster) putKeys(prefix string, count int) []string {
	c.t.Helper()
	keys := make([]string, count)
	for i := range keys {
		keys[i] = fmt.Sprint(prefix, i)
		c.write(c.newPut(keys[i], keys[i]))
	}
	return keys
}

func (c *testCluster) tryGet(nodeID uint64, key string) (*pb.GetResult, error) {
	partitionID := c.nodes[nodeID].routes.local.Locate(position.OfKey([]byte(key))).GetPartition().GetPartitionId()
	response, err := wire.MethodGet.Call(c.t.Context(), c.pool, c.getTarget(nodeID), &pb.GetRequest{PartitionId: partitionID, Keys: [][]byte{[]byte(key)}})
	if err != nil {
		return nil, err
	}
	return response.Results[0], nil
}

func (c *testCluster) getValue(nodeID uint64, key string) (value string) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("node %d serves key %q", nodeID, key), func() bool {
		result, err := c.tryGet(nodeID, key)
		value = string(result.GetValue())
		return err == nil
	})
	return value
}

// requireKeys requires that each of nodeIDs returns every key of putKeys.
func (c *testCluster) requireKeys(keys []string, nodeIDs ...uint64) {
	c.t.Helper()
	for _, nodeID := range nodeIDs {
		for _, key := range keys {
			require.Equal(c.t, key, c.getValue(nodeID, key), "node %d", nodeID)
		}
	}
}

func (c *testCluster) splitFirstPartition() *pb.SplitResponse {
	c.t.Helper()
	route := c.waitForLeader(firstPartitionID)
	response, err := wire.MethodSplit.Call(c.t.Context(), c.pool, c.getTarget(route.LeaderNodeId),
		&pb.SplitRequest{PartitionId: firstPartitionID, Epoch: route.Partition.Epoch})
	require.NoError(c.t, err)
	return response
}

func (c *testCluster) startMove(partitionID, addNodeID, removeNodeID uint64) {
	c.t.Helper()
	c.waitUntil("the move starts", func() bool {
		route := c.waitForLeader(partitionID)
		_, err := wire.MethodMove.Call(c.t.Context(), c.pool, c.getTarget(route.LeaderNodeId),
			&pb.MoveRequest{PartitionId: partitionID, Epoch: route.Partition.Epoch, AddNodeId: addNodeID, RemoveNodeId: removeNodeID})
		return err == nil
	})
}

// waitForMove returns the partition's nodes once it has no move in progress.
func (c *testCluster) waitForMove(partitionID uint64) (nodeIDs []uint64) {
	c.t.Helper()
	c.waitUntil("the move ends", func() bool {
		descriptor := c.waitForLeader(partitionID).Partition
		nodeIDs = nil
		for _, member := range descriptor.Members {
			nodeIDs = append(nodeIDs, member.NodeId)
		}
		return descriptor.Move == nil
	})
	return nodeIDs
}

func (c *testCluster) waitForRemoval(nodeID uint64) {
	c.t.Helper()
	node := c.nodes[nodeID]
	c.waitUntil("the replica is deleted", func() bool {
		return queryLoop(node.executor, func(l *loop) bool { return l.replicas.find(firstPartitionID) == nil })
	})
}
