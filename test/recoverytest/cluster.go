// Package recoverytest has the steps that the tests of restored disks, forks and recoveries share. They run on virtual time.
package recoverytest

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/virtualcluster"
)

// Cluster is a virtual cluster with those steps.
type Cluster struct {
	*virtualcluster.Cluster
	// PartitionID is the only data partition of Run. VoterIDs holds its nodes, and SpareIDs the others.
	PartitionID        uint64
	VoterIDs, SpareIDs []uint64
}

// Extension is the type by which a test package adds its own methods to Cluster.
type Extension interface{ ~struct{ *Cluster } }

// Start is virtualcluster.Start for an Extension.
func Start[C Extension](t *testing.T) *C { return &C{&Cluster{Cluster: virtualcluster.Start(t)}} }

// StartOfSize is virtualcluster.StartOfSize for an Extension.
func StartOfSize[C Extension](t *testing.T, nodeCount, partitionCount int, options ...func(*server.Config)) *C {
	return &C{&Cluster{Cluster: virtualcluster.StartOfSize(t, nodeCount, partitionCount, options...)}}
}

// Run calls test in a bubble, with a cluster that has one data partition and no balancer.
func Run[C Extension](t *testing.T, nodeCount int, test func(c *C)) {
	synctest.Test(t, func(t *testing.T) {
		c := &Cluster{Cluster: virtualcluster.StartOfSize(t, nodeCount, 1)}
		defer c.Network.Heal()
		require.NoError(t, c.Admin.SetSetting(t.Context(), "balancer", "off"))
		c.WaitUntil("the feature level rises", func() bool { return c.FetchStatus().FeatureLevel == uint32(feature.Newest) })
		time.Sleep(5 * time.Second) // Every replica then has every write.
		status := c.FetchStatus()
		c.PartitionID, c.VoterIDs = status.Partitions[0].ID, status.Partitions[0].Replicas
		for _, node := range status.Nodes {
			if !slices.Contains(c.VoterIDs, node.ID) {
				c.SpareIDs = append(c.SpareIDs, node.ID)
			}
		}
		test(&C{c})
	})
}

// RunWithMinorityPartition has the partition on nodes 1 to 3 of five, so that a recovery without two of those keeps the cluster ID.
func RunWithMinorityPartition[C Extension](t *testing.T, test func(c *C)) {
	Run(t, 5, func(c *struct{ *Cluster }) {
		for index, spareID := range c.SpareIDs {
			if spareID <= 3 {
				c.MovePartition(c.PartitionID, c.VoterIDs[2-index], spareID)
			}
		}
		time.Sleep(5 * time.Second) // Every directory then has the moves.
		c.VoterIDs, c.SpareIDs = []uint64{1, 2, 3}, []uint64{4, 5}
		require.Equal(c, c.VoterIDs, c.FetchStatus().Partitions[0].Replicas)
		test(&C{c.Cluster})
	})
}
