package server_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/test/knownissue"
)

// cutOffSystemQuorum isolates three of five system voters from the other nodes and the operator, and declares them lost.
func (c *recoveryCluster) cutOffSystemQuorum() (survivorIDs, lostIDs []uint64) {
	systemIDs := c.getStatusAfter(time.Minute).SystemPartition.Replicas
	require.Len(c, systemIDs, 5)
	survivorIDs, lostIDs = systemIDs[:2], systemIDs[2:]
	c.cutOffNodes(lostIDs...)
	c.blockHostLinks("operator", lostIDs)
	c.forceLosses(lostIDs...)
	return survivorIDs, lostIDs
}

func (c *recoveryCluster) blockHostLinks(host string, nodeIDs []uint64) {
	for _, nodeID := range nodeIDs {
		c.blockLinks(host, fmt.Sprint("n", nodeID-1))
	}
}

// allowContact lets lostIDs reach the nodes outside the system partition for duration.
func (c *recoveryCluster) allowContact(survivorIDs, lostIDs []uint64, duration time.Duration) {
	c.network.Heal()
	c.blockHostLinks("operator", lostIDs)
	for _, survivorID := range survivorIDs {
		c.blockHostLinks(fmt.Sprint("n", survivorID-1), lostIDs)
	}
	time.Sleep(duration)
	c.cutOffNodes(lostIDs...)
}

// findAcknowledgedSetting returns an error if replacedIDs acknowledge a setting from an operator who reaches only them.
func (c *recoveryCluster) findAcknowledgedSetting(replacedIDs []uint64) error {
	var endpoints []string
	for index, node := range c.nodes {
		if slices.Contains(replacedIDs, uint64(index+1)) {
			endpoints = append(endpoints, node.config.Listen)
		} else {
			c.blockLinks("second-operator", fmt.Sprint("n", index))
		}
	}
	operator := admin.New(admin.Config{Endpoints: endpoints, Network: c.network.StartHost("second-operator"), Timeout: 20 * time.Second})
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
		_, err := c.admin.RecoverPartition(c.Context(), pb.SystemPartitionID)
		result <- err
	}()
	return result
}

func TestSystemRecoveryWaitsForALeaseThatWasRenewedDuringItsWait(t *testing.T) {
	runRecoveryCluster(t, 7, func(c *recoveryCluster) {
		survivorIDs, lostIDs := c.cutOffSystemQuorum()
		result := c.startSystemRecovery()
		time.Sleep(15 * time.Second)
		c.allowContact(survivorIDs, lostIDs, 10*time.Second)
		if err := <-result; err != nil {
			require.ErrorContains(c, err, "stop it first") // The command's own probe has coincided with the contact.
			require.NoError(c, <-c.startSystemRecovery())
		}
		require.NoError(c, c.findAcknowledgedSetting(lostIDs))
	})
}

func TestSystemRecoveryWaitsForALeaseThatWasRenewedBetweenTwoReviews(t *testing.T) {
	var violation error
	// The contact must include a poll of the lost nodes and no probe, and their phases are random. A third of the attempts do.
	for attempt := 0; attempt < 100 && violation == nil; attempt++ {
		runRecoveryCluster(t, 7, func(c *recoveryCluster) {
			survivorIDs, lostIDs := c.cutOffSystemQuorum()
			result := c.startSystemRecovery()
			time.Sleep(24 * time.Second)
			c.allowContact(survivorIDs, lostIDs, 600*time.Millisecond)
			if err := <-result; err != nil {
				require.ErrorContains(c, err, "stop it first")
				return
			}
			violation = c.findAcknowledgedSetting(lostIDs)
		})
	}
	knownissue.ExpectFailure(t, violation)
}

func TestReplacedSystemVotersServeNothingIfTheSurvivorFailsDuringTheRecovery(t *testing.T) {
	var violation error
	// The survivor's next gossip precedes its failure in one attempt of 30.
	for attempt := 0; attempt < 16 && violation == nil; attempt++ {
		runRecoveryCluster(t, 7, func(c *recoveryCluster) {
			survivorIDs, lostIDs := c.cutOffSystemQuorum()
			result := c.startSystemRecovery()
			index := -1
			for index < 0 {
				require.Empty(c, result, "the command ended before a survivor saved the recovered route")
				time.Sleep(10 * time.Millisecond)
				index = slices.IndexFunc(survivorIDs, func(nodeID uint64) bool { return c.hasSavedRecovery(nodeID, pb.SystemPartitionID) })
			}
			survivor := c.getHost(survivorIDs[index])
			survivor.SetPaused(true)
			defer survivor.SetPaused(false)
			require.Error(c, <-result)
			c.network.Heal()
			violation = c.findAcknowledgedSetting(lostIDs)
		})
	}
	knownissue.ExpectFailure(t, violation)
}
