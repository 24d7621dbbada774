package recoverytest

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/health"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// RecoverCluster follows docs/recovery.md. After a new cluster ID, it replaces c.admin and c.store.
func (c *Cluster) RecoverCluster() *admin.RecoveryResult {
	c.Helper()
	time.Sleep(10 * time.Second) // A partition with a quorum then has a leader.
	preview, err := c.Admin.PreviewRecovery(c.Context())
	require.NoError(c, err)
	result, err := c.Admin.RecoverCluster(c.Context(), admin.RecoverOptions{CreatesCluster: preview.NeedsNewClusterID})
	require.NoError(c, err)
	if preview.NeedsNewClusterID {
		c.ConnectClients(result.ClusterID)
		c.RenameCluster(result.ClusterID)
	}
	c.PartitionID = c.FetchStatus().Partitions[0].ID
	return result
}

// RenameCluster gives every later start of a node the cluster's new name, and restarts the nodes that wait to join.
func (c *Cluster) RenameCluster(name string) {
	for _, node := range c.Nodes {
		node.Config.ClusterName = name
		if _, body := c.Send(node, http.MethodGet, "/readyz"); strings.Contains(body, "has not joined") {
			require.NoError(c, node.Stop())
			node.Start()
		}
	}
}

func ListQuorums(result *admin.RecoveryResult) (quorums []string) {
	for _, interval := range result.Intervals {
		quorums = append(quorums, interval.Quorum)
	}
	return quorums
}

func (c *Cluster) RequireNothingToRecover() {
	c.Helper()
	_, err := c.Admin.RecoverCluster(c.Context(), admin.RecoverOptions{})
	require.ErrorIs(c, err, pb.ErrNothingToRecover)
}

func (c *Cluster) ListLostWriteProblems() []health.Problem {
	return slices.DeleteFunc(c.FetchStatus().Problems, func(problem health.Problem) bool { return problem.Kind != health.KindLostWrites })
}
