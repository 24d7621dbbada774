package node

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/test/knownissue"
)

const contestedKey = "contested"

// replaceUncommittedPut isolates the leader with a conditional put of contestedKey in its log. The other two nodes then
// acknowledge another put of that key, with lostVersion, and fail the condition of the first put's retry.
func (c *testCluster) replaceUncommittedPut() (survivorID uint64, otherIDs []uint64, lostVersion uint64) {
	uncommitted := c.newConditionalPut("uncommitted", c.write(c.newPut(contestedKey, "first")).BaseVersion)
	uncommitted.PartitionId = firstPartitionID
	survivorID, otherIDs = c.waitForLeader(firstPartitionID).LeaderNodeId, c.listFollowers()
	time.Sleep(time.Second)
	c.isolateNode(survivorID)
	ctx, cancel := context.WithTimeout(c.t.Context(), 500*time.Millisecond)
	defer cancel()
	_, err := wire.MethodWrite.Call(ctx, c.pool, c.getTarget(survivorID), uncommitted)
	require.Error(c.t, err)
	time.Sleep(5 * time.Second) // The isolated leader then takes no further write.
	lostVersion = c.write(c.newPut(contestedKey, "acknowledged")).BaseVersion
	require.NotEmpty(c.t, c.write(uncommitted).FailedOrdinals)
	return survivorID, otherIDs, lostVersion
}

func (c *testCluster) newConditionalPut(value string, expectedVersion uint64) *pb.WriteRequest {
	request := c.newPut(contestedKey, value)
	request.Mutations[0].Condition, request.Mutations[0].ExpectedVersion = pb.Condition_CONDITION_VERSION, expectedVersion
	return request
}

func (c *testCluster) restartIsolated(nodeID uint64) {
	c.crashNode(nodeID)
	c.isolateNode(nodeID)
	c.startNode(nodeID)
	time.Sleep(time.Second) // The pool has then dropped its connection.
}

// getContestedRecord waits until nodeID serves contestedKey.
func (c *testCluster) getContestedRecord(nodeID uint64) *pb.GetResult {
	c.getValue(nodeID, contestedKey)
	result, err := c.tryGet(nodeID, contestedKey)
	require.NoError(c.t, err)
	return result
}

func TestRecoveryGivesALeadersUncommittedPutAnUnusedVersion(t *testing.T) {
	for name, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				survivorID, otherIDs, lostVersion := c.replaceUncommittedPut()
				if isRestarted {
					c.restartIsolated(survivorID)
				}
				c.recoverOnNode(survivorID, otherIDs)
				record := c.getContestedRecord(survivorID)
				require.Equal(t, "uncommitted", string(record.Value))
				require.Greater(t, record.Version, lostVersion)
			})
		})
	}
}

// The stored commit index precedes the last put, whose condition names the version of the one before.
func TestRecoveryKeepsTheAcknowledgedConditionalPutsOfARestartedLeader(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leaderID, followerIDs := c.waitForLeader(firstPartitionID).LeaderNodeId, c.listFollowers()
		version := c.write(c.newPut(contestedKey, "first")).BaseVersion
		for _, value := range []string{"second", "third"} {
			version = c.write(c.newConditionalPut(value, version)).BaseVersion
		}
		c.restartIsolated(leaderID)
		c.recoverOnNode(leaderID, followerIDs)
		record := c.getContestedRecord(leaderID)
		require.Equal(t, "third", string(record.Value))
		require.GreaterOrEqual(t, record.Version, version)
	})
}

func TestRecoveryKeepsTheVersionOfAFollowersLastPut(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leaderID, followerIDs := c.waitForLeader(firstPartitionID).LeaderNodeId, c.listFollowers()
		request := c.newPut(contestedKey, "acknowledged")
		request.IsSequential = true // Both followers get it at once.
		version := c.write(request).BaseVersion
		time.Sleep(5 * time.Millisecond) // The survivor has the entry, and not its commit index.
		c.recoverOnNode(followerIDs[0], []uint64{leaderID, followerIDs[1]})
		require.Equal(t, version, c.getContestedRecord(followerIDs[0]).Version)
	})
}

func TestForcedLossGivesALeadersUncommittedPutAnUnusedVersion(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		restoredID := c.listFollowers()[0]
		time.Sleep(time.Second)
		image := c.copyDisk(restoredID)
		survivorID, otherIDs, lostVersion := c.replaceUncommittedPut()
		c.crashNode(otherIDs[1])
		c.crashNode(restoredID)
		c.nodes[restoredID].disk, c.markers[restoredID] = image, &lineage.Marker{}
		c.lostNodes.Store(otherIDs[1], true)
		c.startNode(restoredID)
		c.network.Heal()
		record := c.getContestedRecord(survivorID)
		require.Equal(t, "uncommitted", string(record.Value))
		var violation error
		if record.Version == lostVersion {
			violation = errors.New("the uncommitted put has the version of the lost, acknowledged put")
		}
		knownissue.ExpectFailure(t, violation)
	})
}

func TestRecoveryAppliesNoPutWhoseRetryHasFailedItsCondition(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		survivorID, otherIDs, _ := c.replaceUncommittedPut()
		c.recoverOnNode(survivorID, otherIDs)
		var violation error
		if c.getValue(survivorID, contestedKey) == "uncommitted" {
			violation = errors.New("the key has the value of a put whose client was told that its condition had failed")
		}
		knownissue.ExpectFailure(t, violation)
	})
}
