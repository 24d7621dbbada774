package directory_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

const hashCount = 32

func newRoute(partitionID, epoch uint64, interval position.Interval) *pb.Route {
	descriptor := pb.NewDescriptor(partitionID, interval, []uint64{1, 2, 3})
	descriptor.Epoch = epoch
	return &pb.Route{Partition: descriptor}
}

// drawHistory returns every route of a random sequence of splits and moves, oldest first.
func drawHistory(t *rapid.T) []*pb.Route {
	current := []*pb.Route{newRoute(2, 1, position.All())}
	history := slices.Clone(current)
	for range rapid.IntRange(0, 20).Draw(t, "changeCount") {
		bound := position.New(rapid.Uint64Range(0, hashCount).Draw(t, "hash"), nil)
		index := slices.IndexFunc(current, func(r *pb.Route) bool { return r.Partition.Interval().Contains(bound) })
		parent := current[index].Partition
		interval := parent.Interval()
		if bound != interval.Start && rapid.Bool().Draw(t, "isSplit") {
			right := newRoute(uint64(len(current)+2), parent.Epoch+1, position.Interval{Start: bound, End: interval.End})
			current, history = append(current, right), append(history, right)
			interval.End = bound
		}
		current[index] = newRoute(parent.PartitionId, parent.Epoch+1, interval)
		history = append(history, current[index])
	}
	return history
}

func requireNewestRoutes(t *rapid.T, table *directory.Table, merged []*pb.Route) {
	var distinct []*pb.Route
	for hash := range uint64(hashCount + 1) {
		p := position.New(hash, nil)
		var expected *pb.Route
		for _, route := range merged {
			if route.Partition.Interval().Contains(p) && route.Partition.Epoch > expected.GetPartition().GetEpoch() {
				expected = route
			}
		}
		actual, interval := table.LocateInterval(p)
		require.Same(t, expected, actual, "hash %d", hash)
		require.True(t, interval.Contains(p))
		require.Same(t, expected, table.LocateKey(hash, []byte("key")))
		if expected != nil && !slices.Contains(distinct, expected) {
			distinct = append(distinct, expected)
		}
	}
	require.Equal(t, distinct, table.FindRoutes(position.All()))
}

func TestLocateReturnsHighestEpochInAnyMergeOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table := directory.New()
		routes := rapid.Permutation(drawHistory(t)).Draw(t, "routes")
		for i := range routes {
			table.MergeRoutes(routes[i : i+1])
			requireNewestRoutes(t, table, routes[:i+1])
			require.False(t, table.MergeRoutes(routes[:i+1]), "known routes changed the table")
		}
	})
}

func TestFollowerOfDeltasMatchesSource(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		source, follower := directory.New(), directory.New()
		history := drawHistory(t)
		for i := range history {
			if rapid.Bool().Draw(t, "hasEarlyHint") {
				source.MergeRoutes([]*pb.Route{rapid.SampledFrom(history).Draw(t, "hint")})
			}
			source.Apply(&pb.DirectoryUpdate{Version: uint64(i + 1), Routes: history[i : i+1], Nodes: []*pb.NodeRecord{{Id: uint64(i)}}})
			if i == len(history)-1 || rapid.Bool().Draw(t, "isFetched") {
				follower.Apply(source.ExportSince(follower.GetVersion()))
			}
		}
		requireNewestRoutes(t, follower, history)
		require.True(t, proto.Equal(source.Export(), follower.Export()))
		require.Empty(t, source.ExportSince(source.GetVersion()).Nodes)
	})
}

func TestLeaderHintFollowsTerm(t *testing.T) {
	table := directory.New()
	for _, step := range []struct {
		name                string
		epoch, term, leader uint64
		expectedChange      bool
		expectedLeader      uint64
	}{
		{"no leader", 2, 5, 0, true, 0},
		{"leader of the same term", 2, 5, 1, true, 1},
		{"older term", 2, 4, 2, false, 1},
		{"newer term with an older epoch", 1, 6, 3, true, 3},
		{"newer epoch with an older term", 3, 5, 1, true, 3},
	} {
		route := newRoute(2, step.epoch, position.All())
		route.Term, route.LeaderNodeId = step.term, step.leader
		require.Equal(t, step.expectedChange, table.MergeRoutes([]*pb.Route{route}), step.name)
		require.Equal(t, step.expectedLeader, table.Locate(position.Start()).LeaderNodeId, step.name)
	}
}

func TestSystemAndMalformedRoutesOwnNoPosition(t *testing.T) {
	table := directory.New()
	system := newRoute(pb.SystemPartitionID, 9, position.All())
	table.MergeRoutes([]*pb.Route{nil, {}, {Partition: &pb.Descriptor{PartitionId: 2, Start: []byte{7}}}, system})
	require.Nil(t, table.Locate(position.Start()))
	require.Same(t, system, table.GetRoute(pb.SystemPartitionID))
	require.Equal(t, []*pb.Route{system}, table.Export().Routes)
}

func TestOlderUpdateKeepsNodesAndSettings(t *testing.T) {
	table := directory.New()
	table.Apply(&pb.DirectoryUpdate{Version: 2, Nodes: []*pb.NodeRecord{{Id: 1, Address: "new"}}, Settings: map[string]string{"balancer": "off"}})
	table.Apply(&pb.DirectoryUpdate{Version: 1, Nodes: []*pb.NodeRecord{{Id: 1, Address: "old"}}, Settings: map[string]string{"balancer": "on"}})
	require.Equal(t, "new", table.GetNode(1).Address)
	require.Equal(t, "off", table.GetSetting("balancer"))
	require.EqualValues(t, 2, table.GetVersion())
}

func BenchmarkTableWith50000Partitions(b *testing.B) {
	const partitionCount = 50_000
	update := &pb.DirectoryUpdate{Version: 1}
	for i := range uint64(partitionCount) {
		update.Routes = append(update.Routes, newRoute(i+2, 1, position.Segment(i, partitionCount)))
	}
	encoded, err := proto.Marshal(update)
	require.NoError(b, err)
	table := directory.New()
	table.Apply(update)
	b.Run("DecodeAndApply", func(b *testing.B) {
		for b.Loop() {
			decoded := &pb.DirectoryUpdate{}
			require.NoError(b, proto.Unmarshal(encoded, decoded))
			directory.New().Apply(decoded)
		}
	})
	b.Run("LocateKey", func(b *testing.B) {
		for hash := uint64(0); b.Loop(); hash += 0x9e3779b97f4a7c15 {
			table.LocateKey(hash, nil)
		}
	})
	b.Run("Split", func(b *testing.B) {
		for i := uint64(1); b.Loop(); i++ {
			route, interval := table.LocateInterval(position.New(i*0x9e3779b97f4a7c15, nil))
			interval.Start, _ = interval.FindMidpoint()
			table.MergeRoutes([]*pb.Route{newRoute(partitionCount+2+i, route.Partition.Epoch+1, interval)})
		}
	})
}

func TestListRecoveredRoutesCoversDataAndSystemPartitions(t *testing.T) {
	table, left, right := directory.New(), position.Segment(0, 2), position.Segment(1, 2)
	table.MergeRoutes([]*pb.Route{newRoute(pb.SystemPartitionID, 1, position.All()), newRoute(2, 1, left), newRoute(3, 1, right)})
	require.Empty(t, table.ListRecoveredRoutes())

	system, data := newRoute(pb.SystemPartitionID, 2, position.All()), newRoute(3, 2, right)
	system.Partition.RecoveryEpoch, data.Partition.RecoveryEpoch = 2, 2
	table.MergeRoutes([]*pb.Route{system})
	require.Equal(t, []*pb.Route{system}, table.ListRecoveredRoutes())
	table.MergeRoutes([]*pb.Route{data, newRoute(2, 2, left)})
	require.Equal(t, []*pb.Route{data, system}, table.ListRecoveredRoutes())
}

func TestListNodesOrdersByID(t *testing.T) {
	table, nodes := directory.New(), []*pb.NodeRecord{{Id: 1}, {Id: 2, IsDown: true}, {Id: 3}}
	table.Apply(&pb.DirectoryUpdate{Version: 1, Nodes: []*pb.NodeRecord{nodes[2], {Id: 2}}})
	table.Apply(&pb.DirectoryUpdate{Version: 2, Nodes: []*pb.NodeRecord{nodes[1], nodes[0]}})
	require.Equal(t, nodes, table.ListNodes())
	require.Equal(t, nodes[:2], table.ExportSince(1).Nodes)
}

func TestShareMembersMergesOnlyEqualMembers(t *testing.T) {
	update := &pb.DirectoryUpdate{Routes: []*pb.Route{newRoute(2, 1, position.All()), newRoute(3, 1, position.All()), {}}}
	first, second := update.Routes[0].Partition, update.Routes[1].Partition
	second.Members[1].Role, second.Members[2].IsForcedLost = pb.Role_ROLE_LEARNER, true
	expected := proto.CloneOf(update)
	directory.ShareMembers(update.Routes)
	require.True(t, proto.Equal(expected, update))
	require.Same(t, first.Members[0], second.Members[0])
}

func TestLeaderHintFromBeforeARecoveryIsIgnored(t *testing.T) {
	replaced, recovered := newRoute(2, 1, position.All()), newRoute(2, 9, position.All())
	replaced.LeaderNodeId, replaced.Term = 1, 1<<40
	recovered.LeaderNodeId, recovered.Term, recovered.Partition.RecoveryEpoch = 3, 7, 9
	table := directory.New()
	for _, route := range []*pb.Route{replaced, recovered, replaced} {
		table.MergeRoutes([]*pb.Route{route})
	}
	require.EqualValues(t, 3, table.GetRoute(2).LeaderNodeId)
}
