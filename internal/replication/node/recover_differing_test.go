package node

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/test/knownissue"
)

// recoverFromWrongReplica loses node 3, and continues from node 1 or 2 with a wrong record. It returns the other of them.
func (c *testCluster) recoverFromWrongReplica() (rebuilt *pb.RebuiltInterval, rightID uint64) {
	c.putKeys("key", 10)
	c.flushStores(1, 2, 3)
	c.crashNode(3)
	c.rebootNode(1)
	c.rebootNode(2)
	rebuilt = c.recoverWithout(nil)[0]
	c.changeValue(getSourceID(rebuilt), "key0")
	return rebuilt, 3 - getSourceID(rebuilt)
}

func TestRepairAfterARecoveryKeepsTheDifferingRecordsThatItReplaces(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		rebuilt, rightID := c.recoverFromWrongReplica()
		c.addReplicas(rebuilt, 1, 2)
		require.True(t, c.readQuarantinedHistory(rightID).IsDisputed)
	})
}

func TestRecoveryKeepsADifferingReplicaOnANodeThatGetsNoNewOne(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		rebuilt, rightID := c.recoverFromWrongReplica()
		c.addReplicas(rebuilt, 4, 5)
		c.nodes[rightID].routes.local.MergeRoutes([]*pb.Route{c.waitForLeader(rebuilt.Partition.PartitionId)})
		time.Sleep(time.Minute)
		var violation error
		if !c.readQuarantinedHistory(rightID).IsDisputed {
			violation = errors.New("the only right copy is quarantined as an undisputed one, which is erased")
		}
		knownissue.ExpectFailure(t, violation)
	})
}
