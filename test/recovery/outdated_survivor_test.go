package recovery

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestRecoveryContinuesFromASystemSurvivorThatMissedJoins(t *testing.T) {
	for name, isSurvivorEndpoint := range map[string]bool{"through an added node": false, "through the survivor first": true} {
		t.Run(name, func(t *testing.T) {
			recoverytest.Run(t, 3, func(c *recoveryCluster) {
				const survivorID = 3
				c.StopNodes(survivorID)
				addedIDs := []uint64{c.AddNode(), c.AddNode(), c.AddNode()}
				systemIDs := c.GetStatusAfter(time.Minute).SystemPartition.Replicas
				require.Len(c, systemIDs, 5)
				require.Contains(c, systemIDs, uint64(survivorID))
				endpointID := addedIDs[slices.IndexFunc(addedIDs, func(nodeID uint64) bool { return !slices.Contains(systemIDs, nodeID) })]
				lostIDs := slices.DeleteFunc(systemIDs, func(nodeID uint64) bool { return nodeID == survivorID })
				c.StopNodes(lostIDs...)
				c.StartNodes(survivorID)
				time.Sleep(time.Minute)

				endpoints := []string{c.Nodes[endpointID-1].Config.Listen}
				if isSurvivorEndpoint {
					endpoints = slices.Insert(endpoints, 0, c.Nodes[survivorID-1].Config.Listen)
				}
				c.ConnectOperator("later-operator", endpoints...)
				require.ElementsMatch(c, lostIDs, c.RecoverCluster().AbsentNodeIDs)
				require.Equal(c, virtualcluster.RecordCount, c.CountScannedRecords())
			})
		})
	}
}
