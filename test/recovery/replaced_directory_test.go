package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/certs"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestRecoveryIgnoresTheNodesThatAnEarlierRecoveryReplaced(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		c.StopNodes(1, 2)
		clusterID := c.RecoverCluster().ClusterID
		// The node IDs have a gap after a recovery, so StopNodes and StartNodes take node numbers.
		destroyedNumber, outdatedNumber := c.AddNode(), c.AddNode()
		c.RequireFullReplication()
		successorNumber := c.AddNode()
		time.Sleep(10 * time.Second)
		nodes := c.FetchStatus().Nodes
		outdatedID, successorID := nodes[len(nodes)-2].ID, nodes[len(nodes)-1].ID
		c.StopNodes(outdatedNumber)
		for _, partitionID := range []uint64{pb.SystemPartitionID, c.PartitionID} {
			c.MovePartition(partitionID, outdatedID, successorID)
		}
		c.PutHistoryKeys("after-move")
		time.Sleep(5 * time.Second)
		c.StopNodes(3, destroyedNumber, successorNumber)
		for _, replaced := range c.Nodes[:2] {
			replaced.Config.Zone = "spare" // Their controller gives their records a later version.
		}
		c.StartNodes(1, 2, outdatedNumber)
		time.Sleep(30 * time.Second)

		c.ConnectClients(clusterID)
		preview, err := c.Admin.PreviewRecovery(c.Context())
		require.NoError(c, err)
		require.Contains(c, preview.AbsentNodeIDs, successorID)
		c.StartNodes(successorNumber)
		c.RecoverCluster()
		require.NoError(c, c.FindMissingHistoryKey("after-move"))
	})
}

func TestRecoverySucceedsBesideAnotherAuthorityAtTheAddressOfALostLeader(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		ownDirectory, foreignDirectory := c.TempDir(), c.TempDir()
		for _, directory := range []string{ownDirectory, foreignDirectory} {
			require.NoError(c, certs.Create(directory, []string{"n0", "n1", "n2"}, time.Hour*24*365))
		}
		c.StopNodes(1, 2, 3)
		for _, node := range c.Nodes {
			node.Config.Insecure, node.Config.CertsDirectory = false, ownDirectory
		}
		c.StartNodes(1, 2, 3)
		credentials, err := certs.LoadClient(ownDirectory)
		require.NoError(c, err)
		c.Admin.Close()
		c.Admin = admin.New(admin.Config{Endpoints: []string{"n2:7400"}, TLS: credentials.ClientTLS(), Network: c.Network.StartHost("later-operator")})
		time.Sleep(10 * time.Second)
		require.NoError(c, c.Admin.TransferLeader(c.Context(), pb.SystemPartitionID, 1))
		time.Sleep(5 * time.Second)
		c.StopNodes(1, 2)
		for _, node := range c.Nodes[:2] {
			node.Config.FS, node.Config.CertsDirectory = virtualcluster.NewDisk(), foreignDirectory
			node.Start()
		}
		time.Sleep(10 * time.Second)
		_, err = c.Admin.RecoverCluster(c.Context(), admin.RecoverOptions{CreatesCluster: true})
		require.NoError(c, err)
	})
}
