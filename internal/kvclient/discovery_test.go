package kvclient_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/knownissue"
)

const foreignNodeID, foreignClusterID = 9, "foreign-cluster"

// newClientAt returns a client of the nodes with nodeIDs that has sent no request.
func (m *mockCluster) newClientAt(t *testing.T, clusterID string, nodeIDs ...uint64) *kvclient.Client {
	config := kvclient.Config{ClusterID: clusterID, Network: m.clientHost}
	for _, nodeID := range nodeIDs {
		config.Endpoints = append(config.Endpoints, getAddress(nodeID))
	}
	c, err := kvclient.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	return c
}

func requireBothClustersNamed(t *testing.T, err error) {
	t.Helper()
	require.ErrorIs(t, err, kvclient.ErrWrongCluster)
	require.ErrorContains(t, err, mockClusterID)
	require.ErrorContains(t, err, foreignClusterID)
}

func TestEndpointsOfTwoClustersAreRefused(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		m.startNode(foreignClusterID, foreignNodeID)
		c := m.newClientAt(t, "", 1, 2, foreignNodeID)
		for range 5 {
			requireBothClustersNamed(t, c.Delete(t.Context(), testKey))
		}
		require.Empty(t, m.getRequestCounts())
	})
}

func TestLateAnswerOfASecondClusterEndsTheClient(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		m.startNode(foreignClusterID, foreignNodeID)
		m.hosts[foreignNodeID].SetPaused(true)
		c, startTime := m.newClientAt(t, "", 1, 2, foreignNodeID), time.Now()
		require.NoError(t, c.Delete(t.Context(), testKey))
		require.Less(t, time.Since(startTime), time.Second)
		m.hosts[foreignNodeID].SetPaused(false)
		time.Sleep(time.Second)
		requireBothClustersNamed(t, c.Delete(t.Context(), testKey))
	})
}

func TestLateAnswerOfASecondClusterEndsTheAdministrativeClient(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		m.startNode(foreignClusterID, foreignNodeID)
		m.hosts[foreignNodeID].SetPaused(true)
		c := admin.New(admin.Config{Endpoints: []string{getAddress(1), getAddress(2), getAddress(foreignNodeID)}, Network: m.clientHost})
		defer c.Close()
		_, err := c.ListJobs(t.Context())
		require.NoError(t, err)
		m.hosts[foreignNodeID].SetPaused(false)
		_, err = c.ListJobs(t.Context())
		require.ErrorContains(t, err, "different clusters")
	})
}

func TestLateAnswerOfASecondClusterSaysThatACommandMayHaveApplied(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		m.startNode(foreignClusterID, foreignNodeID)
		m.hosts[foreignNodeID].SetPaused(true)
		m.intercept = func(ctx context.Context, _ uint64, _ proto.Message) error {
			m.hosts[foreignNodeID].SetPaused(false)
			return sleep(ctx, 100*time.Millisecond)
		}
		c := admin.New(admin.Config{Endpoints: []string{getAddress(1), getAddress(2), getAddress(foreignNodeID)}, Network: m.clientHost})
		defer c.Close()
		err := c.SetSetting(t.Context(), "balancer", "off")
		require.True(t, pb.HasCode(err, pb.Code_CODE_WRONG_CLUSTER), "error: %v", err)
		require.ErrorContains(t, err, "may have taken effect in cluster "+mockClusterID)
		err = c.SetSetting(t.Context(), "balancer", "off")
		require.ErrorContains(t, err, "different clusters")
		require.NotContains(t, err.Error(), "may have taken effect")
	})
}

// deleteBesideSlowEndpoint uses a new client of nodeIDs and of a foreign node, whose handshake takes 2 s.
func deleteBesideSlowEndpoint(t *testing.T, m *mockCluster, nodeIDs ...uint64) error {
	m.hosts[foreignNodeID].SetPaused(true)
	c, deleted := m.newClientAt(t, "", append(nodeIDs, foreignNodeID)...), make(chan error, 1)
	go func() { deleted <- c.Delete(t.Context(), testKey) }()
	time.Sleep(2 * time.Second)
	m.hosts[foreignNodeID].SetPaused(false)
	return <-deleted
}

func TestMinorityOfEndpointsDoesNotSelectTheCluster(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		const stoppedNodeID = 4
		m.network.StartHost("db4")
		m.startNode(foreignClusterID, foreignNodeID)
		requireBothClustersNamed(t, deleteBesideSlowEndpoint(t, m, 1))
		requireBothClustersNamed(t, deleteBesideSlowEndpoint(t, m, 1, stoppedNodeID))
		require.Empty(t, m.getRequestCounts())
	})
}

// A silent endpoint looks like one of another cluster that has yet to answer, so the first calls use the majority's cluster.
func TestEndpointOfASecondClusterEndsTheClientHoweverLateItAnswers(t *testing.T) {
	for _, silence := range []time.Duration{2 * time.Second, 10 * time.Second, time.Hour} {
		for name, isPortClosed := range map[string]bool{"paused": false, "stopped": true} {
			t.Run(fmt.Sprint(name, " for ", silence), func(t *testing.T) {
				runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
					if isPortClosed {
						m.network.StartHost(fmt.Sprint("db", foreignNodeID))
					} else {
						m.startNode(foreignClusterID, foreignNodeID)
						m.hosts[foreignNodeID].SetPaused(true)
					}
					c := m.newClientAt(t, "", 1, 2, foreignNodeID)
					require.NoError(t, c.Delete(t.Context(), testKey))
					time.Sleep(silence)
					require.NoError(t, c.Delete(t.Context(), testKey))
					if isPortClosed {
						m.startNode(foreignClusterID, foreignNodeID)
					} else {
						m.hosts[foreignNodeID].SetPaused(false)
					}
					time.Sleep(2 * time.Second)
					requireBothClustersNamed(t, c.Delete(t.Context(), testKey))
				})
			})
		}
	}
}

func TestSecondClusterAtTheAddressOfADeadMemberDoesNotEndTheClient(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		m.servers[3].Close()
		c := m.newClientAt(t, "", 1, 2, 3)
		require.NoError(t, c.Delete(t.Context(), testKey))
		time.Sleep(time.Minute)
		m.startNode(foreignClusterID, 3)
		time.Sleep(time.Minute)
		require.NoError(t, c.Delete(t.Context(), testKey))
	})
}

func TestOneOfTwoEndpointsSufficesAfterTheDialTimeout(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		m.startNode(foreignClusterID, foreignNodeID)
		m.hosts[foreignNodeID].SetPaused(true)
		startTime := time.Now()
		require.NoError(t, m.newClientAt(t, "", 1, foreignNodeID).Delete(t.Context(), testKey))
		require.Less(t, time.Since(startTime), 4*time.Second)
		m.hosts[foreignNodeID].SetPaused(false)
	})
}

func TestShortContextSufficesBesideOneSilentEndpointOfTwo(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		m.hosts[2].SetPaused(true)
		defer m.hosts[2].SetPaused(false)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.NoError(t, m.newClientAt(t, mockClusterID, 1, 2).Delete(ctx, testKey))
		knownissue.ExpectFailure(t, m.newClientAt(t, "", 1, 2).Delete(ctx, testKey))
	})
}

func TestTimeoutExcludesTheWaitForOtherEndpoints(t *testing.T) {
	const timeout = 400 * time.Millisecond
	endpoints := []string{getAddress(1), getAddress(foreignNodeID)}
	for name, call := range map[string]func(*testing.T, *mockCluster) error{
		"key-value": func(t *testing.T, m *mockCluster) error {
			c, err := kvclient.New(kvclient.Config{Endpoints: endpoints, Network: m.clientHost, Timeout: timeout})
			require.NoError(t, err)
			defer c.Close()
			return c.Delete(t.Context(), testKey)
		},
		"administrative": func(t *testing.T, m *mockCluster) error {
			c := admin.New(admin.Config{Endpoints: endpoints, Network: m.clientHost, Timeout: timeout})
			defer c.Close()
			_, err := c.ListPartitions(t.Context())
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
				var isUnavailable atomic.Bool
				m.intercept = func(context.Context, uint64, proto.Message) error {
					if isUnavailable.Load() {
						return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "temporary")
					}
					return nil
				}
				m.startNode(foreignClusterID, foreignNodeID)
				m.hosts[foreignNodeID].SetPaused(true)
				defer m.hosts[foreignNodeID].SetPaused(false)
				require.NoError(t, call(t, m))

				isUnavailable.Store(true)
				startTime := time.Now()
				require.ErrorContains(t, call(t, m), "no progress for 400ms")
				require.Less(t, time.Since(startTime), 4*time.Second)

				isUnavailable.Store(false)
				time.AfterFunc(2*time.Second, func() { m.hosts[foreignNodeID].SetPaused(false) })
				require.ErrorContains(t, call(t, m), "different clusters")
			})
		})
	}
}

func TestSilentEndpointDoesNotDelayOneThatIsRestarting(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		const restartingNodeID = 4
		m.startNode(foreignClusterID, foreignNodeID)
		m.hosts[foreignNodeID].SetPaused(true)
		m.network.StartHost("db4")
		c, startTime := m.newClientAt(t, mockClusterID, restartingNodeID, foreignNodeID), time.Now()
		deleted := make(chan error)
		go func() { deleted <- c.Delete(t.Context(), testKey) }()
		time.Sleep(100 * time.Millisecond)
		m.startNode(mockClusterID, restartingNodeID)
		require.NoError(t, <-deleted)
		require.Less(t, time.Since(startTime), time.Second)
		m.hosts[foreignNodeID].SetPaused(false)
	})
}

func TestClusterIDSelectsOneCluster(t *testing.T) {
	const absentNodeID = 8
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		m.startNode(foreignClusterID, foreignNodeID)
		for range 5 {
			require.NoError(t, m.newClientAt(t, mockClusterID, foreignNodeID, 1).Delete(t.Context(), testKey))
		}
		requireBothClustersNamed(t, m.newClientAt(t, foreignClusterID, 1).Delete(t.Context(), testKey))
		err := m.newClientAt(t, foreignClusterID, 1, absentNodeID).Delete(t.Context(), testKey)
		require.ErrorIs(t, err, kvclient.ErrUnavailable)
		require.ErrorContains(t, err, mockClusterID)
		require.ErrorContains(t, err, foreignClusterID)

		m.hosts[1].SetPaused(true)
		time.AfterFunc(10*time.Second, func() { m.hosts[1].SetPaused(false) })
		require.NoError(t, m.newClientAt(t, mockClusterID, foreignNodeID, 1).Delete(t.Context(), testKey))
	})
}

func TestIdleClientOutlivesTheNodesThatItFirstKnew(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		c := m.newClient(t)
		time.Sleep(time.Hour)
		synctest.Wait()
		require.LessOrEqual(t, c.Stats().DirectoryLookups, uint64(time.Hour/(15*time.Second)))
		require.Zero(t, m.network.CountConnections("client"))

		for _, nodeID := range []uint64{4, 5, 6} {
			m.addNode(nodeID)
		}
		time.Sleep(30 * time.Second)
		m.movePartition(position.Start(), 4, 5, 6)
		m.publishRoutes()
		for _, nodeID := range []uint64{1, 2, 3} {
			m.hosts[nodeID].Kill()
		}
		require.NoError(t, c.Delete(t.Context(), testKey))
	})
}

func TestEveryTemporaryErrorIsRetriedUntilTheDeadline(t *testing.T) {
	for _, code := range []pb.Code{
		pb.Code_CODE_INTERNAL, pb.Code_CODE_NOT_OWNER, pb.Code_CODE_NOT_LEADER, pb.Code_CODE_OVERLOADED,
		pb.Code_CODE_DISK_FULL, pb.Code_CODE_UNAVAILABLE, pb.Code_CODE_REQUEST_EXPIRED,
	} {
		runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
			var isFailing atomic.Bool
			m.intercept = func(context.Context, uint64, proto.Message) error {
				if isFailing.Load() {
					return &pb.Error{Code: code, Message: "temporary", PartitionTime: time.Now().UnixMilli()}
				}
				return nil
			}
			c := m.newClientAt(t, "", 1, 2)
			calls := []func() error{
				func() error { _, err := c.GetClusterID(t.Context()); return err },
				func() error { _, err := c.Put(t.Context(), testKey, nil); return err },
			}
			if code != pb.Code_CODE_REQUEST_EXPIRED {
				calls = append(calls,
					func() error { _, err := c.Get(t.Context(), testKey); return err },
					func() error { _, err := c.ReadPage(t.Context(), position.Start(), kvclient.ScanOptions{}); return err })
			}
			for i, call := range calls {
				isFailing.Store(true)
				time.AfterFunc(kvclient.DefaultTimeout-2*time.Second, func() { isFailing.Store(false) })
				require.NoError(t, call(), "call %d under %v", i, code)
			}
		})
	}
}

func TestClientInANodeTakesItsDirectoryAtFirstUse(t *testing.T) {
	runWithMockCluster(t, 4, 1, func(t *testing.T, m *mockCluster) {
		m.movePartition(position.Start(), 2, 3, 4)
		m.publishRoutes()
		var exportCount atomic.Int64
		c, err := kvclient.New(kvclient.Config{Endpoints: []string{getAddress(1)}, Network: m.clientHost, ExportLocalDirectory: func() *pb.DirectoryUpdate {
			exportCount.Add(1)
			return m.cloneDirectory()
		}})
		require.NoError(t, err)
		defer c.Close()
		time.Sleep(time.Hour)
		require.Zero(t, exportCount.Load())

		m.hosts[1].Kill()
		require.NoError(t, c.Delete(t.Context(), testKey))
		require.Zero(t, c.Stats().DirectoryLookups)

		time.Sleep(time.Minute)
		require.NotZero(t, c.Stats().DirectoryLookups)
		require.EqualValues(t, 1, exportCount.Load())
	})
}

func TestLargePutsOfANewClientOutlastTheWaitForOtherEndpoints(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		m.hosts[2].SetPaused(true)
		defer m.hosts[2].SetPaused(false)
		c, err := kvclient.New(kvclient.Config{Endpoints: m.getConfig().Endpoints, Network: m.clientHost, Timeout: time.Second})
		require.NoError(t, err)
		defer c.Close()
		results := make(chan error, 8)
		for range cap(results) {
			go func() { results <- discardResult(c.Put(t.Context(), testKey, make([]byte, kvclient.MaxValueSize))) }()
		}
		for range cap(results) {
			require.NoError(t, <-results)
		}
	})
}
