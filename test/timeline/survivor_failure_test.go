package timeline

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/test/recoverytest"
)

// survivorFailureRunCount repeats a case in which the survivor's next gossip can precede its failure.
const survivorFailureRunCount = 4

func TestReplacedMinorityServesNothingIfTheSurvivorFailsRightAfterTheRecovery(t *testing.T) {
	for range survivorFailureRunCount {
		recoverytest.Run(t, 5, func(c *recoveryCluster) {
			pair := c.cutOffPair()
			c.RecoverCluster()
			c.GetHost(c.VoterIDs[2]).Kill()
			c.Network.Heal()
			require.NoError(c, c.findServedRequest(pair))
		})
	}
}

func TestReplacedSystemVotersLoseNoSettingIfTheSurvivorFailsRightAfterTheRecovery(t *testing.T) {
	for range survivorFailureRunCount {
		recoverytest.Run(t, 7, func(c *recoveryCluster) {
			systemIDs := c.GetStatusAfter(time.Minute).SystemPartition.Replicas
			require.Len(c, systemIDs, 5)
			lostIDs := systemIDs[2:]
			var lostEndpoints []string
			c.CutOffNodes(lostIDs...)
			for _, nodeID := range lostIDs {
				c.BlockLinks("operator", fmt.Sprint("n", nodeID-1))
				lostEndpoints = append(lostEndpoints, c.Nodes[nodeID-1].Config.Listen)
			}
			c.RecoverCluster()
			survivorID := c.FetchStatus().SystemPartition.Leader
			c.GetHost(survivorID).SetPaused(true)
			c.Network.Heal()
			operator := admin.New(admin.Config{Endpoints: lostEndpoints, Network: c.Network.StartHost("second-operator"), Timeout: 20 * time.Second})
			defer operator.Close()
			err := operator.SetSetting(c.Context(), "balancer", "on")
			c.GetHost(survivorID).SetPaused(false)
			if err != nil {
				return
			}
			// Repair may have given the recovered partition a quorum without the survivor.
			time.Sleep(20 * time.Second)
			settings, err := c.Admin.GetSettings(c.Context())
			require.NoError(c, err)
			require.Equal(c, "on", settings.Values["balancer"])
		})
	}
}

func TestRecoveryWaitsForALeaseThatWasRenewedJustBeforeIt(t *testing.T) {
	recoverytest.Run(t, 7, func(c *recoveryCluster) {
		systemIDs := c.GetStatusAfter(time.Minute).SystemPartition.Replicas
		for index, voterID := range c.VoterIDs {
			if !slices.Contains(systemIDs, voterID) {
				c.VoterIDs[index] = systemIDs[slices.IndexFunc(systemIDs, func(nodeID uint64) bool { return !slices.Contains(c.VoterIDs, nodeID) })]
				c.MovePartition(c.PartitionID, voterID, c.VoterIDs[index])
			}
		}
		c.SpareIDs = slices.DeleteFunc([]uint64{1, 2, 3, 4, 5, 6, 7}, func(nodeID uint64) bool { return slices.Contains(c.VoterIDs, nodeID) })
		pairIDs, survivorID := c.VoterIDs[:2], c.VoterIDs[2]
		stoppedIDs := slices.DeleteFunc(slices.Clone(systemIDs), func(nodeID uint64) bool { return slices.Contains(c.VoterIDs, nodeID) })
		c.Admin.Close()
		c.Admin = admin.New(admin.Config{Endpoints: []string{c.Nodes[survivorID-1].Config.Listen}, Network: c.Network.StartHost("operator")})
		c.CutOffNodes(pairIDs...)
		time.Sleep(15 * time.Second) // The directory then lists the pair as down, so the commands end within a lease.
		c.StopNodes(stoppedIDs[0])
		pair := c.cutOffPair()
		time.Sleep(30 * time.Second)

		// For a while, the pair reaches the two nodes outside the system partition, but not the survivor.
		c.Network.Heal()
		for _, nodeID := range pairIDs {
			c.BlockLinks(fmt.Sprint("n", nodeID-1), fmt.Sprint("n", survivorID-1), "operator")
		}
		time.Sleep(10 * time.Second)
		c.CutOffNodes(pairIDs...)
		for nodeID := range 7 {
			if !slices.Contains(pairIDs, uint64(nodeID+1)) {
				c.BlockLinks("pair-client", fmt.Sprint("n", nodeID))
			}
		}

		_, err := c.Admin.RecoverCluster(c.Context(), admin.RecoverOptions{})
		require.NoError(c, err)
		require.NoError(c, c.findServedRequest(pair))
	})
}
