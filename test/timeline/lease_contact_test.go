package timeline

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

// cutOffSystemQuorum isolates three of five system voters from the other nodes and the operator.
func (c *recoveryCluster) cutOffSystemQuorum() (survivorIDs, lostIDs []uint64) {
	systemIDs := c.GetStatusAfter(time.Minute).SystemPartition.Replicas
	require.Len(c, systemIDs, 5)
	survivorIDs, lostIDs = systemIDs[:2], systemIDs[2:]
	c.CutOffNodes(lostIDs...)
	c.blockHostLinks("operator", lostIDs)
	time.Sleep(3 * time.Second)
	return survivorIDs, lostIDs
}

func (c *recoveryCluster) blockHostLinks(host string, nodeIDs []uint64) {
	for _, nodeID := range nodeIDs {
		c.BlockLinks(host, fmt.Sprint("n", nodeID-1))
	}
}

// allowContact lets lostIDs reach the nodes outside the system partition for duration.
func (c *recoveryCluster) allowContact(survivorIDs, lostIDs []uint64, duration time.Duration) {
	c.Network.Heal()
	c.blockHostLinks("survivors-operator", lostIDs)
	for _, survivorID := range survivorIDs {
		c.blockHostLinks(fmt.Sprint("n", survivorID-1), lostIDs)
	}
	time.Sleep(duration)
	c.CutOffNodes(lostIDs...)
}

// findAcknowledgedSetting returns an error if replacedIDs acknowledge a setting from an operator who reaches only them.
func (c *recoveryCluster) findAcknowledgedSetting(replacedIDs []uint64) error {
	var endpoints []string
	for index, node := range c.Nodes {
		if slices.Contains(replacedIDs, uint64(index+1)) {
			endpoints = append(endpoints, node.Config.Listen)
		} else {
			c.BlockLinks("second-operator", fmt.Sprint("n", index))
		}
	}
	operator := admin.New(admin.Config{Endpoints: endpoints, Network: c.Network.StartHost("second-operator"), Timeout: 20 * time.Second})
	defer operator.Close()
	if operator.SetSetting(c.Context(), "balancer", "on") == nil {
		return fmt.Errorf("the replaced system voters on nodes %v acknowledged a setting", replacedIDs)
	}
	return nil
}

// startSystemRecovery returns a channel with the result of the command.
func (c *recoveryCluster) startSystemRecovery() <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := c.Admin.RecoverCluster(c.Context(), admin.RecoverOptions{AbandonsIntervals: true})
		result <- err
	}()
	return result
}

func TestContactWithSomePresentNodesDuringARecoveryRenewsNoLease(t *testing.T) {
	for _, duration := range []time.Duration{600 * time.Millisecond, 10 * time.Second} {
		for delay := 9 * time.Second; delay <= 42*time.Second; delay += 3 * time.Second {
			t.Run(fmt.Sprint(duration, " after ", delay), func(t *testing.T) {
				t.Parallel()
				recoverytest.Run(t, 7, func(c *recoveryCluster) {
					survivorIDs, lostIDs := c.cutOffSystemQuorum()
					// A coordinator that reached the replaced voters would keep them.
					c.Admin = c.newOperator("survivors-operator", survivorIDs...)
					c.blockHostLinks("survivors-operator", lostIDs)
					result := c.startSystemRecovery()
					time.Sleep(delay)
					c.allowContact(survivorIDs, lostIDs, duration)
					require.NoError(c, <-result)
					require.NoError(c, c.findAcknowledgedSetting(lostIDs))
				})
			})
		}
	}
}

func TestReplacedSystemVotersServeNothingIfTheSurvivorFailsDuringTheRecovery(t *testing.T) {
	recoverytest.Run(t, 7, func(c *recoveryCluster) {
		// The survivor enters the timeline, and is paused before it has sent a message there.
		for _, nodeID := range c.GetStatusAfter(time.Minute).SystemPartition.Replicas[:2] {
			c.RestartNode(nodeID, func(node *virtualcluster.Node) {
				node.Config.Hooks = &testhook.Hooks{OnPoint: func(point testhook.Point) {
					if point == testhook.RecoveryAfterApply {
						c.GetHost(nodeID).SetPaused(true)
					}
				}}
			})
			defer c.GetHost(nodeID).SetPaused(false)
			time.Sleep(10 * time.Second)
		}
		_, lostIDs := c.cutOffSystemQuorum()
		require.ErrorContains(c, <-c.startSystemRecovery(), "the recovery is complete")
		c.Network.Heal()
		require.NoError(c, c.findAcknowledgedSetting(lostIDs))
	})
}
