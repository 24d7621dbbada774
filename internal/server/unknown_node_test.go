package server_test

import (
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/test/knownissue"
)

// addNode starts a node that no other node's --join list names, and waits until it is ready.
func (c *recoveryCluster) addNode() (nodeID uint64) {
	host, disk, config := fmt.Sprint("n", len(c.nodes)), newFaultyDisk(), c.nodes[0].config
	config.Listen, config.HTTPListen, config.FS, config.Network = host+":7400", host+":7500", disk, c.network.StartHost(host)
	config.Logger = slog.New(slog.NewTextHandler(c.Output(), nil)).With("host", host)
	node := &testNode{disk: disk, config: config}
	node.start()
	c.nodes = append(c.nodes, node)
	c.waitForReadiness(node, http.StatusOK)
	return uint64(len(c.nodes))
}

// prepareUnknownSuccessor replaces node 3 by node 4 while node 3 is down, destroys nodes 1 and 2, and starts node 3.
// It then declares the losses with a client that has the endpoints of nodes 3 and 4.
func (c *recoveryCluster) prepareUnknownSuccessor(isSuccessorRunning bool) (addedID uint64) {
	const removedID = 3
	c.stopNodes(removedID)
	addedID = c.addNode()
	require.NoError(c, c.admin.DeclareLost(c.Context(), removedID))
	c.waitUntil("the system partition is repaired", func() bool { return !c.fetchStatus().SystemPartition.IsUnderReplicated })
	c.waitForRepair()
	time.Sleep(5 * time.Second)
	c.stopNodes(1, 2)
	if !isSuccessorRunning {
		c.stopNodes(addedID)
	}
	c.startNodes(removedID)
	time.Sleep(5 * time.Second)
	c.admin.Close() // It knows node 4.
	c.admin = admin.New(admin.Config{Endpoints: []string{"n2:7400", "n3:7400"}, Network: c.network.StartHost("later-operator")})
	// The client then keeps node 3 as its source of the directory.
	c.blockLinks("later-operator", "n3")
	c.forceLosses(1, 2)
	c.network.Heal()
	return addedID
}

// recoverBesideUnknownSuccessor follows docs/recovery.md, and returns an error if the survivor is the removed replica.
func recoverBesideUnknownSuccessor(t *testing.T, isSuccessorRunning bool) (violation error) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		addedID := c.prepareUnknownSuccessor(isSuccessorRunning)
		for _, partitionID := range []uint64{pb.SystemPartitionID, c.partitionID} {
			recovery, err := c.admin.RecoverPartition(c.Context(), partitionID)
			require.NoError(c, err)
			if recovery.SurvivorNodeID != addedID {
				violation = fmt.Errorf("partition %d continues from node %d, expected node %d", partitionID, recovery.SurvivorNodeID, addedID)
			}
		}
	})
	return violation
}

func TestRecoveryFindsASuccessorThatOnlyTheEndpointsName(t *testing.T) {
	require.NoError(t, recoverBesideUnknownSuccessor(t, true))
}

func TestRecoveryWaitsForAStoppedSuccessorThatNoRunningNodeKnows(t *testing.T) {
	knownissue.ExpectFailure(t, recoverBesideUnknownSuccessor(t, false))
}

func TestReplacedPairServesNothingAfterTheOtherSideHasAddedANode(t *testing.T) {
	runRecoveryCluster(t, 4, func(c *recoveryCluster) {
		// The pair must leave the other side a quorum of the system partition.
		systemIDs := c.fetchStatus().SystemPartition.Replicas
		nonSystemID := 1 + 2 + 3 + 4 - systemIDs[0] - systemIDs[1] - systemIDs[2]
		if nonSystemID == c.spareIDs[0] {
			c.movePartition(c.partitionID, c.voterIDs[0], nonSystemID)
			c.voterIDs[0], c.spareIDs[0] = nonSystemID, c.voterIDs[0]
		}
		index := slices.Index(c.voterIDs, nonSystemID)
		c.voterIDs[0], c.voterIDs[index] = nonSystemID, c.voterIDs[0]
		time.Sleep(5 * time.Second)
		c.cutOffNodes(c.voterIDs[:2]...)
		for _, nodeID := range c.voterIDs[:2] {
			c.blockLinks("n4", fmt.Sprint("n", nodeID-1))
		}
		c.spareIDs = append(c.spareIDs, c.addNode())
		pair := c.cutOffPair()
		c.recoverPartition()
		knownissue.ExpectFailure(c, c.findServedRequest(pair))
	})
}

func TestRestoredFormerVotersServeNothingWhileTheirSuccessorsAreDown(t *testing.T) {
	runRecoveryCluster(t, 6, func(c *recoveryCluster) {
		c.restoreVotersAcross(func() {
			for index, voterID := range c.voterIDs {
				c.movePartition(c.partitionID, voterID, c.spareIDs[index])
			}
			_, err := c.store.Put(c.Context(), []byte("key0"), []byte("newer"))
			require.NoError(c, err)
			c.stopNodes(c.spareIDs...)
		})
		time.Sleep(20 * time.Second)
		var violation error
		if status, body := c.send(c.nodes[c.voterIDs[0]-1], http.MethodGet, "/v1/kv/key0"); status == http.StatusOK && body != "newer" {
			violation = fmt.Errorf("key0 has the value %q, expected \"newer\"", body)
		}
		knownissue.ExpectFailure(c, violation)
	})
}

func TestRecoveryFindsASuccessorAtTheAddressOfAKnownNode(t *testing.T) {
	for name, isEndpoint := range map[string]bool{"endpoint": true, "no endpoint": false} {
		t.Run(name, func(t *testing.T) {
			runRecoveryCluster(t, 3, func(c *recoveryCluster) {
				const removedID, successorID = 3, 5
				replacedID := c.addNode()
				time.Sleep(10 * time.Second) // Node 3 saves the directory with node 4.
				c.stopNodes(removedID)
				c.restartOnDisks([]uint64{replacedID}, newFaultyDisk())
				c.waitForReadiness(c.nodes[replacedID-1], http.StatusOK)
				require.NoError(c, c.admin.DeclareLost(c.Context(), removedID))
				c.requireFullReplication()
				time.Sleep(5 * time.Second)
				c.stopNodes(1, 2)
				c.blockLinks("n2", "n3")
				c.startNodes(removedID)
				time.Sleep(5 * time.Second)

				endpoints := []string{"n2:7400"}
				if isEndpoint {
					endpoints = append(endpoints, "n3:7400")
				}
				c.admin.Close() // It knows node 5.
				c.admin = admin.New(admin.Config{Endpoints: endpoints, Network: c.network.StartHost("later-operator")})
				// The client then keeps node 3 as its source of the directory.
				c.blockLinks("later-operator", "n3")
				c.forceLosses(1, 2, replacedID)
				c.network.Heal()
				for _, partitionID := range []uint64{pb.SystemPartitionID, c.partitionID} {
					recovery, err := c.admin.RecoverPartition(c.Context(), partitionID)
					require.NoError(c, err)
					require.EqualValues(c, successorID, recovery.SurvivorNodeID, "partition %d", partitionID)
				}
			})
		})
	}
}

func TestRecoveryRefusesBesideASuccessorThatTheRecoveredSystemPartitionLacks(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		addedID := c.prepareUnknownSuccessor(false)
		_, err := c.admin.RecoverPartition(c.Context(), pb.SystemPartitionID)
		require.NoError(c, err)
		c.blockLinks("n2", "n3") // Node 4 would otherwise find node 3 through its --join list.
		c.startNodes(addedID)
		time.Sleep(10 * time.Second)
		_, err = c.admin.RecoverPartition(c.Context(), c.partitionID)
		require.ErrorContains(c, err, "node 4 at n3:7400 has a newer replica")

		// docs/recovery.md then advises a new recovery without node 3.
		c.stopNodes(3)
		c.admin.Close()
		c.admin = admin.New(admin.Config{Endpoints: []string{"n3:7400"}, Network: c.network.StartHost("third-operator")})
		c.recoverPartitions(1, 2)
		require.Equal(c, []uint64{addedID}, c.fetchStatus().Partitions[0].Replicas)
	})
}
