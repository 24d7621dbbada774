package recovery

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/virtualcluster"
)

func TestRecoveryContinuesFromASystemSurvivorThatMissedJoins(t *testing.T) {
	for name, isSurvivorEndpoint := range map[string]bool{"through an added node": false, "through the survivor first": true} {
		t.Run(name, func(t *testing.T) {
			runRecoveryCluster(t, 3, func(c *recoveryCluster) {
				const survivorID = 3
				c.stopNodes(survivorID)
				addedIDs := []uint64{c.addNode(), c.addNode(), c.addNode()}
				systemIDs := c.GetStatusAfter(time.Minute).SystemPartition.Replicas
				require.Len(c, systemIDs, 5)
				require.Contains(c, systemIDs, uint64(survivorID))
				endpointID := addedIDs[slices.IndexFunc(addedIDs, func(nodeID uint64) bool { return !slices.Contains(systemIDs, nodeID) })]
				lostIDs := slices.DeleteFunc(systemIDs, func(nodeID uint64) bool { return nodeID == survivorID })
				c.stopNodes(lostIDs...)
				c.startNodes(survivorID)
				time.Sleep(time.Minute)

				endpoints := []string{c.Nodes[endpointID-1].Config.Listen}
				if isSurvivorEndpoint {
					endpoints = slices.Insert(endpoints, 0, c.Nodes[survivorID-1].Config.Listen)
				}
				c.connectOperator("later-operator", endpoints...)
				require.ElementsMatch(c, lostIDs, c.recoverCluster().AbsentNodeIDs)
				require.Equal(c, virtualcluster.RecordCount, c.countScannedRecords())
			})
		})
	}
}
