package cuts

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
)

// mockCluster runs a coordinator and the relays. Its nodes have no replicas, and answer each step with fixed intervals.
type mockCluster struct {
	*Coordinator
	network *simnet.Network
	hosts   map[uint64]*simnet.Host
	// onStep, unless nil, runs on a node before it answers.
	onStep    atomic.Pointer[func(nodeID uint64, step *pb.CutStep)]
	dialCount atomic.Int64
}

type countingNetwork struct {
	*simnet.Host
	dialCount *atomic.Int64
}

func (n countingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	n.dialCount.Add(1)
	return n.Host.Dial(ctx, address)
}

func startMockCluster(t testing.TB, nodeCount, partitionCount uint64, nonLeaderIDs ...uint64) *mockCluster {
	c, table := &mockCluster{network: simnet.New(1), hosts: map[uint64]*simnet.Host{}}, directory.New()
	update := &pb.DirectoryUpdate{Version: 1, FeatureLevels: &pb.FeatureLevels{Required: uint32(feature.Level2), Active: uint32(feature.Level2)}}
	led, pinned := map[uint64][]position.Interval{}, map[uint64][]position.Interval{}
	for index := range partitionCount {
		interval, nodeIDs := position.Segment(index, partitionCount), []uint64(nil)
		for zone := range uint64(pb.ReplicationFactor) {
			nodeID := (index+zone*nodeCount/pb.ReplicationFactor)%nodeCount + 1
			nodeIDs, pinned[nodeID] = append(nodeIDs, nodeID), append(pinned[nodeID], interval)
		}
		if slices.Contains(nonLeaderIDs, nodeIDs[0]) {
			slices.Reverse(nodeIDs)
		}
		led[nodeIDs[0]] = append(led[nodeIDs[0]], interval)
		update.Routes = append(update.Routes, &pb.Route{Partition: pb.NewDescriptor(index+2, interval, nodeIDs), LeaderNodeId: nodeIDs[0], Term: 1})
	}
	newRouter := func(host *simnet.Host) *rpc.Router {
		pool := wire.NewPool(&wire.Dialer{Network: countingNetwork{host, &c.dialCount}})
		t.Cleanup(pool.Close)
		return &rpc.Router{Table: table, Pool: pool}
	}
	for nodeID := uint64(1); nodeID <= nodeCount; nodeID++ {
		host, address := c.network.StartHost(fmt.Sprint("n", nodeID)), fmt.Sprint("n", nodeID, ":7400")
		c.hosts[nodeID], update.Nodes = host, append(update.Nodes, &pb.NodeRecord{Id: nodeID, Address: address})
		server := wire.NewServer(wire.ServerConfig{Identity: func() *pb.Identity { return &pb.Identity{NodeId: nodeID, Address: address} }})
		RegisterRelay(server, newRouter(host))
		leaders, pins := pb.EncodeSet(position.NewSet(led[nodeID]...)), pb.EncodeSet(position.NewSet(pinned[nodeID]...))
		intervals := map[pb.CutStep_Kind][]byte{pb.CutStep_KIND_PREPARE: leaders, pb.CutStep_KIND_RESUME: leaders, pb.CutStep_KIND_LIST_PINS: pins}
		wire.MethodRunCutStep.Handle(server, func(_ context.Context, step *pb.CutStep) (*pb.CutStepResult, error) {
			if onStep := c.onStep.Load(); onStep != nil {
				(*onStep)(nodeID, step)
			}
			return &pb.CutStepResult{Intervals: intervals[step.Kind], ReplicaCount: uint32(len(pinned[nodeID]))}, nil
		})
		listener, err := host.Listen(address)
		require.NoError(t, err)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Close)
	}
	table.Apply(update)
	var err error
	c.Coordinator, err = Load(Config{
		Write: func(context.Context, []*pb.Mutation) error { return nil }, Router: newRouter(c.network.StartHost("controller")), Logger: slog.New(slog.DiscardHandler),
	}, nil)
	require.NoError(t, err)
	var running sync.WaitGroup
	running.Go(func() { _ = c.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return c
}

func (c *mockCluster) createCut(ctx context.Context) error {
	_, err := c.Create(ctx, &pb.CutRequest{TtlMs: time.Minute.Milliseconds(), Range: pb.EncodeSet(position.NewSet(position.All()))})
	return err
}

// A relay whose connection breaks may still deliver the pause, after the controller has decided.
func TestNoNodeIsSentAPauseTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount = 25
		c := startMockCluster(t, nodeCount, nodeCount)
		var pauseCounts [nodeCount + 1]atomic.Int64
		var reset sync.Once
		c.onStep.Store(new(func(nodeID uint64, step *pb.CutStep) {
			if step.Kind == pb.CutStep_KIND_PAUSE {
				pauseCounts[nodeID].Add(1)
				time.Sleep(time.Millisecond)
				reset.Do(func() { c.network.ResetConnections("controller") })
				time.Sleep(time.Millisecond)
			}
		}))
		err := c.createCut(t.Context())
		time.Sleep(time.Second)
		for nodeID := 1; nodeID <= nodeCount; nodeID++ {
			require.EqualValues(t, 1, pauseCounts[nodeID].Load(), "pauses of node %d", nodeID)
		}
		require.ErrorContains(t, err, "its relay")
		require.NoError(t, c.createCut(t.Context()))
	})
}

// A handshake takes several round trips, for which the nodes that have paused would wait.
func TestPauseOpensNoConnectionAmong600Nodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startMockCluster(t, 600, 50_000)
		// Each relay adds more than 20 ms.
		c.network.SetConditions(simnet.Conditions{MinDelay: 11 * time.Millisecond, MaxDelay: 12 * time.Millisecond})
		var preparedDialCount, resumedDialCount atomic.Int64
		c.onStep.Store(new(func(_ uint64, step *pb.CutStep) {
			switch step.Kind {
			case pb.CutStep_KIND_PREPARE:
				preparedDialCount.Store(c.dialCount.Load())
			case pb.CutStep_KIND_RESUME:
				resumedDialCount.Store(c.dialCount.Load())
			default:
			}
		}))
		require.NoError(t, c.createCut(t.Context()))
		require.Equal(t, preparedDialCount.Load(), resumedDialCount.Load())
	})
}

func TestAttemptSucceedsWithoutARelayThatLeadsNothing(t *testing.T) {
	for name, stop := range map[string]func(*simnet.Host){"killed": (*simnet.Host).Kill, "silent": func(host *simnet.Host) { host.SetPaused(true) }} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				// Node 7 is the relay of nodes 7 to 12.
				c := startMockCluster(t, 25, 25, 7)
				stop(c.hosts[7])
				require.NoError(t, c.createCut(t.Context()))
				time.Sleep(5 * time.Second)
				startTime := time.Now()
				require.NoError(t, c.createCut(t.Context()))
				require.Less(t, time.Since(startTime), 100*time.Millisecond)
				c.hosts[7].Kill()
			})
		})
	}
}

// BenchmarkCut measures the controller, the relays and the mock nodes together. paused-ms lasts from the first pause to the last resumption.
func BenchmarkCut(b *testing.B) {
	c := startMockCluster(b, 600, 50_000)
	require.NoError(b, c.createCut(b.Context()))
	var pauseTime, resumeTime atomic.Pointer[time.Time]
	c.onStep.Store(new(func(_ uint64, step *pb.CutStep) {
		switch step.Kind {
		case pb.CutStep_KIND_PAUSE:
			pauseTime.CompareAndSwap(nil, new(time.Now()))
		case pb.CutStep_KIND_RESUME:
			resumeTime.Store(new(time.Now()))
		default:
		}
	}))
	var pausedDuration time.Duration
	for b.Loop() {
		b.StopTimer()
		time.Sleep(time.Second) // Commits are spaced.
		b.StartTimer()
		require.NoError(b, c.createCut(b.Context()))
		pausedDuration += resumeTime.Load().Sub(*pauseTime.Swap(nil))
	}
	b.ReportMetric(pausedDuration.Seconds()*1000/float64(b.N), "paused-ms")
}
