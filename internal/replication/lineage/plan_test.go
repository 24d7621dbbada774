package lineage

import (
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// newConfirmedState returns the state of node 1, whose stamp every other node stores, and a view in which
// all of them are its peers. The continuity ID of each node is its ID.
func newConfirmedState(zones string, downIDs ...uint64) (*State, View) {
	state := Start(1, 1, Disk{Record: &pb.LineageRecord{}})
	view := View{Nodes: listNodeRecords(zones), Peers: map[uint64]Contact{}}
	for _, node := range view.Nodes[1:] {
		state, view.Peers[node.Id] = confirmStamp(state, node.Id), ContactAlive
	}
	for _, nodeID := range downIDs {
		view.Peers[nodeID] = ContactDown
	}
	view.Responders = maps.Clone(view.Peers)
	return state, view
}

func confirmStamp(state *State, nodeIDs ...uint64) *State {
	for _, nodeID := range nodeIDs {
		state = state.HandleResponse(nodeID, &pb.StampResponse{Stored: state.getStamp(), ContinuityId: nodeID})
	}
	return state
}

// listOutages returns each zone other than that of node 1, and each minority of one or two other nodes.
func listOutages(nodes []*pb.NodeRecord) (outages [][]uint64) {
	zones := map[string][]uint64{}
	for index, node := range nodes[1:] {
		if node.Zone != "" && node.Zone != nodes[0].Zone {
			zones[node.Zone] = append(zones[node.Zone], node.Id)
		}
		outages = append(outages, []uint64{node.Id})
		for _, other := range nodes[1 : index+1] {
			if len(nodes) >= 5 {
				outages = append(outages, []uint64{other.Id, node.Id})
			}
		}
	}
	return slices.AppendSeq(outages, maps.Values(zones))
}

// listLayouts returns the zones of clusters with up to five nodes in each of three zones, and of some without zones.
func listLayouts() (layouts []string) {
	for index := range 5 * 5 * 5 {
		layouts = append(layouts, strings.Repeat("a", 1+index%5)+strings.Repeat("b", 1+index/5%5)+strings.Repeat("c", 1+index/25))
	}
	return append(layouts, "---", "----", "-----", "------", "--------------", "aaaaa", "aaabbb", "aabbccdd")
}

// A node may exclude a peer exactly if the live nodes are not all within one outage.
func TestEveryOutageLeavesAnEndQuorum(t *testing.T) {
	for _, zones := range listLayouts() {
		outages := listOutages(listNodeRecords(zones))
		for _, downIDs := range outages {
			state, view := newConfirmedState(zones, downIDs...)
			isPossible := !slices.ContainsFunc(outages, func(outage []uint64) bool {
				return !slices.ContainsFunc(view.Nodes[1:], func(node *pb.NodeRecord) bool {
					return !slices.Contains(downIDs, node.Id) && !slices.Contains(outage, node.Id)
				})
			})
			started := state.UpdateExclusions(view).findExclusion(downIDs[0])
			require.Equal(t, isPossible, started != nil, "zones %s, down %v", zones, downIDs)
			if started == nil {
				continue
			}
			require.Equal(t, started.witnesses, decodeExclusion(encodeExclusions([]exclusion{*started})[0]).witnesses)
			for _, outage := range outages {
				liveCount := started.witnesses.count(func(witnessID uint64) bool { return !slices.Contains(outage, witnessID) })
				require.GreaterOrEqual(t, liveCount, started.witnesses.getEndCount(), "zones %s, down %v, then %v", zones, downIDs, outage)
			}
		}
	}
}

func TestOtherZonesProveAnExclusionOfOneNode(t *testing.T) {
	for zoneSize := 2; zoneSize <= 200; zoneSize++ {
		state, view := newConfirmedState(strings.Repeat("abc", zoneSize), 2)
		witnesses := state.UpdateExclusions(view).findExclusion(2).witnesses
		require.GreaterOrEqual(t, witnesses.count(func(witnessID uint64) bool { return view.Nodes[witnessID-1].Zone != "a" }), witnesses.proofCount)
	}
}

func TestWitnessesAreSpreadOverZonesAndPreferPeers(t *testing.T) {
	state, view := newConfirmedState(strings.Repeat("abc", 20), 2)
	maps.DeleteFunc(view.Peers, func(nodeID uint64, _ Contact) bool { return nodeID != 2 && (nodeID < 50 || nodeID%3 == 1) })
	actual := slices.Sorted(maps.Keys(state.UpdateExclusions(view).findExclusion(2).witnesses.continuityIDs))
	require.Equal(t, []uint64{4, 7, 10, 50, 51, 53, 54, 56, 57}, actual)
}

// newViewOfRestartingZone is newConfirmedState for a directory in which node 2 is the only node of zone b
// that is up. The peers are node 3, and node 5, which is down.
func newViewOfRestartingZone(zones string) (*State, View) {
	state, view := newConfirmedState(zones)
	view.Peers = map[uint64]Contact{3: ContactAlive, 5: ContactDown}
	for _, node := range view.Nodes {
		if node.Zone == "b" && node.Id != 2 {
			node.IsDown, view.Responders[node.Id] = true, ContactDown
		}
	}
	return state, view
}

func TestFirstRestartedNodeOfAZoneIsNotPolledByEveryNode(t *testing.T) {
	_, view := newViewOfRestartingZone(strings.Repeat("abc", 100))
	delete(view.Peers, 3)
	pollerCounts := map[uint64]int{}
	for _, node := range slices.DeleteFunc(slices.Clone(view.Nodes), (*pb.NodeRecord).GetIsDown) {
		polledIDs := Start(node.Id, 1, Disk{Record: &pb.LineageRecord{}}).listPolledNodes(view)
		require.Len(t, polledIDs, maxCandidateCount)
		for _, polledID := range polledIDs {
			pollerCounts[polledID]++
		}
	}
	require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(pollerCounts))), 2*maxCandidateCount)
}

func TestMostlyDownZoneHasWitnessesOnlyIfTheOwnZoneIsSmall(t *testing.T) {
	for zones, isExpected := range map[string]bool{strings.Repeat("abc", 20): false, "abccb" + strings.Repeat("bc", 20): true} {
		state, view := newViewOfRestartingZone(zones)
		started := state.UpdateExclusions(view).findExclusion(5)
		require.NotNil(t, started, zones)
		_, isWitness := started.witnesses.continuityIDs[2]
		require.Equal(t, isExpected, isWitness, zones)
	}
}

// Every set of witnesses that ends an exclusion must meet every set that proves it.
func TestEndAndProofQuorumsIntersect(t *testing.T) {
	for _, zones := range []string{"----", "-----", "abcabc", "abcabcab"} {
		state, view := newConfirmedState(zones, 3)
		active := state.UpdateExclusions(view).SealExclusions(1)
		witnessIDs := slices.Sorted(maps.Keys(active.findExclusion(3).witnesses.continuityIDs))
		view.Peers[3] = ContactAlive
		ending, restored := active.UpdateExclusions(view), Start(1, 2, Disk{Record: active.GetRecord(), LogPosition: 1})
		// Node 9 never answers, so that only the witnesses can end the exclusion.
		peerIDs := []uint64{3, 9}
		for mask := range uint(1) << len(witnessIDs) {
			afterEnd, afterProof := ending, restored
			for index, witnessID := range witnessIDs {
				if mask&(1<<index) != 0 {
					afterEnd = confirmStamp(afterEnd, witnessID)
				} else {
					afterProof = confirmStamp(afterProof, witnessID)
				}
			}
			hasEnded, isProven := len(afterEnd.SettleExclusions(peerIDs).exclusions) == 0, afterProof.SettleExclusions(peerIDs).IsCoveredSince(1, 3)
			require.NotEqual(t, hasEnded, isProven, "zones %s, %d witnesses store the end", zones, bits.OnesCount(mask))
		}
	}
}

func TestExcludedVotersDoNotEndEachOthersExclusions(t *testing.T) {
	descriptor := pb.NewDescriptor(pb.SystemPartitionID, testDescriptor.Interval(), []uint64{1, 2, 3, 4, 5})
	state, view := newConfirmedState("-------", 4, 5)
	state = state.UpdateExclusions(view).SealExclusions(1)
	view.Peers[4], view.Peers[5] = ContactAlive, ContactAlive
	require.True(t, confirmStamp(state.UpdateExclusions(view), 4, 5).IsExcluded(4, descriptor))
}

// The witnesses 5 and 6 and the voter 3 are gone for ever, and a repair adds the returned node 4.
func TestOneVoterEndsAnExclusionOfALearner(t *testing.T) {
	state, view := newConfirmedState("------", 4)
	state, view.Peers[4] = state.UpdateExclusions(view).SealExclusions(1), ContactAlive
	ending := confirmStamp(state.UpdateExclusions(view), 4)
	require.True(t, ending.IsExcluded(4, testDescriptor))
	require.False(t, confirmStamp(ending, 2).IsExcluded(4, testDescriptor))
}

func TestExclusionCanAlwaysEndAfterADrain(t *testing.T) {
	for zones, expectedWitnessIDs := range map[string][]uint64{"----": nil, "-----": {2, 4, 5}, "------": {2, 5, 6}, "cbaabc": {2, 5, 6}} {
		state, view := newConfirmedState(zones, 3)
		view.Nodes[3].Membership = pb.Membership_MEMBERSHIP_DRAINING
		witnesses := state.planExclusions(view)[3]
		require.Equal(t, expectedWitnessIDs, slices.Sorted(maps.Keys(witnesses.continuityIDs)), zones)
	}
}

// startOnLevel0Record starts node 1, with its marker, on a record with an exclusion whose witnesses have had no gap.
func startOnLevel0Record(excludedID uint64, witnessIDs ...uint64) *State {
	stored := &pb.Exclusion{NodeId: excludedID, Witnesses: map[uint64]uint64{}, MinSequence: 1, LogPosition: 1, IsProven: true}
	for _, witnessID := range witnessIDs {
		stored.Witnesses[witnessID] = witnessID
	}
	record := &pb.LineageRecord{Stamps: []*pb.Stamp{{ProcessId: 1, Sequence: 1}}, MinSequence: 1, ContinuityId: 1, Exclusions: []*pb.Exclusion{stored}}
	return Start(1, 2, Disk{Record: record, LogPosition: 1, MatchesMarker: true})
}

func TestCleanStopOfLevel0MustBeEnded(t *testing.T) {
	state := confirmStamp(startOnLevel0Record(allNodes, 2, 3, 4, 5), 2)
	require.True(t, state.IsExcluded(2, testDescriptor), "a copy of the disk could rely on the nodes 3, 4 and 5")
	require.False(t, confirmStamp(state, 4).IsExcluded(2, testDescriptor))
}

func TestExclusionOfLevel0ThatAnOutageCouldBlockIsReplacedOrEnded(t *testing.T) {
	_, view := newConfirmedState("cbacba", 3, 6)
	state := confirmStamp(startOnLevel0Record(3, 2, 4, 5), 2, 4, 5).UpdateExclusions(view)
	require.Equal(t, 3, state.findExclusion(3).witnesses.proofCount)

	_, view = newConfirmedState("---", 3)
	require.Nil(t, confirmStamp(startOnLevel0Record(3, 2), 2).UpdateExclusions(view).findExclusion(3))
}

// The proof can arrive at a time when too few nodes qualify as new witnesses.
func TestProvenExclusionOutlastsTheLackOfNewWitnesses(t *testing.T) {
	state, view := newConfirmedState("cbacba", 3)
	state = Start(1, 2, Disk{Record: state.UpdateExclusions(view).SealExclusions(1).GetRecord(), LogPosition: 1})
	const rebootedContinuityID = 100
	state = confirmStamp(state, 2, 5, 6).HandleResponse(4, &pb.StampResponse{Stored: state.getStamp(), ContinuityId: rebootedContinuityID})
	clear(view.Responders)
	require.True(t, state.UpdateExclusions(view).IsCoveredSince(1, 3))
}

func TestUnsealedExclusionIsNoEvidenceAfterAReboot(t *testing.T) {
	state, view := newConfirmedState("----", 3)
	state = Start(1, 2, Disk{Record: state.UpdateExclusions(view).GetRecord(), LogPosition: 1})
	require.False(t, confirmStamp(state, 2, 4).SealExclusions(1).UpdateExclusions(view).IsCoveredSince(1, 3))
}

func TestEndingExclusionIsNoEvidenceForLevel0(t *testing.T) {
	state, view := newConfirmedState("----", 3)
	state, view.Peers[3] = state.UpdateExclusions(view).SealExclusions(1), ContactAlive
	ending := state.UpdateExclusions(view)
	require.Greater(t, ending.GetRecord().Exclusions[0].MinSequence, ending.GetBaseSequence())
}

func TestWitnessThatIsLostByForceEndsAnExclusion(t *testing.T) {
	state, view := newConfirmedState("----", 3)
	state, view.Peers[3] = state.UpdateExclusions(view).SealExclusions(1), ContactAlive
	ending := state.UpdateExclusions(view)
	require.True(t, ending.IsExcluded(3, testDescriptor))
	require.False(t, ending.AssumeLost(4).IsExcluded(3, testDescriptor))
}

// BenchmarkPlanDuringZoneOutage is one pollInterval of a node with 60 peers, in a cluster of 600.
func BenchmarkPlanDuringZoneOutage(b *testing.B) {
	state, view := newConfirmedState(strings.Repeat("abc", 200))
	table, now, contacts := contactTable{responseTimes: map[uint64]time.Time{}}, time.Now(), map[uint64]Contact{}
	for _, node := range view.Nodes[1:91] {
		table.responseTimes[node.Id] = now
		switch node.Zone {
		case "b":
			contacts[node.Id] = ContactSuspected
		case "c":
			contacts[node.Id] = ContactAlive
		}
	}
	table.setContacts(contacts, now.Add(-time.Minute))
	for b.Loop() {
		view = table.buildView(view.Nodes, state.listWitnesses(), now)
		state = state.UpdateExclusions(view).SealExclusions(1)
		state.listPolledNodes(view)
		state.listStampHolders(view)
	}
	require.Len(b, state.ListExcludedNodes(), 30)
}

// BenchmarkPlanWithKeptWitnesses has exclusions whose witnesses are no longer those that would be chosen, as while a repair changes the peers.
func BenchmarkPlanWithKeptWitnesses(b *testing.B) {
	state, view := newConfirmedState(strings.Repeat("abc", 333))
	view.Peers = map[uint64]Contact{}
	for _, node := range view.Nodes[1:46] {
		if node.Zone == "b" {
			view.Peers[node.Id] = ContactDown
		}
	}
	state = state.UpdateExclusions(view).SealExclusions(1)
	view.Peers[view.Nodes[500].Id] = ContactAlive
	for b.Loop() {
		state = state.UpdateExclusions(view)
	}
	require.Len(b, state.ListExcludedNodes(), 15)
}

func TestRelevantNodesDecideLikeAllNodesWhetherAnExclusionCanEnd(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	memberships := []pb.Membership{pb.Membership_MEMBERSHIP_ACTIVE, pb.Membership_MEMBERSHIP_ACTIVE, pb.Membership_MEMBERSHIP_DRAINING, pb.Membership_MEMBERSHIP_LOST}
	for range 5000 {
		state, view := newConfirmedState(strings.Repeat("abc", 1+random.IntN(6)))
		witnesses := witnessSet{continuityIDs: map[uint64]uint64{}}
		for _, node := range view.Nodes[1:] {
			node.Membership = memberships[random.IntN(len(memberships))]
			if random.IntN(2) == 0 {
				witnesses.continuityIDs[node.Id] = state.responses[node.Id].ContinuityId
			}
		}
		witnesses.proofCount = random.IntN(len(witnesses.continuityIDs) + 1)
		state.exclusions = []exclusion{{witnesses: witnesses}}
		require.Equal(t, state.canAlwaysEnd(witnesses, view.Nodes), state.canAlwaysEnd(witnesses, state.listRelevantNodes(view.Nodes)))
	}
}
