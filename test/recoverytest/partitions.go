package recoverytest

import (
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/virtualcluster"
)

func (c *Cluster) FetchStatus() *admin.Status {
	status, err := c.Admin.GetStatus(c.Context())
	require.NoError(c, err)
	return status
}

func FindTagIn(interval position.Interval) string {
	tag := "{0}"
	for i := 1; !interval.Contains(position.OfKey([]byte(tag))); i++ {
		tag = fmt.Sprintf("{%d}", i)
	}
	return tag
}

func (c *Cluster) SplitFirstPartition() {
	_, err := c.Admin.SplitPartition(c.Context(), c.PartitionID)
	require.NoError(c, err)
}

func (c *Cluster) MovePartition(partitionID, sourceID, targetID uint64) {
	_, err := c.Admin.MovePartition(c.Context(), partitionID, sourceID, targetID)
	require.NoError(c, err)
}

func (c *Cluster) TransferLeadership(partitionID, nodeID uint64) {
	require.NoError(c, c.Admin.TransferLeader(c.NewTimeoutContext(time.Minute), partitionID, nodeID))
}

// TransferLeaderToNode1 also tells the client of the new leader.
func (c *Cluster) TransferLeaderToNode1() {
	require.NoError(c, c.Admin.TransferLeader(c.NewTimeoutContext(time.Minute), c.PartitionID, 1))
	c.WriteRecords()
}

func (c *Cluster) WaitForHealthyPartitions() {
	c.WaitUntil("every partition is repaired", func() bool {
		status := c.FetchStatus()
		return status.UnderReplicatedPartitionCount+status.UnavailablePartitionCount+status.MovingPartitionCount+len(status.ContradictedPartitionIDs) == 0
	})
}

// WaitForRepair also requires that a scan returns every record.
func (c *Cluster) WaitForRepair() (status *admin.Status) {
	c.WaitUntil("every partition is repaired", func() bool {
		status = c.FetchStatus()
		return status.UnderReplicatedPartitionCount+status.UnavailablePartitionCount+status.MovingPartitionCount == 0
	})
	require.Equal(c, virtualcluster.RecordCount, c.CountScannedRecords())
	return status
}

func (c *Cluster) RequireFullReplication() {
	c.Helper()
	c.WaitUntil("every partition has three healthy replicas", func() bool {
		status := c.FetchStatus()
		return status.UnavailablePartitionCount+status.UnderReplicatedPartitionCount == 0 && !status.SystemPartition.IsUnderReplicated
	})
	require.Equal(c, virtualcluster.RecordCount, c.CountScannedRecords())
}
