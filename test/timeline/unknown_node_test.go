package timeline

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

// prepareUnknownSuccessor replaces node 3 by node 4 while node 3 is down, destroys nodes 1 and 2, and starts node 3.
// The client then has the endpoints of nodes 3 and 4.
func (c *recoveryCluster) prepareUnknownSuccessor(isSuccessorRunning bool) (addedID uint64) {
	const removedID = 3
	c.StopNodes(removedID)
	addedID = c.AddNode()
	require.NoError(c, c.Admin.DeclareLost(c.Context(), removedID))
	c.WaitUntil("the system partition is repaired", func() bool { return !c.FetchStatus().SystemPartition.IsUnderReplicated })
	c.WaitForRepair()
	c.putNewerValue()
	time.Sleep(5 * time.Second)
	c.StopNodes(1, 2)
	if !isSuccessorRunning {
		c.StopNodes(addedID)
	}
	c.StartNodes(removedID)
	time.Sleep(5 * time.Second)
	c.Admin = c.newOperator("later-operator", removedID, addedID) // The former client knows node 4.
	return addedID
}

// requireSurvivor requires that a recovery continues from nodeID alone, with a write that the outdated node 3 lacks.
func (c *recoveryCluster) requireSurvivor(nodeID uint64, node *virtualcluster.Node) {
	_, err := c.Admin.RecoverCluster(c.Context(), admin.RecoverOptions{CreatesCluster: true})
	require.NoError(c, err)
	status, body := c.Send(node, http.MethodGet, "/v1/kv/key0")
	require.Equal(c, []any{http.StatusOK, "newer"}, []any{status, body}, "node %d", nodeID)
}

func (c *recoveryCluster) putNewerValue() {
	_, err := c.Store.Put(c.Context(), []byte("key0"), []byte("newer"))
	require.NoError(c, err)
}

func TestRecoveryFindsASuccessorThatOnlyTheEndpointsName(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		addedID := c.prepareUnknownSuccessor(true)
		c.requireSurvivor(addedID, c.Nodes[addedID-1])
	})
}

func TestRemovedNodeDoesNotContinueTheClusterOfAStoppedSuccessor(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		addedID := c.prepareUnknownSuccessor(false)
		_, err := c.Admin.RecoverCluster(c.Context(), admin.RecoverOptions{})
		require.ErrorContains(c, err, "--new-cluster-id")

		// The successor keeps its data even if the operator lets the removed node continue.
		_, err = c.Admin.RecoverCluster(c.Context(), admin.RecoverOptions{CreatesCluster: true})
		require.NoError(c, err)
		c.StartNodes(addedID)
		time.Sleep(10 * time.Second)
		c.Admin = c.newOperator("third-operator", addedID)
		c.requireSurvivor(addedID, c.Nodes[addedID-1])
	})
}

func TestHalfOfTheClusterIsReplacedOnlyByAnotherClusterAfterANodeWasAdded(t *testing.T) {
	recoverytest.Run(t, 4, func(c *recoveryCluster) {
		// The pair must leave the other side a quorum of the system partition.
		systemIDs := c.FetchStatus().SystemPartition.Replicas
		nonSystemID := 1 + 2 + 3 + 4 - systemIDs[0] - systemIDs[1] - systemIDs[2]
		if nonSystemID == c.SpareIDs[0] {
			c.MovePartition(c.PartitionID, c.VoterIDs[0], nonSystemID)
			c.VoterIDs[0], c.SpareIDs[0] = nonSystemID, c.VoterIDs[0]
		}
		index := slices.Index(c.VoterIDs, nonSystemID)
		c.VoterIDs[0], c.VoterIDs[index] = nonSystemID, c.VoterIDs[0]
		time.Sleep(5 * time.Second)
		c.CutOffNodes(c.VoterIDs[:2]...)
		for _, nodeID := range c.VoterIDs[:2] {
			c.BlockLinks("n4", fmt.Sprint("n", nodeID-1))
		}
		c.SpareIDs = append(c.SpareIDs, c.AddNode())
		pair := c.cutOffPair()
		time.Sleep(time.Minute) // The added node cannot become a member of the lease's set without the pair.
		c.requireNewClusterID(pair, c.VoterIDs[2])
	})
}

// The disks were copied before the successors joined, so they equal those of a whole cluster of three, which must
// serve. So they serve, and a reader that has seen the lost write notices.
func TestReaderNoticesRestoredFormerVotersWhileTheirSuccessorsAreDown(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		var history string
		var version uint64
		gateway := &recoverytest.Cluster{Cluster: &virtualcluster.Cluster{T: c.T, HTTPClient: c.HTTPClient, Nodes: c.Nodes[c.VoterIDs[0]-1:]}}
		c.RestoreVotersAcross(func() {
			for index, voterID := range c.VoterIDs {
				c.SpareIDs = append(c.SpareIDs, c.AddNode())
				c.MovePartition(c.PartitionID, voterID, c.SpareIDs[index])
			}
			var err error
			version, err = c.Store.Put(c.Context(), []byte("{album}/photo"), []byte("lost"))
			require.NoError(c, err)
			_, history = gateway.ReadHistory("{album}", "none")
			c.StopNodes(c.SpareIDs...)
		})
		time.Sleep(20 * time.Second)
		store, err := kvclient.New(kvclient.Config{Endpoints: []string{gateway.Nodes[0].Config.Listen}, Network: c.Network.StartHost("later-client")})
		require.NoError(c, err)
		defer store.Close()
		laterVersion, err := store.Put(c.Context(), []byte("{album}/photo"), []byte("later"))
		require.NoError(c, err)
		require.NotEqual(c, version, laterVersion)
		status, _ := gateway.ReadHistory("{album}", history)
		require.Equal(c, http.StatusPreconditionFailed, status)
	})
}

func TestRecoveryFindsASuccessorAtTheAddressOfAKnownNode(t *testing.T) {
	for name, isEndpoint := range map[string]bool{"endpoint": true, "no endpoint": false} {
		t.Run(name, func(t *testing.T) {
			recoverytest.Run(t, 3, func(c *recoveryCluster) {
				const removedID, successorID = 3, 5
				replacedID := c.AddNode()
				time.Sleep(10 * time.Second) // Node 3 saves the directory with node 4.
				c.StopNodes(removedID)
				c.RestartOnDisks([]uint64{replacedID}, virtualcluster.NewDisk())
				c.WaitForReadiness(c.Nodes[replacedID-1], http.StatusOK)
				require.NoError(c, c.Admin.DeclareLost(c.Context(), removedID))
				c.RequireFullReplication()
				c.putNewerValue()
				time.Sleep(5 * time.Second)
				c.StopNodes(1, 2)
				c.BlockLinks("n2", "n3")
				c.StartNodes(removedID)
				time.Sleep(5 * time.Second)

				endpointIDs := []uint64{removedID}
				if isEndpoint {
					endpointIDs = append(endpointIDs, replacedID)
				}
				c.Admin = c.newOperator("later-operator", endpointIDs...) // The former client knows node 5.
				c.Network.Heal()
				c.requireSurvivor(successorID, c.Nodes[replacedID-1])
			})
		})
	}
}
