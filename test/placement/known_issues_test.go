package placement

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/knownissue"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestInitSeparatesVotersAmongRacksOfUnequalSizes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		racks := "aaaabc"
		c := cluster{virtualcluster.StartOfSize(t, len(racks), 8, func(config *server.Config) { config.Rack, racks = racks[:1], racks[1:] })}
		c.set("balancer", "off")
		status := c.GetStatusAfter(5 * time.Second)
		status.SystemPartition.Replicas = nil // It has more voters than there are racks.
		var violation error
		if hasSharedRack(status) {
			violation = errors.New("a partition has two voters in one of three racks")
		}
		knownissue.ExpectFailure(t, violation)
	})
}

func TestNodeOfAnotherZoneIsRepairedAfterDeadAfterBesideAStoppedZone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const deadAfter = 15 * time.Second
		nodeZones := "abcdeabcde"
		c := cluster{virtualcluster.StartOfSize(t, len(nodeZones), 4, func(config *server.Config) { config.Zone, nodeZones = nodeZones[:1], nodeZones[1:] })}
		require.NoError(t, c.Admin.ChangeReplicaCount(t.Context(), 5))
		c.set("dead-after", deadAfter.String())
		time.Sleep(10 * time.Second)
		c.startMaintenance("a", time.Hour)
		c.waitUntilZoneCanStop("a")
		voterIDs := c.GetStatusAfter(0).Partitions[0].Replicas
		failedID := voterIDs[slices.IndexFunc(voterIDs, func(nodeID uint64) bool { return c.getConfig(nodeID).Zone != "a" })]
		stopTogether(append(c.listZoneNodes("a"), c.Nodes[failedID-1]))

		status := c.GetStatusAfter(3 * deadAfter)
		var violation error
		if slices.ContainsFunc(status.Partitions, func(partition admin.Partition) bool { return slices.Contains(partition.Replicas, failedID) }) {
			require.Contains(t, fmt.Sprint(status.Problems), "have failed together")
			violation = fmt.Errorf("node %d still has replicas after 3 times dead-after", failedID)
		}
		knownissue.ExpectFailure(t, violation)
	})
}
