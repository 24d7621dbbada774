package kvclient_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

func TestOpenClientFollowsARestoreOfEveryDisk(t *testing.T) {
	for changeName, change := range map[string]func(*mockCluster){
		"recovery": func(m *mockCluster) { m.recoverPartition(position.Start()) },
		"split":    func(m *mockCluster) { m.splitPartition(position.OfKey(testKey), 1, 2, 3) },
		"recovery on a follower": func(m *mockCluster) {
			m.movePartition(position.Start(), 3)
			m.recoverPartition(position.Start())
		},
		"move": func(m *mockCluster) { m.movePartition(position.Start(), 4, 5, 6) },
	} {
		for _, callName := range []string{"Get", "Batch", "ScanParallel"} {
			t.Run(changeName+"/"+callName, func(t *testing.T) {
				runWithMockCluster(t, 6, 1, func(t *testing.T, m *mockCluster) {
					calls := listCalls(t.Context(), m.newClient(t))
					change(m)
					require.NoError(t, calls["Batch"]())
					m.routes.Replace(m.cloneDirectory())
					require.NoError(t, calls[callName]())
				})
			})
		}
	}
}

// The parts of a divided request share its ID, so the restored parent would take the second for a duplicate.
func TestDividedWriteIsNotAcknowledgedByARestoredParent(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		const rightID = 3
		interceptAll(m, func(_ context.Context, _ uint64, request *pb.WriteRequest) error {
			if request.PartitionId == rightID {
				m.routes.Replace(m.cloneDirectory())
			}
			return nil
		})
		keys, c := m.loadKeys("key", 2), m.newClient(t)
		m.splitPartition(getPosition(keys[1]), 1, 2, 3)
		_, err := c.Batch(t.Context(), []kvclient.Mutation{{Key: []byte(keys[0])}, {Key: []byte(keys[1])}})
		require.ErrorIs(t, err, kvclient.ErrOutcomeUnknown)
	})
}

// getAfterMovedRecovery returns the result of a get from the original replicas, by a client that has seen their partition recovered on nodes 4 to 6.
func getAfterMovedRecovery(t *testing.T, change func(*mockCluster)) (err error) {
	runWithMockCluster(t, 6, 1, func(t *testing.T, m *mockCluster) {
		calls := listCalls(t.Context(), m.newClient(t))
		m.recoverPartition(position.Start())
		m.movePartition(position.Start(), 4, 5, 6)
		require.NoError(t, calls["Batch"]())
		m.routes.Replace(m.cloneDirectory())
		change(m)
		err = calls["Get"]()
	})
	return err
}

func TestOpenClientFollowsARestoreFromBeforeARecoveryAndAMoveOfEveryReplica(t *testing.T) {
	require.NoError(t, getAfterMovedRecovery(t, func(*mockCluster) {}))
}

func TestOpenClientFollowsARestoreFromBeforeTheNodesOfARecoveryJoined(t *testing.T) {
	require.NoError(t, getAfterMovedRecovery(t, func(m *mockCluster) {
		for _, nodeID := range []uint64{4, 5, 6} {
			m.servers[nodeID].Close()
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		m.published.Nodes = m.published.Nodes[:3]
	}))
}

func TestDividedWriteOutlastsAReloadOfAnOutdatedDirectory(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		const rightID = 3
		readyTime := time.Now().Add(5 * time.Second)
		interceptAll(m, func(_ context.Context, _ uint64, request *pb.WriteRequest) error {
			if request.PartitionId == rightID && time.Now().Before(readyTime) {
				return &pb.Error{Code: pb.Code_CODE_NOT_OWNER, Message: "the node has not applied the split"}
			}
			return nil
		})
		keys, c := m.loadKeys("key", 2), m.newClient(t)
		m.splitPartition(getPosition(keys[1]), 1, 2, 3)
		_, err := c.Batch(t.Context(), []kvclient.Mutation{{Key: []byte(keys[0])}, {Key: []byte(keys[1])}})
		require.NoError(t, err)
		for _, key := range keys {
			require.Equal(t, 1, m.getAppliedCount([]byte(key)))
		}
	})
}
