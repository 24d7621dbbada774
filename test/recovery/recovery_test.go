package recovery

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/test/virtualcluster"
)

// recoveryCluster has one data partition, and no balancer.
type recoveryCluster struct {
	*testCluster
	partitionID uint64
	// voterIDs holds the nodes of that partition, and spareIDs the others.
	voterIDs, spareIDs []uint64
}

func runRecoveryCluster(t *testing.T, nodeCount int, test func(c *recoveryCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &recoveryCluster{testCluster: startClusterOfSize(t, nodeCount, 1)}
		defer c.Network.Heal()
		require.NoError(t, c.Admin.SetSetting(t.Context(), "balancer", "off"))
		c.WaitUntil("the feature level rises", func() bool { return c.fetchStatus().FeatureLevel == uint32(feature.Newest) })
		time.Sleep(5 * time.Second) // Every replica then has every write.
		status := c.fetchStatus()
		c.partitionID, c.voterIDs = status.Partitions[0].ID, status.Partitions[0].Replicas
		for _, node := range status.Nodes {
			if !slices.Contains(c.voterIDs, node.ID) {
				c.spareIDs = append(c.spareIDs, node.ID)
			}
		}
		test(c)
	})
}

// runMinorityLossCluster has the partition on nodes 1 to 3 of five, so that a recovery without two of those keeps the cluster ID.
func runMinorityLossCluster(t *testing.T, test func(c *recoveryCluster)) {
	runRecoveryCluster(t, 5, func(c *recoveryCluster) {
		for index, spareID := range c.spareIDs {
			if spareID <= 3 {
				c.movePartition(c.partitionID, c.voterIDs[2-index], spareID)
			}
		}
		time.Sleep(5 * time.Second) // Every directory then has the moves.
		c.voterIDs, c.spareIDs = []uint64{1, 2, 3}, []uint64{4, 5}
		require.Equal(c, c.voterIDs, c.fetchStatus().Partitions[0].Replicas)
		test(c)
	})
}

func (c *recoveryCluster) fetchStatus() *admin.Status {
	status, err := c.Admin.GetStatus(c.Context())
	require.NoError(c, err)
	return status
}

// cutOffNodes blocks the links between nodeIDs and the other nodes.
func (c *recoveryCluster) cutOffNodes(nodeIDs ...uint64) {
	for _, nodeID := range nodeIDs {
		for index := range uint64(len(c.Nodes)) {
			if !slices.Contains(nodeIDs, index+1) {
				c.BlockLinks(fmt.Sprint("n", nodeID-1), fmt.Sprint("n", index))
			}
		}
	}
}

// stopNodes stops nodeIDs without a last message to the other nodes.
func (c *recoveryCluster) stopNodes(nodeIDs ...uint64) {
	c.cutOffNodes(nodeIDs...)
	for _, nodeID := range nodeIDs {
		require.NoError(c, c.Nodes[nodeID-1].Stop())
		c.Network.ResetConnections(fmt.Sprint("n", nodeID-1))
	}
	c.Network.Heal()
}

// recoverCluster follows docs/recovery.md. After a new cluster ID, it replaces c.admin and c.store.
func (c *recoveryCluster) recoverCluster() *admin.RecoveryResult {
	c.Helper()
	time.Sleep(10 * time.Second) // A partition with a quorum then has a leader.
	preview, err := c.Admin.PreviewRecovery(c.Context())
	require.NoError(c, err)
	result, err := c.Admin.RecoverCluster(c.Context(), admin.RecoverOptions{CreatesCluster: preview.NeedsNewClusterID})
	require.NoError(c, err)
	if preview.NeedsNewClusterID {
		c.connectClients(result.ClusterID)
		c.renameCluster(result.ClusterID)
	}
	c.partitionID = c.fetchStatus().Partitions[0].ID
	return result
}

// renameCluster gives every later start of a node the cluster's new name, and restarts the nodes that wait to join.
func (c *recoveryCluster) renameCluster(name string) {
	for _, node := range c.Nodes {
		node.Config.ClusterName = name
		if _, body := c.Send(node, http.MethodGet, "/readyz"); strings.Contains(body, "has not joined") {
			require.NoError(c, node.Stop())
			node.Start()
		}
	}
}

// connectClients replaces c.admin and c.store by clients of clusterID that know no route.
func (c *recoveryCluster) connectClients(clusterID string) {
	var endpoints []string
	for _, node := range c.Nodes {
		endpoints = append(endpoints, node.Config.Listen)
	}
	host := c.Network.StartHost(fmt.Sprint("operator-", time.Now().UnixNano()))
	store, err := kvclient.New(kvclient.Config{Endpoints: endpoints, ClusterID: clusterID, Network: host})
	require.NoError(c, err)
	operator := admin.New(admin.Config{Endpoints: endpoints, ClusterID: clusterID, Network: host})
	c.Cleanup(func() {
		_ = store.Close()
		operator.Close()
	})
	c.Admin, c.Store = operator, store
}

func listQuorums(result *admin.RecoveryResult) (quorums []string) {
	for _, interval := range result.Intervals {
		quorums = append(quorums, interval.Quorum)
	}
	return quorums
}

func (c *recoveryCluster) countScannedRecords() (count int) {
	for _, err := range c.Store.Scan(c.Context(), kvclient.ScanOptions{}) {
		require.NoError(c, err)
		count++
	}
	return count
}

func TestRecoveryFindsTheRightSideOnANodeThatTheLeftSideHasLeft(t *testing.T) {
	runRecoveryCluster(t, 4, func(c *recoveryCluster) {
		survivorID, lostIDs := c.voterIDs[0], c.voterIDs[1:]
		c.stopNodes(survivorID)
		_, err := c.Admin.SplitPartition(c.Context(), c.partitionID)
		require.NoError(c, err)
		_, err = c.Admin.MovePartition(c.Context(), c.partitionID, survivorID, c.spareIDs[0])
		require.NoError(c, err)
		time.Sleep(5 * time.Second)
		c.stopNodes(lostIDs...)
		c.Nodes[survivorID-1].Start()
		c.recoverCluster()
		require.Equal(c, virtualcluster.RecordCount, c.countScannedRecords())
	})
}

func TestRecoveryContinuesFromALearnerWithTheNewestLog(t *testing.T) {
	for name, lostCount := range map[string]int{"beside an outdated voter": 2, "without a voter": 3} {
		t.Run(name, func(t *testing.T) {
			runRecoveryCluster(t, 4, func(c *recoveryCluster) {
				outdatedID, learnerID := c.voterIDs[2], c.spareIDs[0]
				learner, cutOffVoters := c.Nodes[learnerID-1], sync.OnceFunc(func() { c.cutOffNodes(c.voterIDs[:2]...) })
				require.NoError(c, learner.Stop())
				learner.Config.Hooks = &testhook.Hooks{OnPoint: func(point testhook.Point) {
					if point == testhook.AfterReplace {
						cutOffVoters()
					}
				}}
				learner.Start()
				time.Sleep(10 * time.Second)
				c.stopNodes(outdatedID)
				_, err := c.Store.Put(c.Context(), []byte("later"), []byte("value"))
				require.NoError(c, err)
				_, err = c.Admin.MovePartition(c.newTimeoutContext(3*time.Second), c.partitionID, outdatedID, learnerID)
				require.Error(c, err)
				c.stopNodes(c.voterIDs[:2]...)
				if lostCount == 2 {
					c.Nodes[outdatedID-1].Start()
				}
				c.recoverCluster()
				require.Equal(c, virtualcluster.RecordCount+1, c.countScannedRecords())
			})
		})
	}
}

func (c *recoveryCluster) newTimeoutContext(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(c.Context(), timeout)
	c.Cleanup(cancel)
	return ctx
}

func TestRecoveryLearnsOfAMoveFromTheTombstoneThatItLeft(t *testing.T) {
	runRecoveryCluster(t, 4, func(c *recoveryCluster) {
		systemIDs := c.fetchStatus().SystemPartition.Replicas
		removedID, targetID := 1+2+3+4-systemIDs[0]-systemIDs[1]-systemIDs[2], c.spareIDs[0]
		if targetID == removedID {
			targetID = c.voterIDs[0]
			_, err := c.Admin.MovePartition(c.Context(), c.partitionID, targetID, removedID)
			require.NoError(c, err)
		}
		otherIDs := slices.DeleteFunc(systemIDs, func(nodeID uint64) bool { return nodeID == targetID })
		survivorID, lostID, removed := otherIDs[0], otherIDs[1], c.Nodes[removedID-1]
		time.Sleep(5 * time.Second)
		c.stopNodes(survivorID)
		_, err := c.Admin.MovePartition(c.Context(), c.partitionID, removedID, targetID)
		require.NoError(c, err)
		time.Sleep(5 * time.Second)
		c.stopNodes(removedID, lostID, targetID)
		require.NoError(c, removed.Disk.RemoveAll("/data/v1/member/directory")) // As after a crash before its save.
		c.Admin.Close()                                                         // It knows the move.
		c.Admin = admin.New(admin.Config{Endpoints: removed.Config.Join, Network: c.Network.StartHost("later-operator")})
		c.Nodes[survivorID-1].Start()
		removed.Start()
		time.Sleep(5 * time.Second)
		c.recoverCluster()
		require.Equal(c, virtualcluster.RecordCount, c.countScannedRecords())
	})
}

// The partition that names the node as a voter is replaced by one with another ID, which does not.
func TestNodeThatLackedItsReplicaIsReadyAfterARecovery(t *testing.T) {
	runRecoveryCluster(t, 7, func(c *recoveryCluster) {
		addedID := c.spareIDs[3]
		oldDisk, _ := c.captureImage(addedID)
		c.movePartition(c.partitionID, c.voterIDs[0], addedID)
		time.Sleep(5 * time.Second)
		c.stopNodes(addedID, c.voterIDs[1])
		c.Nodes[addedID-1].Config.FS, c.Nodes[addedID-1].Config.Markers = oldDisk, nil
		c.restartOnDisks(c.voterIDs[2:], c.Nodes[c.voterIDs[2]-1].Disk)
		c.startNodes(addedID)
		require.Equal(c, []string{"lost"}, listQuorums(c.recoverCluster()))
		c.waitForRepair()
		c.WaitForReadiness(c.Nodes[addedID-1], http.StatusOK)
	})
}
