package timeline

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

// requireServingAfterLeases requires that every partition serves once a lease without renewals would have ended.
func (c *recoveryCluster) requireServingAfterLeases() {
	time.Sleep(50 * time.Second)
	require.NoError(c, c.PutRecordsWithin(5*time.Second))
}

func TestFormerIdentitiesOfOneMachineEndNoLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := recoverytest.StartOfSize[recoveryCluster](t, 3, 12)
		require.NoError(t, c.Admin.SetSetting(t.Context(), "max-moves-per-node", "1"))
		for replacementID := uint64(4); replacementID <= 5; replacementID++ {
			disk := virtualcluster.NewDisk()
			disk.SyncDelay.Store(int64(20 * time.Millisecond)) // Each identity then keeps some replicas.
			c.RestartOnDisks([]uint64{3}, disk)
			c.WaitUntil("a repair to the new identity has finished", func() bool {
				nodes := c.FetchStatus().Nodes
				return uint64(len(nodes)) == replacementID && nodes[replacementID-1].ReplicaCount > 1
			})
		}
		c.StopNodes(3)
		c.requireServingAfterLeases()
	})
}

func TestSuccessiveContainersOfOneMachineEndNoLease(t *testing.T) {
	for _, lifetime := range []time.Duration{3 * time.Second, 20 * time.Second} {
		t.Run(lifetime.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := recoverytest.StartOfSize[recoveryCluster](t, 3, 12)
				require.NoError(t, c.Admin.SetSetting(t.Context(), "balancer", "off"))
				c.StopNodes(3)
				for index := range 6 {
					containerID := c.AddNode()
					if lifetime > 5*time.Second { // Such a container counts for leases.
						c.MovePartition(c.FetchStatus().Partitions[index].ID, 3, containerID)
					}
					time.Sleep(lifetime)
					c.StopNodes(containerID)
				}
				c.requireServingAfterLeases()
			})
		})
	}
}

func TestAddedNodesWithoutDataThatStopTogetherEndNoLease(t *testing.T) {
	for _, lifetime := range []time.Duration{3 * time.Second, 10 * time.Minute} {
		t.Run(lifetime.String(), func(t *testing.T) {
			recoverytest.Run(t, 3, func(c *recoveryCluster) {
				addedIDs := []uint64{c.AddNode(), c.AddNode(), c.AddNode(), c.AddNode()}
				time.Sleep(lifetime)
				c.StopNodes(addedIDs...)
				c.requireServingAfterLeases()
			})
		})
	}
}

func TestAddedNodesThatHoldTheDataOutlastTheInitialOnes(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		for _, initialID := range c.VoterIDs {
			c.MovePartition(c.PartitionID, initialID, c.AddNode())
		}
		time.Sleep(15 * time.Second)
		c.WriteRecords() // The client, whose endpoints stop, learns of the added nodes.
		c.StopNodes(c.VoterIDs...)
		c.requireServingAfterLeases()
	})
}

// Three of six nodes can renew a lease, and cannot confirm a change of its membership by their number alone.
func TestLeaseMembershipShrinksBesideAHalfThatHoldsNothing(t *testing.T) {
	recoverytest.Run(t, 6, func(c *recoveryCluster) {
		systemIDs := c.FetchStatus().SystemPartition.Replicas
		keptIDs, lostIDs := systemIDs[:3], []uint64{systemIDs[3], systemIDs[4], 21}
		for _, nodeID := range systemIDs {
			lostIDs[2] -= nodeID
		}
		c.moveReplicasTo(keptIDs)
		c.StopNodes(lostIDs...)
		for _, nodeID := range lostIDs {
			c.DeclareLoss(nodeID)
		}
		time.Sleep(time.Minute)
		c.StopNodes(keptIDs[0])
		c.requireServingAfterLeases()
		c.WaitForReadiness(c.Nodes[keptIDs[1]-1], http.StatusOK)
	})
}

// moveReplicasTo makes nodeIDs the voters of the data partition.
func (c *recoveryCluster) moveReplicasTo(nodeIDs []uint64) {
	targetIDs := slices.DeleteFunc(slices.Clone(nodeIDs), func(nodeID uint64) bool { return slices.Contains(c.VoterIDs, nodeID) })
	for _, voterID := range c.VoterIDs {
		if !slices.Contains(nodeIDs, voterID) {
			c.MovePartition(c.PartitionID, voterID, targetIDs[0])
			targetIDs = targetIDs[1:]
		}
	}
	c.VoterIDs = nodeIDs
}

func TestAddedNodeWithoutDataCountsForTheGuard(t *testing.T) {
	zones := []string{"a", "a", "c"}
	synctest.Test(t, func(t *testing.T) {
		c := &powerCutCluster{recoveryCluster: recoverytest.StartOfSize[recoveryCluster](t, 3, 1, func(config *server.Config) {
			config.Zone, zones = zones[0], zones[1:]
		})}
		require.NoError(t, c.Admin.SetSetting(t.Context(), "balancer", "off"))
		c.RestartNode(c.AddNode(), func(node *virtualcluster.Node) { node.Config.Zone = "b" })
		time.Sleep(10 * time.Second)
		c.rebootNodes([]uint64{1, 2, 3, 4}, []uint64{1, 2, 4})
		_, err := c.Admin.RecoverCluster(t.Context(), admin.RecoverOptions{})
		require.NoError(t, err, "the present nodes are in two zones")
	})
}

func TestLossOfTheOnlySurvivorDirectlyAfterTheRepairEndsNoLease(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		c.StopNodes(2, 3)
		c.RecoverCluster()
		c.AddNode()
		c.AddNode()
		c.RequireFullReplication()
		c.WriteRecords() // The client, whose endpoint stops, learns of the added nodes.
		c.StopNodes(1)
		c.requireServingAfterLeases()
	})
}

// The only member of zone b can renew a lease by itself, until the node of zone c is a member.
func TestRecoveryDirectlyAfterARepairToAThirdZoneKeepsTheClusterID(t *testing.T) {
	zones := []string{"a", "a", "b"}
	synctest.Test(t, func(t *testing.T) {
		c := &powerCutCluster{recoveryCluster: recoverytest.StartOfSize[recoveryCluster](t, 3, 1, func(config *server.Config) {
			config.Zone, zones = zones[0], zones[1:]
		})}
		time.Sleep(10 * time.Second)
		c.Nodes[0].Config.Zone = "c" // An added node copies this configuration.
		addedID := c.AddNode()
		c.Nodes[0].Config.Zone = "a"
		c.WaitUntil("a replica has moved to zone c", func() bool {
			status := c.FetchStatus()
			return slices.Contains(status.Partitions[0].Replicas, addedID) && status.MovingPartitionCount == 0
		})
		c.rebootNodes([]uint64{1, 2, 3, 4}, []uint64{1, 2, 4})
		_, err := c.Admin.RecoverCluster(t.Context(), admin.RecoverOptions{})
		require.NoError(t, err, "the present nodes are in two zones")
	})
}

// A repair of little data is faster than a change of the membership, which needs two of the three former nodes.
func TestFailureDirectlyAfterARepairEndsNoLease(t *testing.T) {
	for name, replaceNode := range map[string]func(c *recoveryCluster, nodeID uint64){
		"empty disk": func(c *recoveryCluster, nodeID uint64) {
			c.RestartOnDisks([]uint64{nodeID}, virtualcluster.NewDisk())
		},
		"declared lost": func(c *recoveryCluster, nodeID uint64) {
			c.StopNodes(nodeID)
			c.DeclareLoss(nodeID)
			c.AddNode()
		},
		"decommissioned": func(c *recoveryCluster, nodeID uint64) {
			c.AddNode()
			require.NoError(c, c.Admin.Decommission(c.Context(), nodeID, func(int) {}))
			c.StopNodes(nodeID)
		},
	} {
		t.Run(name, func(t *testing.T) {
			recoverytest.Run(t, 3, func(c *recoveryCluster) {
				time.Sleep(10 * time.Second)
				controllerID := c.FetchStatus().SystemPartition.Leader
				replacedID := controllerID%3 + 1
				replaceNode(c, replacedID)
				c.WaitUntil("every replica has left the replaced node", func() bool {
					status := c.FetchStatus()
					return status.MovingPartitionCount == 0 && !slices.Contains(slices.Concat(status.Partitions[0].Replicas, status.SystemPartition.Replicas), replacedID)
				})
				c.StopNodes(controllerID)
				c.requireServingAfterLeases()
			})
		})
	}
}

// The partitions serve until the leases end, which nothing but a recovery prevents.
func TestRecoveryIsNotRefusedWhileEveryPartitionServesOnItsLastLease(t *testing.T) {
	recoverytest.Run(t, 7, func(c *recoveryCluster) {
		keptIDs := c.FetchStatus().SystemPartition.Replicas[:3]
		c.moveReplicasTo(keptIDs)
		c.StopNodes(slices.DeleteFunc([]uint64{1, 2, 3, 4, 5, 6, 7}, func(nodeID uint64) bool { return slices.Contains(keptIDs, nodeID) })...)
		status := c.GetStatusAfter(4 * time.Second)
		require.True(c, status.UnavailablePartitionCount == 0 && status.SystemPartition.IsAvailable)
		_, err := c.Admin.RecoverCluster(c.Context(), admin.RecoverOptions{})
		require.ErrorContains(c, err, "--new-cluster-id")
		result, err := c.Admin.RecoverCluster(c.Context(), admin.RecoverOptions{CreatesCluster: true})
		require.NoError(c, err)
		c.ConnectClients(result.ClusterID)
		c.requireServingAfterLeases()
	})
}
