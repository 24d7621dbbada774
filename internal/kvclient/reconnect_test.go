package kvclient_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
)

// dialCounter counts the dials of each node.
type dialCounter struct {
	wire.Network
	counts map[string]*atomic.Int64
}

func (d dialCounter) Dial(ctx context.Context, address string) (net.Conn, error) {
	d.counts[address].Add(1)
	return d.Network.Dial(ctx, address)
}

// crashLeader returns a client that has written to nodes 2, 3 and 1 in turn, and then kills node 1. Node 3 succeeds it.
func crashLeader(t *testing.T, m *mockCluster) (c *kvclient.Client, countDials func(nodeID uint64) int64) {
	config, dials := m.getConfig(), dialCounter{m.clientHost, map[string]*atomic.Int64{getAddress(1): {}, getAddress(2): {}, getAddress(3): {}}}
	// A directory lookup picks its target at random, and needs a connection of its own to an endpoint. With node 1 as the
	// only endpoint, every dial of another node after the crash is for a write or a tunnel.
	config.Network, config.Endpoints = dials, []string{getAddress(1)}
	c, err := kvclient.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	for _, nodeID := range []uint64{2, 3, 1} {
		m.electLeader(position.Start(), nodeID)
		m.putKeysFor(t, c, 500*time.Millisecond)
	}
	m.hosts[1].Kill()
	m.servers[1].Close()
	m.electLeader(position.Start(), 3)
	time.Sleep(time.Millisecond)
	return c, func(nodeID uint64) int64 { return dials.counts[getAddress(nodeID)].Load() }
}

func TestWriteAfterACrashWaitsForNoBackoffOrCycleAndOpensNoTunnel(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		var heldCount atomic.Int64
		interceptAll(m, func(_ context.Context, _ uint64, request *pb.WriteRequest) error {
			if !request.IsRedirected {
				heldCount.Add(1)
			}
			return nil
		})
		c, countDials := crashLeader(t, m)
		dialCount, earlierHeldCount := countDials(2)+countDials(3), heldCount.Load()
		require.Positive(t, earlierHeldCount)
		require.Less(t, m.putKeysFor(t, c, time.Millisecond), 4*mockLatency)
		require.Equal(t, earlierHeldCount, heldCount.Load())
		require.Equal(t, dialCount, countDials(2)+countDials(3))
	})
}

func TestClientConnectsToAReturningNodeBeforeItsFirstWrite(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		c, countDials := crashLeader(t, m)
		m.putKeysFor(t, c, time.Minute)
		require.Less(t, countDials(1), int64(90))
		m.startNode(mockClusterID, 1)
		m.putKeysFor(t, c, 2*time.Second)
		require.Positive(t, m.network.CountConnections("db1"))
	})
}

func TestClientConnectsOnceToTheNodeThatHasReplacedADeadOne(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		c, countDials := crashLeader(t, m)
		successor := wire.NewServer(wire.ServerConfig{Identity: func() *pb.Identity { return &pb.Identity{ClusterId: mockClusterID, NodeId: 4} }})
		defer successor.Close()
		var lookupCount atomic.Int64
		wire.MethodDirectory.Handle(successor, func(context.Context, *pb.DirectoryRequest) (*pb.DirectoryUpdate, error) {
			lookupCount.Add(1)
			return m.cloneDirectory(), nil
		})
		listener, err := m.network.StartHost("db1").Listen(getAddress(1))
		require.NoError(t, err)
		go func() { _ = successor.Serve(listener) }()
		m.putKeysFor(t, c, 2*time.Second)
		require.Positive(t, m.network.CountConnections("db1"))
		require.Positive(t, lookupCount.Load())
		dialCount := countDials(1)
		m.putKeysFor(t, c, 30*time.Second)
		require.LessOrEqual(t, countDials(1)-dialCount, int64(8), "only polls of the directory dial")
	})
}

func TestIdleClientStopsDialingADeadNode(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		c, countDials := crashLeader(t, m)
		m.putKeysFor(t, c, time.Second)
		time.Sleep(15 * time.Second)
		dialCount := countDials(1)
		time.Sleep(time.Minute)
		require.LessOrEqual(t, countDials(1)-dialCount, int64(8), "only polls of the directory dial")
	})
}

// startCountedClient returns a client with a connection to each of the mock's nodes, which have led its only partition in turn, node 1 last.
func startCountedClient(t *testing.T, m *mockCluster, nodeCount int) (c *kvclient.Client, countDials func() int64) {
	config, dials := m.getConfig(), dialCounter{m.clientHost, map[string]*atomic.Int64{}}
	var dialCount atomic.Int64
	for index := range nodeCount {
		dials.counts[getAddress(uint64(index+1))] = &dialCount
	}
	config.Network = dials
	c, err := kvclient.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	for nodeID := uint64(nodeCount); nodeID > 0; nodeID-- {
		m.electLeader(position.Start(), nodeID)
		m.putKeysFor(t, c, 500*time.Millisecond)
	}
	return c, dialCount.Load
}

func TestBusyClientPollsWithoutDials(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		c, countDials := startCountedClient(t, m, 3)
		putEachSecond := func(count int) {
			for range count {
				_, err := c.Put(t.Context(), []byte("key"), nil)
				require.NoError(t, err)
				time.Sleep(time.Second)
			}
		}
		putEachSecond(10) // This opens the writer connection.
		dialCount, lookupCount := countDials(), c.Stats().DirectoryLookups
		putEachSecond(600)
		require.Greater(t, c.Stats().DirectoryLookups, lookupCount+20)
		require.Equal(t, dialCount, countDials())
		time.Sleep(5 * time.Minute)
		require.LessOrEqual(t, m.network.CountConnections("db1"), 1, "an idle client holds only the connection of a poll in progress")
	})
}

func TestClientReconnectsToRestartedNodesAndAsksAConnectedReplicaMeanwhile(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		c, countDials := startCountedClient(t, m, 3)
		for _, nodeID := range []uint64{1, 2} {
			m.hosts[nodeID].Kill()
			m.servers[nodeID].Close()
			m.startNode(mockClusterID, nodeID)
		}
		m.electLeader(position.Start(), 3)
		time.Sleep(10 * time.Millisecond)
		dialCount := countDials()
		m.putKeysFor(t, c, time.Millisecond)
		require.Equal(t, dialCount, countDials())
		time.Sleep(1550 * time.Millisecond)
		require.Positive(t, m.network.CountConnections("db1"))
		require.Positive(t, m.network.CountConnections("db2"))
	})
}
