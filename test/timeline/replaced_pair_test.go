package timeline

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/test/knownissue"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

// cutOffPair isolates two voters of the partition from the other nodes and the operator.
func (c *recoveryCluster) cutOffPair() (pair []*virtualcluster.Node) {
	c.CutOffNodes(c.VoterIDs[:2]...)
	for _, nodeID := range c.VoterIDs[:2] {
		c.BlockLinks("operator", fmt.Sprint("n", nodeID-1))
		pair = append(pair, c.Nodes[nodeID-1])
	}
	for _, nodeID := range slices.Concat(c.VoterIDs[2:], c.SpareIDs) {
		c.BlockLinks("pair-client", fmt.Sprint("n", nodeID-1))
	}
	return pair
}

// findServedRequest returns an error that names a request that pair serves, or nil.
func (c *recoveryCluster) findServedRequest(pair []*virtualcluster.Node) error {
	store, err := kvclient.New(kvclient.Config{Endpoints: []string{pair[0].Config.Listen, pair[1].Config.Listen}, Network: c.Network.StartHost("pair-client")})
	require.NoError(c, err)
	defer store.Close()
	ctx, cancel := context.WithTimeout(c.Context(), 20*time.Second)
	defer cancel()
	if _, err := store.Put(ctx, []byte("key0"), []byte("lost")); err == nil {
		return fmt.Errorf("the replaced replicas of partition %d acknowledged a put", c.PartitionID)
	}
	return nil
}

// recoverAsSameCluster runs `cluster recover` once the partition has stopped.
func (c *recoveryCluster) recoverAsSameCluster() {
	time.Sleep(3 * time.Second)
	_, err := c.Admin.RecoverCluster(c.Context(), admin.RecoverOptions{})
	require.NoError(c, err)
}

// requireNewClusterID requires that the present nodes continue only as another cluster, which pair never joins.
func (c *recoveryCluster) requireNewClusterID(pair []*virtualcluster.Node, presentID uint64) {
	formerID := c.GetStatusAfter(3 * time.Second).ClusterID
	operator := c.newOperator("present-operator", presentID)
	for _, node := range pair {
		c.BlockLinks("present-operator", strings.Split(node.Config.Listen, ":")[0])
	}
	_, err := operator.RecoverCluster(c.Context(), admin.RecoverOptions{})
	require.True(c, pb.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT), "error: %v", err)
	require.Empty(c, c.FetchStatus().Recoveries)
	result, err := operator.RecoverCluster(c.Context(), admin.RecoverOptions{CreatesCluster: true})
	require.NoError(c, err)
	require.NotEqual(c, formerID, result.ClusterID)

	c.Network.Heal()
	time.Sleep(time.Minute)
	for index, node := range c.Nodes {
		status, err := c.newOperator(fmt.Sprint("inspector", index), uint64(index+1)).GetStatus(c.Context())
		require.NoError(c, err)
		require.Equal(c, slices.Contains(pair, node), status.ClusterID == formerID)
		require.Empty(c, node.ListQuarantined(c.T))
	}
	status, body := c.Send(c.Nodes[presentID-1], http.MethodGet, "/v1/kv/key0")
	require.Equal(c, []any{http.StatusOK, "value"}, []any{status, body})
}

func TestReplacedMinorityServesNothingAfterARecovery(t *testing.T) {
	recoverytest.Run(t, 5, func(c *recoveryCluster) {
		pair := c.cutOffPair()
		c.recoverAsSameCluster()
		require.NoError(c, c.findServedRequest(pair))
	})
}

// Nodes 1 to 3 have the system partition's quorum, so their controller marks the others down.
func TestNodesThatHoldAllDataAreNotReplacedByAMajorityOfEmptyNodes(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		for range 4 {
			c.AddNode()
		}
		require.Len(c, c.GetStatusAfter(time.Minute).SystemPartition.Replicas, 5)
		for _, host := range []string{"n0", "n1", "n2"} {
			c.BlockLinks(host, "n3", "n4", "n5", "n6")
		}
		time.Sleep(2 * time.Minute)
		c.BlockLinks("other-operator", "n0", "n1", "n2")
		_, err := c.newOperator("other-operator", 4).RecoverCluster(c.Context(), admin.RecoverOptions{AbandonsIntervals: true})
		require.ErrorContains(c, err, "could still renew their leases")
		c.WriteRecords()
	})
}

func TestReplacedMinorityCountsTheEmptyNodesOfTheOtherSide(t *testing.T) {
	recoverytest.Run(t, 7, func(c *recoveryCluster) {
		minorityIDs := c.FetchStatus().SystemPartition.Replicas[:3]
		c.moveReplicasTo(minorityIDs)
		c.CutOffNodes(minorityIDs...)
		time.Sleep(2 * time.Minute)
		require.NoError(c, c.findServedRequest([]*virtualcluster.Node{c.Nodes[minorityIDs[0]-1], c.Nodes[minorityIDs[1]-1]}))
	})
}

func TestEmptyNodesThatStopOneAfterAnotherEndNoLease(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		for range 6 {
			c.AddNode()
		}
		time.Sleep(time.Minute)
		for nodeID := uint64(9); nodeID > 3; nodeID-- {
			c.StopNodes(nodeID)
			time.Sleep(40 * time.Second)
			require.NoError(c, c.PutRecordsWithin(time.Second))
		}
	})
}

func TestRecoveryWaitsForTheLeasesOfALostQuorum(t *testing.T) {
	recoverytest.Run(t, 5, func(c *recoveryCluster) {
		c.StopNodes(c.VoterIDs[:2]...)
		stopTime := time.Now()
		c.recoverAsSameCluster()
		require.Greater(c, time.Since(stopTime), 20*time.Second)
	})
}

func TestRecoveryKeepsANodeThatAnswers(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		c.StopNodes(1, 2)
		c.StartNodes(1)
		result, err := c.Admin.RecoverCluster(c.Context(), admin.RecoverOptions{})
		require.NoError(c, err)
		require.Equal(c, []uint64{2}, result.AbsentNodeIDs)
	})
}

func TestMinorityIsNotReadyUntilItReachesHalfOfTheCluster(t *testing.T) {
	recoverytest.Run(t, 10, func(c *recoveryCluster) {
		systemIDs := c.FetchStatus().SystemPartition.Replicas
		var otherIDs []uint64
		for nodeID := uint64(1); nodeID <= 10; nodeID++ {
			if !slices.Contains(systemIDs, nodeID) {
				otherIDs = append(otherIDs, nodeID)
			}
		}
		isLeaseExpired := func() bool {
			_, body := c.Send(c.Nodes[otherIDs[0]-1], http.MethodGet, "/readyz")
			return strings.Contains(body, "not reached half of the cluster")
		}
		c.StopNodes(systemIDs...)
		time.Sleep(time.Minute)
		require.False(c, isLeaseExpired(), "with half of the nodes and no controller")
		c.StopNodes(otherIDs[1])
		c.WaitUntil("the lease expires", isLeaseExpired)
		c.Nodes[otherIDs[1]-1].Start()
		time.Sleep(5 * time.Second)
		require.False(c, isLeaseExpired())
	})
}

func TestMajorityIsReplacedOnlyByAnotherCluster(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) { c.requireNewClusterID(c.cutOffPair(), c.VoterIDs[2]) })
}

func TestReplacedMinorityServesNothingAfterItsRestart(t *testing.T) {
	for _, variant := range []string{"running during the recovery", "stopped during the recovery", "beside closed ports"} {
		t.Run(variant, func(t *testing.T) {
			recoverytest.Run(t, 5, func(c *recoveryCluster) {
				restart := func(node *virtualcluster.Node) {
					require.NoError(c, node.Stop())
					node.Config.Markers = cmp.Or[lineage.MarkerStore](node.Config.Markers, &lineage.MemoryMarkers{})
					node.Start()
				}
				for _, nodeID := range c.VoterIDs[:2] {
					restart(c.Nodes[nodeID-1])
					time.Sleep(10 * time.Second)
				}
				if variant == "stopped during the recovery" {
					c.StopNodes(c.VoterIDs[:2]...)
				}
				pair := c.cutOffPair()
				c.recoverAsSameCluster()
				if variant == "beside closed ports" {
					c.StopNodes(slices.Concat(c.VoterIDs[2:], c.SpareIDs)...)
				}
				for _, node := range pair {
					restart(node)
				}
				require.NoError(c, c.findServedRequest(pair))
			})
		})
	}
}

func TestReplacedMinorityThatStoppedWithALeaseServesNothingBesideClosedPorts(t *testing.T) {
	require.NoError(t, startReplacedPairAfterClusterStop(t, stopClean))
}

func TestReplacedMinorityThatCrashedServesNothingBesideClosedPorts(t *testing.T) {
	require.NoError(t, startReplacedPairAfterClusterStop(t, stopCrash))
}

// stopKind is how the last process of a node ended.
type stopKind int

const (
	stopClean stopKind = iota
	stopCrash
)

// startReplacedPairAfterClusterStop returns the result of findServedRequest.
func startReplacedPairAfterClusterStop(t *testing.T, stop stopKind) (violation error) {
	recoverytest.Run(t, 5, func(c *recoveryCluster) {
		var pair []*virtualcluster.Node
		for _, nodeID := range c.VoterIDs[:2] {
			c.RestartNode(nodeID, func(node *virtualcluster.Node) {
				node.Config.Markers, pair = &lineage.MemoryMarkers{}, append(pair, node)
			})
			time.Sleep(10 * time.Second)
		}
		synctest.Wait() // No file changes during the copies.
		crashedDisks := []*virtualcluster.Disk{c.CopyDisk(pair[0]), c.CopyDisk(pair[1])}
		crashedMarkers := []lineage.MarkerStore{pair[0].Config.Markers.(*lineage.MemoryMarkers).Clone(), pair[1].Config.Markers.(*lineage.MemoryMarkers).Clone()}
		c.StopNodes(c.VoterIDs[:2]...)
		for index, node := range pair {
			if stop == stopCrash {
				node.Config.FS, node.Config.Markers = crashedDisks[index], crashedMarkers[index]
			}
		}
		c.recoverAsSameCluster()
		c.StopNodes(slices.Concat(c.VoterIDs[2:], c.SpareIDs)...)
		c.StartNodes(c.VoterIDs[:2]...)
		violation = c.findServedRequest(pair)
	})
	return violation
}

func TestSoleVoterInAMinorityServesNoRead(t *testing.T) {
	recoverytest.Run(t, 5, func(c *recoveryCluster) {
		survivorID := c.VoterIDs[2]
		for _, nodeID := range c.SpareIDs {
			c.Nodes[nodeID-1].Disk.IsFull.Store(true) // Repair then has no target.
		}
		c.StopNodes(c.VoterIDs[:2]...)
		c.recoverAsSameCluster()
		getRecordStatus := func() int {
			status, _ := c.Send(c.Nodes[survivorID-1], http.MethodGet, "/v1/kv/key0")
			return status
		}
		require.Equal(c, http.StatusOK, getRecordStatus())
		require.Equal(c, []uint64{survivorID}, c.FetchStatus().Partitions[0].Replicas)
		c.CutOffNodes(survivorID)
		time.Sleep(20 * time.Second)
		require.Equal(c, http.StatusServiceUnavailable, getRecordStatus())
		c.ReconnectNode(survivorID)
		require.Equal(c, http.StatusOK, getRecordStatus())
	})
}

func TestPartitionWithAQuorumServesInAMinorityOfTheCluster(t *testing.T) {
	recoverytest.Run(t, 5, func(c *recoveryCluster) {
		stoppedIDs := slices.Concat(c.VoterIDs[2:], c.SpareIDs)
		c.StopNodes(stoppedIDs...)
		c.WriteRecords()
		time.Sleep(20 * time.Second)
		knownissue.ExpectFailure(c, c.PutRecordsWithin(20*time.Second))
		c.StartNodes(c.SpareIDs[0])
		require.NoError(c, c.PutRecordsWithin(20*time.Second))
	})
}

func TestErrorNamesTheMissingMajorityOfTheCluster(t *testing.T) {
	recoverytest.Run(t, 7, func(c *recoveryCluster) {
		c.StopNodes(c.SpareIDs...)
		time.Sleep(30 * time.Second)
		require.ErrorContains(c, c.PutRecordsWithin(20*time.Second), "fewer than half of the cluster")
		c.StopNodes(c.VoterIDs...)
		c.StartNodes(c.VoterIDs...)
		require.ErrorContains(c, c.PutRecordsWithin(20*time.Second), "fewer than half of the cluster")
	})
}

func TestRecoveryRenewsTheLeasesOfTwoSurvivorsOfSevenNodes(t *testing.T) {
	recoverytest.Run(t, 7, func(c *recoveryCluster) {
		systemIDs := c.FetchStatus().SystemPartition.Replicas
		lostIDs := slices.DeleteFunc(slices.Concat(c.VoterIDs[1:], c.SpareIDs), func(nodeID uint64) bool { return nodeID == systemIDs[2] })
		c.StopNodes(lostIDs...)
		time.Sleep(time.Minute)
		result, err := c.Admin.RecoverCluster(c.Context(), admin.RecoverOptions{CreatesCluster: true})
		require.NoError(c, err)
		time.Sleep(time.Minute)
		c.Store, err = kvclient.New(kvclient.Config{
			Endpoints: []string{c.Nodes[c.VoterIDs[0]-1].Config.Listen}, ClusterID: result.ClusterID, Network: c.Network.StartHost("later-client"),
		})
		require.NoError(c, err)
		defer c.Store.Close()
		require.Equal(c, virtualcluster.RecordCount, c.CountScannedRecords())
		c.WriteRecords()
	})
}

// Without the zone, this is TestReplacedMinorityServesNothingAfterARecovery.
func TestMinorityIsReplacedOnlyByAnotherClusterIfThePresentNodesAreOneZone(t *testing.T) {
	recoverytest.Run(t, 5, func(c *recoveryCluster) {
		for _, nodeID := range slices.Concat(c.VoterIDs[2:], c.SpareIDs) {
			c.RestartNode(nodeID, func(node *virtualcluster.Node) { node.Config.Zone = "other" })
			time.Sleep(10 * time.Second)
		}
		require.ElementsMatch(c, c.VoterIDs, c.GetStatusAfter(time.Minute).Partitions[0].Replicas)
		c.requireNewClusterID(c.cutOffPair(), c.VoterIDs[2])
	})
}
