package server_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/certs"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// connectOperator replaces the admin client by one without a directory.
func (c *recoveryCluster) connectOperator(host string, endpoints ...string) {
	c.admin.Close()
	c.admin = admin.New(admin.Config{Endpoints: endpoints, Network: c.network.StartHost(host)})
}

func TestRecoveryIgnoresTheDirectoryOfReplacedNodes(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		c.stopNodes(1, 2)
		c.recoverPartitions(1, 2)
		// The node IDs have a gap after a recovery, so stopNodes and startNodes take node numbers.
		destroyedNumber, outdatedNumber := c.addNode(), c.addNode()
		c.requireFullReplication()
		successorNumber := c.addNode()
		time.Sleep(10 * time.Second)
		nodes := c.fetchStatus().Nodes
		destroyedID, outdatedID, successorID := nodes[3].ID, nodes[4].ID, nodes[5].ID
		c.stopNodes(outdatedNumber)
		for _, partitionID := range []uint64{pb.SystemPartitionID, c.partitionID} {
			c.movePartition(partitionID, outdatedID, successorID)
		}
		c.putHistoryKeys("after-move")
		time.Sleep(5 * time.Second)
		c.stopNodes(3, destroyedNumber, successorNumber)
		c.cutOffNodes(1, 2) // They would otherwise hear of their loss.
		for _, replaced := range c.nodes[:2] {
			replaced.config.Zone, replaced.config.IsDiskTrusted = "spare", true // Their controller gives their records a later version.
		}
		c.startNodes(1, 2, outdatedNumber)
		time.Sleep(30 * time.Second)

		c.connectOperator("later-operator", "n4:7400")
		c.forceLosses(3, destroyedID)
		for _, partitionID := range []uint64{pb.SystemPartitionID, c.partitionID} {
			_, err := c.admin.RecoverPartition(c.Context(), partitionID)
			require.ErrorContains(c, err, "may have moved to nodes [1006]", "partition %d", partitionID)
		}
		c.startNodes(successorNumber)
		time.Sleep(10 * time.Second)
		for _, partitionID := range []uint64{pb.SystemPartitionID, c.partitionID} {
			recovery, err := c.admin.RecoverPartition(c.Context(), partitionID)
			require.NoError(c, err)
			require.Equal(c, successorID, recovery.SurvivorNodeID, "partition %d", partitionID)
		}
	})
}

func TestRecoveryRefusesBetweenTwoHistoriesOfTheSystemPartition(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		addedID := c.prepareUnknownSuccessor(false)
		_, err := c.admin.RecoverPartition(c.Context(), pb.SystemPartitionID)
		require.NoError(c, err)
		c.blockLinks("n2", "n3") // Node 4 would otherwise find node 3 through its --join list.
		c.startNodes(addedID)
		time.Sleep(10 * time.Second)
		c.connectOperator("third-operator", "n3:7400")
		c.forceLosses(1, 2)
		_, err = c.admin.RecoverPartition(c.Context(), c.partitionID)
		require.ErrorContains(c, err, "the nodes at n3:7400 and at n2:7400 have different histories")

		c.stopNodes(3)
		c.recoverPartitions(1, 2)
		require.Equal(c, []uint64{addedID}, c.fetchStatus().Partitions[0].Replicas)
	})
}

func TestRecoverySucceedsBesideAnotherAuthorityAtTheAddressOfALostLeader(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		ownDirectory, foreignDirectory := c.TempDir(), c.TempDir()
		for _, directory := range []string{ownDirectory, foreignDirectory} {
			require.NoError(c, certs.Create(directory, []string{"n0", "n1", "n2"}, time.Hour*24*365))
		}
		c.stopNodes(1, 2, 3)
		for _, node := range c.nodes {
			node.config.Insecure, node.config.CertsDirectory = false, ownDirectory
		}
		c.startNodes(1, 2, 3)
		credentials, err := certs.LoadClient(ownDirectory)
		require.NoError(c, err)
		c.admin.Close()
		c.admin = admin.New(admin.Config{Endpoints: []string{"n2:7400"}, TLS: credentials.ClientTLS(), Network: c.network.StartHost("later-operator")})
		time.Sleep(10 * time.Second)
		require.NoError(c, c.admin.TransferLeader(c.Context(), pb.SystemPartitionID, 1))
		time.Sleep(5 * time.Second)
		c.stopNodes(1, 2)
		for _, node := range c.nodes[:2] {
			node.config.FS, node.config.CertsDirectory = newFaultyDisk(), foreignDirectory
			node.start()
		}
		c.recoverPartitions(1, 2)
	})
}

func TestLossIsNotDeclaredAtADecommissionedNode(t *testing.T) {
	runRecoveryCluster(t, 4, func(c *recoveryCluster) {
		logFile, err := os.Create(filepath.Join(c.TempDir(), "node.log"))
		require.NoError(c, err)
		defer logFile.Close()
		c.restartNode(1, func(node *testNode) { node.config.Logger = slog.New(slog.NewTextHandler(logFile, nil)) })
		require.NoError(c, c.admin.Decommission(c.Context(), 1, func(int) {}))
		time.Sleep(5 * time.Second)
		c.stopNodes(2, 3)
		c.connectOperator("later-operator", "n0:7400", "n3:7400")
		c.blockLinks("later-operator", "n3") // The client then keeps node 1 as its source of the directory.
		c.fetchStatus()
		c.network.Heal()
		c.recoverPartitions(2, 3)
		output, err := os.ReadFile(logFile.Name())
		require.NoError(c, err)
		require.NotContains(c, string(output), "method=DeclareLoss")
	})
}
