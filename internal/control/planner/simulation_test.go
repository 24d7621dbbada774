package planner

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/telwick/telwick/internal/protocol/pb"
)

var initialPlacements = map[string]func([]Node, int) [][]uint64{"ring": PlaceRing, "scattered": PlaceScattered}

// simulation carries out plans on a State. A move lasts a random number of rounds.
type simulation struct {
	State
	random *rand.Rand
	zones  []string
	// rackCount is the number of racks in each zone, or 0 for nodes without racks.
	rackCount int
	// The totals of the last settle.
	roundCount, moveCount, transferCount int
	movedSize                            float64
	longestPlan                          time.Duration
}

// newSimulation founds a cluster whose partition sizes are uniform from 128 to 256 MiB, as splits leave them.
func newSimulation(nodeCount, partitionCount int, zones ...string) *simulation {
	return newSimulationWith(PlaceRing, 1, nodeCount, partitionCount, zones...)
}

// drawSimulation founds a cluster of minNodeCount to maxNodeCount nodes, with any zones and either initial placement.
func drawSimulation(t *rapid.T, minNodeCount, maxNodeCount, maxPartitionCount int) *simulation {
	zones := rapid.SliceOfN(rapid.SampledFrom([]string{"", "a", "b", "c", "d"}), 0, 6).Draw(t, "zones")
	place := initialPlacements[rapid.SampledFrom([]string{"ring", "scattered"}).Draw(t, "placement")]
	nodeCount, partitionCount := rapid.IntRange(minNodeCount, maxNodeCount).Draw(t, "nodes"), rapid.IntRange(1, maxPartitionCount).Draw(t, "partitions")
	return newSimulationWith(place, rapid.Uint64().Draw(t, "seed"), nodeCount, partitionCount, zones...)
}

func newSimulationWith(place func([]Node, int) [][]uint64, seed uint64, nodeCount, partitionCount int, zones ...string) *simulation {
	s := &simulation{State: State{MaxMovesPerNode: 2, IsBalancing: true, IsGrouping: true}, random: rand.New(rand.NewPCG(seed, 0)), zones: zones}
	s.addNodes(nodeCount)
	s.Partitions = append(s.Partitions, Partition{ID: pb.SystemPartitionID, NodeIDs: PlaceSystemPartition(s.Nodes)})
	for i, nodeIDs := range place(s.Nodes, partitionCount) {
		s.Partitions = append(s.Partitions, Partition{ID: uint64(i + 2), NodeIDs: nodeIDs, Size: 128<<20 + s.random.Uint64N(128<<20)})
	}
	s.electLeaders()
	return s
}

func (s *simulation) addNodes(count int) {
	for range count {
		node := Node{ID: uint64(len(s.Nodes) + 1)}
		if len(s.zones) > 0 {
			node.Zone = s.zones[len(s.Nodes)%len(s.zones)]
		}
		s.Nodes = append(s.Nodes, node)
	}
	s.assignRacks(s.rackCount)
}

func (s *simulation) assignRacks(rackCount int) {
	s.rackCount = rackCount
	for i := range s.Nodes {
		if rackCount > 0 {
			s.Nodes[i].Rack = fmt.Sprint(i / max(len(s.zones), 1) % rackCount)
		}
	}
}

func (s *simulation) getNode(nodeID uint64) *Node { return &s.Nodes[nodeID-1] }

func (s *simulation) destroyNode(nodeID uint64) {
	s.getNode(nodeID).IsDown, s.getNode(nodeID).IsEvacuated = true, true
}

func (s *simulation) destroyZone(zone string) {
	for _, node := range s.Nodes {
		if node.Zone == zone {
			s.destroyNode(node.ID)
		}
	}
}

func (s *simulation) getDataPartitions() []Partition { return s.Partitions[1:] }

func (s *simulation) electLeaders() {
	for i := range s.Partitions {
		if p := &s.Partitions[i]; !slices.Contains(p.NodeIDs, p.LeaderNodeID) || s.getNode(p.LeaderNodeID).IsDown {
			p.LeaderNodeID = p.NodeIDs[max(0, slices.IndexFunc(p.NodeIDs, func(nodeID uint64) bool { return !s.getNode(nodeID).IsDown }))]
		}
	}
}

// measureAvailableBytes leaves out the replicas that are still being copied, as a real disk does.
func (s *simulation) measureAvailableBytes() {
	for i := range s.Nodes {
		s.Nodes[i].AvailableBytes = s.Nodes[i].CapacityBytes
	}
	for _, p := range s.getDataPartitions() {
		for _, nodeID := range p.NodeIDs {
			if n := s.getNode(nodeID); nodeID != p.Move.AddNodeID && nodeID != p.SecondMove.AddNodeID {
				n.AvailableBytes -= min(n.AvailableBytes, p.Size)
			}
		}
	}
}

// settle plans until nothing moves and the plan is empty, and checks every action.
func (s *simulation) settle(t require.TestingT) {
	const maxRoundCount = 1000
	s.roundCount, s.moveCount, s.transferCount, s.movedSize, s.longestPlan = 0, 0, 0, 0, 0
	for isMoving := true; isMoving; s.roundCount++ {
		require.Less(t, s.roundCount, maxRoundCount, "the planner does not settle")
		s.electLeaders()
		s.measureAvailableBytes()
		start := time.Now()
		actions := Plan(s.State).Actions
		s.longestPlan = max(s.longestPlan, time.Since(start))
		for _, action := range actions {
			require.NoError(t, s.startAction(action))
		}
		isMoving = len(actions) > 0
		incomingCounts := make([]int, len(s.Nodes)+1)
		for i := range s.Partitions {
			if p := &s.Partitions[i]; p.Move != (Move{}) {
				isMoving = true
				incomingCounts[p.Move.AddNodeID]++
				incomingCounts[p.SecondMove.AddNodeID]++
				if s.random.IntN(4) > 0 {
					p.Move, p.SecondMove = Move{}, Move{}
				}
			}
		}
		require.LessOrEqual(t, slices.Max(incomingCounts[1:]), s.MaxMovesPerNode, "concurrent moves to one node")
	}
}

func (s *simulation) startAction(action Action) error {
	p, move := &s.Partitions[action.PartitionID-1], action.Move
	switch {
	case p.Move != Move{} || p.IsBlocked:
		return fmt.Errorf("%+v: the partition is busy", action)
	case action.LeaderNodeID != 0 && (!slices.Contains(p.NodeIDs, action.LeaderNodeID) || s.getNode(action.LeaderNodeID).IsDown):
		return fmt.Errorf("%+v: the new leader is not a live voter", action)
	case move.RemoveNodeID != 0 && !slices.Contains(p.NodeIDs, move.RemoveNodeID):
		return fmt.Errorf("%+v: the source is not a voter", action)
	case move.AddNodeID != 0 && (slices.Contains(p.NodeIDs, move.AddNodeID) || s.getNode(move.AddNodeID).IsDown || s.getNode(move.AddNodeID).IsFull):
		return fmt.Errorf("%+v: the target is a voter, down or full", action)
	case move.AddNodeID != 0 && s.getNode(move.AddNodeID).IsEvacuated && s.hasRetainedTarget(p):
		return fmt.Errorf("%+v: the target is evacuated, and another node could take the replica", action)
	case action.LeaderNodeID != 0:
		p.LeaderNodeID = action.LeaderNodeID
		s.transferCount++
		return nil
	}
	p.Move, p.NodeIDs = move, slices.DeleteFunc(slices.Clone(p.NodeIDs), func(nodeID uint64) bool { return nodeID == move.RemoveNodeID })
	if move.AddNodeID != 0 {
		p.NodeIDs = append(p.NodeIDs, move.AddNodeID)
		s.movedSize += float64(p.Size)
	}
	s.moveCount++
	if action.SecondMove == (Move{}) {
		return nil
	}
	p.Move = Move{}
	err := s.startAction(Action{PartitionID: action.PartitionID, Move: action.SecondMove})
	p.Move, p.SecondMove = move, action.SecondMove
	return err
}

func (s *simulation) hasRetainedTarget(p *Partition) bool {
	return slices.ContainsFunc(s.Nodes, func(n Node) bool {
		return !n.IsDown && !n.IsEvacuated && !n.IsFull && !slices.Contains(p.NodeIDs, n.ID)
	})
}

// sumByNode returns, for each node that is not evacuated, the sum of getValue over its data partitions.
func (s *simulation) sumByNode(getValue func(p Partition, nodeID uint64) float64) (sums []float64) {
	all := make([]float64, len(s.Nodes))
	for _, p := range s.getDataPartitions() {
		for _, nodeID := range p.NodeIDs {
			all[nodeID-1] += getValue(p, nodeID)
		}
	}
	for i, node := range s.Nodes {
		if !node.IsEvacuated {
			sums = append(sums, all[i])
		}
	}
	return sums
}

func (s *simulation) listSizes() []float64 {
	return s.sumByNode(func(p Partition, _ uint64) float64 { return float64(p.Size) })
}

func (s *simulation) listReplicaCounts() []float64 {
	return s.sumByNode(func(Partition, uint64) float64 { return 1 })
}

func (s *simulation) listLeaderCounts() []float64 {
	return s.sumByNode(func(p Partition, nodeID uint64) float64 {
		if p.LeaderNodeID == nodeID {
			return 1
		}
		return 0
	})
}

func (s *simulation) getTotalSize() (total float64) {
	for _, p := range s.getDataPartitions() {
		total += float64(p.Size) * float64(len(p.NodeIDs))
	}
	return total
}

// computeDeviation returns the largest relative distance of values from their mean.
func computeDeviation(values []float64) float64 {
	var mean float64
	for _, value := range values {
		mean += value / float64(len(values))
	}
	return math.Max(slices.Max(values)-mean, mean-slices.Min(values)) / mean
}

func (s *simulation) getMaxPeerCount() int {
	peers := make([][]uint64, len(s.Nodes))
	for _, p := range s.getDataPartitions() {
		for _, nodeID := range p.NodeIDs {
			peers[nodeID-1] = append(peers[nodeID-1], p.NodeIDs...)
		}
	}
	maxCount := 0
	for _, nodeIDs := range peers {
		slices.Sort(nodeIDs)
		maxCount = max(maxCount, len(slices.Compact(nodeIDs))-1)
	}
	return maxCount
}

// countZones returns the fewest distinct zones that the voters of any partition span.
func (s *simulation) countZones() int {
	minCount := math.MaxInt
	for _, p := range s.Partitions {
		zones := map[string]bool{}
		for _, nodeID := range p.NodeIDs {
			zones[s.getNode(nodeID).Zone] = true
		}
		minCount = min(minCount, len(zones))
	}
	return minCount
}

func (s *simulation) countEvacuatedReplicas() (count int) {
	for _, p := range s.Partitions {
		for _, nodeID := range p.NodeIDs {
			if s.getNode(nodeID).IsEvacuated {
				count++
			}
		}
	}
	return count
}

func (s *simulation) log(t *testing.T, event string) {
	t.Helper()
	t.Logf("%s: %d rounds, %d moves (%.1f%% of bytes), %d transfers; deviation of bytes %.1f%%, of leaders %.1f%%; at most %d peers; longest plan %v",
		event, s.roundCount, s.moveCount, 100*s.movedSize/s.getTotalSize(), s.transferCount,
		100*computeDeviation(s.listSizes()), 100*computeDeviation(s.listLeaderCounts()), s.getMaxPeerCount(), s.longestPlan.Round(time.Millisecond))
}
