package planner

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func (s *simulation) fillDisk(nodeID uint64) {
	n := s.getNode(nodeID)
	n.IsFull, n.IsDegraded, n.IsImpaired = true, true, true
}

func (s *simulation) cutLink(a, b uint64) {
	s.getNode(a).CutPeerIDs, s.getNode(b).CutPeerIDs = append(s.getNode(a).CutPeerIDs, b), append(s.getNode(b).CutPeerIDs, a)
}

func TestBytesFollowCapacity(t *testing.T) {
	s := newSimulation(60, 3000, "a", "b", "c")
	s.MaxMovesPerNode = 8
	for i := range s.Nodes {
		s.Nodes[i].CapacityBytes = uint64(1+i%4) * 20 << 30
	}
	s.settle(t)
	utilizations := s.listSizes()
	for i := range utilizations {
		utilizations[i] /= float64(s.Nodes[i].CapacityBytes)
	}
	t.Logf("deviation of utilization %.1f%%; moved %.1f%% of bytes", 100*computeDeviation(utilizations), 100*s.movedSize/s.getTotalSize())
	assert.Less(t, computeDeviation(utilizations), 0.1)
	assert.Less(t, s.movedSize/s.getTotalSize(), 0.25, "a fifth of the bytes must move")
}

func TestReplicasLeaveAFullNodeOnlyWhileOthersHaveRoom(t *testing.T) {
	s := newSimulation(4, 40)
	s.IsBalancing = false
	for i, size := range s.listSizes() {
		s.Nodes[i].CapacityBytes = uint64(size) + 1<<30
	}
	s.fillDisk(1)
	s.settle(t)
	assert.InDelta(t, 15, s.listReplicaCounts()[0], 5, "of 30 replicas, about 15 fit elsewhere")
	for i, size := range s.listSizes() {
		assert.LessOrEqual(t, size, float64(s.Nodes[i].CapacityBytes), "node %d", i+1)
	}
	s.addNodes(1)
	s.settle(t)
	assert.Zero(t, s.listReplicaCounts()[0])
}

func TestNothingMovesInAFullCluster(t *testing.T) {
	s := newSimulation(5, 30)
	for _, n := range s.Nodes {
		s.fillDisk(n.ID)
	}
	assert.Empty(t, Plan(s.State).Actions)
}

func TestDegradedReplicaLeavesItsZoneOnlyIfItIsFull(t *testing.T) {
	s := newSimulation(5, 30, "a", "b", "c")
	s.getNode(3).IsDegraded, s.getNode(3).IsImpaired = true, true
	s.settle(t)
	assert.Equal(t, 30.0, s.listReplicaCounts()[2], "node 3 is alone in its zone")
	s.fillDisk(3)
	s.settle(t)
	assert.Zero(t, s.listReplicaCounts()[2])
	s.addNodes(1)
	s.settle(t)
	assert.Zero(t, s.listReplicaCounts()[2])
	assert.Equal(t, 3, s.countZones())
}

func TestNodesThatCannotReachEachOtherShareNoPartition(t *testing.T) {
	s := newSimulation(6, 60)
	s.cutLink(1, 2)
	s.settle(t)
	for _, p := range s.Partitions {
		assert.False(t, slices.Contains(p.NodeIDs, 1) && slices.Contains(p.NodeIDs, 2), "partition %d", p.ID)
	}
	assert.Greater(t, slices.Min(s.listReplicaCounts()), 20.0, "both nodes keep replicas")
}

func TestDrainingNodeReceivesTheReplicasThatNoOtherCanTake(t *testing.T) {
	s := newSimulation(4, 8)
	s.getNode(1).IsEvacuated = true
	s.settle(t)
	s.destroyNode(4)
	s.settle(t)
	for _, p := range s.Partitions {
		assert.ElementsMatch(t, []uint64{1, 2, 3}, p.NodeIDs)
	}
	s.addNodes(1)
	s.settle(t)
	assert.Zero(t, s.countEvacuatedReplicas())
}

func TestAnyDegradedClusterSettles(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := drawSimulation(t, 4, 12, 60)
		for i := range s.Nodes {
			n := &s.Nodes[i]
			n.CapacityBytes = rapid.Uint64Range(0, 20).Draw(t, "capacity") << 30
			n.IsProvisional = rapid.Bool().Draw(t, "provisional")
			switch rapid.IntRange(0, 8).Draw(t, "fault") {
			case 1:
				s.fillDisk(n.ID)
			case 2:
				n.IsDegraded, n.IsImpaired = true, true
			case 3:
				n.IsEvacuated = true
			case 4:
				s.cutLink(n.ID, n.ID%uint64(len(s.Nodes))+1)
			}
		}
		s.destroyNode(1)
		s.settle(t)
		// A withheld repair defers its whole copyset, so the headroom is that for the largest partition.
		const maxPartitionSize = 256 << 20
		for _, p := range s.getDataPartitions() {
			require.Len(t, p.NodeIDs, minVoterCount)
			countOtherVoters := func(zone string) (count int) {
				for _, nodeID := range p.NodeIDs {
					count += toInt(zone != "" && s.getNode(nodeID).Zone == zone && !s.getNode(nodeID).IsEvacuated)
				}
				return count
			}
			hasTarget := slices.ContainsFunc(s.Nodes, func(n Node) bool {
				hasHeadroom := n.CapacityBytes == 0 || n.AvailableBytes > n.CapacityBytes/10+maxPartitionSize
				hasRoom := n.CapacityBytes == 0 || n.AvailableBytes > maxPartitionSize
				return hasRoom && !n.IsDown && !n.IsFull && !slices.Contains(p.NodeIDs, n.ID) && (!n.IsEvacuated || !s.hasRetainedTarget(&p)) &&
					(hasHeadroom || countOtherVoters(n.Zone) <= countOtherVoters(s.getNode(1).Zone))
			})
			require.False(t, hasTarget && slices.Contains(p.NodeIDs, 1), "partition %d is not repaired", p.ID)
		}
	})
}

func TestMaintenanceMovesLeadershipsAndNoReplica(t *testing.T) {
	for _, isBalancing := range []bool{false, true} {
		s := newSimulation(30, 180, "a", "b", "c")
		s.addNodes(3)
		s.IsBalancing, s.ReplicaCount = isBalancing, 5
		for i := range s.Nodes {
			s.Nodes[i].IsInMaintenance = s.Nodes[i].Zone == "a"
		}
		s.getNode(1).IsDegraded = true
		s.cutLink(4, s.Partitions[slices.IndexFunc(s.getDataPartitions(), func(p Partition) bool { return slices.Contains(p.NodeIDs[1:], 4) })+1].NodeIDs[0])
		s.settle(t)
		assert.Zero(t, s.moveCount)
		for _, p := range s.Partitions {
			assert.NotEqual(t, "a", s.getNode(p.LeaderNodeID).Zone, "partition %d", p.ID)
		}
		assert.LessOrEqual(t, slices.Max(s.listLeaderCounts()), 11.0, "the mean is 9")
	}
}

func TestNodeThatHasNotReportedItsRoomReceivesNoReplica(t *testing.T) {
	for name, change := range map[string]func(s *simulation){
		"full":     func(s *simulation) { s.fillDisk(1) },
		"draining": func(s *simulation) { s.getNode(1).IsEvacuated = true },
		"lost":     func(s *simulation) { s.destroyNode(1) },
	} {
		s := newSimulation(4, 12)
		s.Partitions = s.getDataPartitions()
		for i := range s.Nodes[1:] {
			s.Nodes[i+1].IsUnreported, s.Nodes[i+1].IsImpaired = true, true
		}
		change(s)
		assert.Equal(t, Result{}, Plan(s.State), name)
	}
}
