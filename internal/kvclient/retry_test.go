package kvclient_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

func TestWriteResumesSoonAfterElection(t *testing.T) {
	for name, test := range map[string]struct {
		failLeader   func(*mockCluster)
		electionTime time.Duration
		expectedMax  time.Duration
	}{
		"crash":      {func(m *mockCluster) { m.hosts[1].Kill() }, 600 * time.Millisecond, time.Second},
		"power loss": {func(m *mockCluster) { m.hosts[1].PowerOff() }, 2500 * time.Millisecond, 3 * time.Second},
		"pause":      {func(m *mockCluster) { m.hosts[1].SetPaused(true) }, 2500 * time.Millisecond, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			for range 20 {
				runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
					c := m.newClient(t)
					test.failLeader(m)
					failureTime := time.Now()
					time.AfterFunc(test.electionTime, func() { m.electLeader(position.Start(), 3) })
					runConcurrently(24, func(i int) {
						time.Sleep(test.electionTime * time.Duration(i) / 24)
						_, err := c.Put(t.Context(), []byte{byte(i)}, testValue)
						assert.NoError(t, err)
					})
					require.Less(t, time.Since(failureTime), test.expectedMax)
				})
			}
		})
	}
}

// The leader refuses many attempts while each follower holds one.
func TestWriteResumesSoonAfterSilentFollowersReturn(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		c, returnTime := m.newClient(t), time.Now().Add(6*time.Second)
		m.intercept = func(ctx context.Context, nodeID uint64, _ proto.Message) error {
			if nodeID == 1 && time.Now().Before(returnTime) {
				return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "no quorum")
			}
			return sleep(ctx, time.Until(returnTime))
		}
		_, err := c.Put(t.Context(), testKey, testValue)
		require.NoError(t, err)
		require.Less(t, time.Since(returnTime), 1500*time.Millisecond)
	})
}

func TestSlowLeaderReceivesWriteOnce(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		m.afterWrite = func(*pb.WriteRequest) error { return sleep(t.Context(), 5*time.Second) }
		_, err := m.newClient(t).Put(t.Context(), testKey, testValue)
		require.NoError(t, err)
		require.Equal(t, 1, m.getRequestCounts()[1])
	})
}

func TestRequestRateWithoutQuorum(t *testing.T) {
	for name, call := range map[string]func(context.Context, *kvclient.Client) error{
		"delete": func(ctx context.Context, c *kvclient.Client) error { return c.Delete(ctx, testKey) },
		"get": func(ctx context.Context, c *kvclient.Client) error {
			_, err := c.Get(ctx, testKey)
			return err
		},
		"page": func(ctx context.Context, c *kvclient.Client) error {
			_, err := c.ReadPage(ctx, position.Start(), kvclient.ScanOptions{})
			return err
		},
		"parallel scan": func(ctx context.Context, c *kvclient.Client) error {
			return c.ScanParallel(ctx, kvclient.ParallelOptions{Workers: 1}, func(context.Context, *kvclient.Page) error { return nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithMockCluster(t, 3, 50, func(t *testing.T, m *mockCluster) {
				c := m.newClient(t)
				m.intercept = func(_ context.Context, _ uint64, request proto.Message) error {
					if _, isLookup := request.(*pb.DirectoryRequest); isLookup {
						return nil
					}
					return errUnavailable
				}
				settled := make(chan kvclient.Stats, 1)
				time.AfterFunc(2*time.Second, func() { settled <- c.Stats() })
				startTime := time.Now()
				require.ErrorIs(t, call(t.Context(), c), kvclient.ErrUnavailable)
				require.InDelta(t, kvclient.DefaultTimeout.Seconds(), time.Since(startTime).Seconds(), 1)
				before, after := <-settled, c.Stats()
				requestCount := after.Requests + after.DirectoryLookups - before.Requests - before.DirectoryLookups
				require.LessOrEqual(t, float64(requestCount)/(time.Since(startTime).Seconds()-2), 5.0)
			})
		})
	}
}

// Node 1 lags, and always names the first owners.
func TestOldRedirectNeverReplacesNewerRoute(t *testing.T) {
	runWithMockCluster(t, 6, 1, func(t *testing.T, m *mockCluster) {
		const scannerCount = 40
		expected := m.loadKeys("key", 300)
		firstRoute := m.routes.Locate(position.Start())
		m.movePartition(position.Start(), 4, 5, 6)
		m.movePartition(position.Start(), 1, 5, 6)
		m.published.Routes = []*pb.Route{m.routes.Locate(position.Start())}
		m.movePartition(position.Start(), 4, 5, 6)
		interceptAll(m, func(_ context.Context, nodeID uint64, _ *pb.PageRequest) error {
			if nodeID == 1 {
				return &pb.Error{Code: pb.Code_CODE_NOT_OWNER, Routes: []*pb.Route{firstRoute}}
			}
			return nil
		})
		runConcurrently(scannerCount, func(int) {
			c := m.newClient(t)
			assert.Equal(t, expected, scanKeys(t, c, kvclient.ScanOptions{PageRecords: 10}))
			stats := c.Stats()
			assert.LessOrEqual(t, stats.PageRequests, stats.Pages+2)
			assert.LessOrEqual(t, stats.DirectoryLookups, uint64(2))
		})
		require.Zero(t, m.getRequestCounts()[2]+m.getRequestCounts()[3], "requests went to the first owners")
	})
}

func TestAnotherClusterAtTheAddressOfADeadNode(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		expected, c := m.loadKeys("key", 10), m.newClient(t)
		replaceNode := func(nodeID uint64) {
			m.hosts[nodeID].Kill()
			m.servers[nodeID].Close()
			m.startNode("another", nodeID)
			time.Sleep(time.Second)
		}
		replaceNode(1)
		m.electLeader(position.Start(), 2)
		require.Equal(t, expected, scanKeys(t, c, kvclient.ScanOptions{}))
		require.NoError(t, c.Delete(t.Context(), testKey))

		replaceNode(2)
		replaceNode(3)
		_, err := c.Get(t.Context(), testKey)
		require.ErrorIs(t, err, kvclient.ErrWrongCluster)
	})
}

func TestWorkersShareOneLookup(t *testing.T) {
	runWithMockCluster(t, 3, 8, func(t *testing.T, m *mockCluster) {
		interceptAll(m, func(ctx context.Context, nodeID uint64, _ *pb.DirectoryRequest) error {
			if nodeID == 1 {
				return sleep(ctx, time.Hour)
			}
			return sleep(ctx, mockLatency)
		})
		c, err := kvclient.New(m.getConfig())
		require.NoError(t, err)
		defer c.Close()
		startTime := time.Now()
		runConcurrently(100, func(i int) { assert.NoError(t, c.Delete(t.Context(), []byte{byte(i)})) })
		require.LessOrEqual(t, c.Stats().DirectoryLookups, uint64(2))
		require.Less(t, time.Since(startTime), time.Second, "a silent endpoint delayed the first calls")
	})
}

func TestNewRefusesInvalidConfig(t *testing.T) {
	for _, config := range []kvclient.Config{{}, {Endpoints: []string{"no-port"}}, {Endpoints: []string{"db1:7400"}, Timeout: -1}} {
		_, err := kvclient.New(config)
		require.ErrorIs(t, err, kvclient.ErrInvalidArgument)
	}
}

func TestScanOfManyNodesKeepsFewConnections(t *testing.T) {
	runWithMockCluster(t, 1000, 1000, func(t *testing.T, m *mockCluster) {
		expected := m.loadKeys("key", 5000)
		requireSameKeys(t, expected, scanKeysInParallel(t, m.newClient(t), kvclient.ParallelOptions{}))
		require.Len(t, m.getRequestCounts(), 1000)
		require.Less(t, m.network.CountConnections("client"), 150)
	})
}
