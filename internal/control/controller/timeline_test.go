package controller

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

func TestRebuiltPartitionReplacesItsPredecessorForGood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		c, _ := startController(t, store)
		former, rebuilt := makeRoute(2, position.All()), makeRoute(3, position.All())
		rebuilt.Partition.Epoch, rebuilt.Partition.Recoveries = 1<<32, []*pb.RecoveryRecord{{Timeline: 1}}
		late := makeRoute(2, position.All())
		late.Partition.Epoch++
		for _, route := range []*pb.Route{former, rebuilt, late} {
			_, err := c.HandleReport(t.Context(), &pb.NodeReport{Node: makeRecord(1), Partitions: []*pb.PartitionReport{{Route: route}}})
			require.NoError(t, err)
			time.Sleep(time.Second)
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		require.NotContains(t, c.partitionsByID, uint64(2))
		require.Len(t, c.partitions, 2)
		require.NotContains(t, store.records, routePrefix+"2")
	})
}

// reportMembershipIndex makes nodeIDs report for a few seconds that they store index.
func reportMembershipIndex(t *testing.T, c *Controller, index uint64, nodeIDs ...uint64) {
	for range 3 {
		for _, nodeID := range nodeIDs {
			report := makeLevelReport(nodeID, nodeLevels{2, 2})
			report.LeaseMembershipIndex = index
			_, err := c.HandleReport(t.Context(), report)
			require.NoError(t, err)
		}
		time.Sleep(MinReportInterval)
	}
}

func TestLeaseKeepsItsFormerMembersUntilAMajorityHasStoredTheChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		c, table := startController(t, store)
		requireMembers := func(table *directory.Table, members, formerMembers []uint64) {
			t.Helper()
			membership := table.GetLeaseMembership()
			require.Equal(t, [][]uint64{members, formerMembers}, [][]uint64{
				pb.LeaseSet(membership.GetMembers()).ListNodeIDs(), pb.LeaseSet(membership.GetFormerMembers()).ListNodeIDs(),
			})
		}
		sendLevelReports(t, c, nodeLevels{1, 1}, nodeLevels{2, 1}, nodeLevels{2, 1})
		require.Nil(t, table.GetLeaseMembership(), "below feature level 2")
		reportMembershipIndex(t, c, 0, 1, 2, 3)
		requireMembers(table, []uint64{1, 2, 3}, nil)

		_, err := c.RecordLoss(t.Context(), &pb.NodeRequest{NodeId: 3})
		require.NoError(t, err)
		reportMembershipIndex(t, c, 1, 2)
		reportMembershipIndex(t, c, 2, 1)
		requireMembers(table, []uint64{1, 2}, []uint64{1, 2, 3})
		c, table = startController(t, store)
		requireMembers(table, []uint64{1, 2}, []uint64{1, 2, 3})
		reportMembershipIndex(t, c, 2, 1, 2)
		requireMembers(table, []uint64{1, 2}, nil)
	})
}

// Nodes 4 to 7 are the identities of machines that ran on wrong data directories. They end together, and are not yet marked down.
func TestLeaseMembershipGainsNoSilentNodeThatEndsEveryLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, table := startController(t, newStore(t))
		report := func(nodeCount, maxIndex uint64) {
			for range 2 * minMemberUptime / membershipReviewInterval {
				for nodeID := uint64(1); nodeID <= nodeCount; nodeID++ {
					report := makeLevelReport(nodeID, nodeLevels{2, 2})
					report.LeaseMembershipIndex, report.ReplicaCount = min(table.GetLeaseMembership().GetIndex(), maxIndex), 2
					_, err := c.HandleReport(t.Context(), report)
					require.NoError(t, err)
				}
				time.Sleep(membershipReviewInterval)
			}
		}
		report(3, 1)
		report(6, 1)
		report(7, 1)
		pending := table.GetLeaseMembership()
		require.Equal(t, []uint64{1, 2, 3, 4, 5, 6}, pb.LeaseSet(pending.Members).ListNodeIDs())
		require.NotEmpty(t, pending.FormerMembers)

		report(3, math.MaxUint64)
		membership := table.GetLeaseMembership()
		require.True(t, membership.CanRenew(func(nodeID uint64) bool { return nodeID <= 3 }), "%v", membership)
		require.Empty(t, membership.FormerMembers)
	})
}
