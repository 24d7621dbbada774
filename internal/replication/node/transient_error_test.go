package node

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
)

func TestRetainedSpanOfASuspendedReplicaClaimsOnlyStoredWrites(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.putRun("{run}")
		c.flushStores(1, 2, 3)
		nodeID := c.listFollowers()[0]
		node := c.nodes[nodeID]
		c.requireKeys(c.putKeys("stored", 1), nodeID)
		stored, err := loadStoredReplica(node.config.Engine, firstPartitionID)
		require.NoError(t, err)

		node.readError.Store(new(syscall.ENOMEM))
		c.putKeys("pending", 1)
		request := c.newPut("{run}050", "")
		request.Mutations[0].Condition = pb.Condition_CONDITION_ABSENT
		c.write(request)
		c.waitUntil("the suspended replica is being removed", func() bool {
			return queryLoop(node.executor, func(l *loop) bool {
				r := l.replicas.find(firstPartitionID)
				if r.state != stateSuspended {
					return false
				}
				node.readError.Store(nil)
				l.lifecycle.removeReplica(r, nil)
				return true
			})
		})
		c.waitUntil("its span is retained", func() bool { return len(node.retained.listSpans()) > 0 })
		require.False(t, c.isStored(nodeID, "pending0"))
		require.Equal(t, stored.state.AppliedIndex(), node.retained.listSpans()[0].State.Applied.Index)
	})
}

func TestOnlyFrequentUnconfirmedReadErrorsStopAReplica(t *testing.T) {
	for pause, expectedCount := range map[time.Duration]float64{time.Second: 1, 2 * time.Minute: 0} {
		runCluster(t, 3, func(t *testing.T, c *testCluster) {
			node := c.nodes[c.listFollowers()[0]]
			for range maxUnconfirmedErrorCount + 1 {
				node.ReportCorruption(allData, errors.New("transient read error"))
				time.Sleep(pause)
			}
			require.Equal(t, expectedCount, testutil.ToFloat64(node.metrics.corruptReplicas))
		})
	}
}
