package admin

import (
	"maps"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// leaderSearchDelay outlasts a leadership transfer.
const leaderSearchDelay, maxLeaderSearchCount = 150 * time.Millisecond, 2

// searchMissingLeaders repeats the request to the voters of each partition that has a quorum of answers, and no leader among them.
// Nodes answer at different times, so the old and the new leader of a transfer can both answer as followers.
func (o *operation) searchMissingLeaders(s *statusCollection) {
	hasAnswered := func(member *pb.Member) bool { return s.answers[member.NodeId].GetNode() != nil }
	for range maxLeaderSearchCount {
		records := map[uint64]*pb.NodeRecord{}
		for _, route := range append(s.table.FindRoutes(position.All()), s.table.GetRoute(pb.SystemPartitionID)) {
			if route == nil || s.findLeader(route.Partition) != nil || !route.Partition.HasQuorum(hasAnswered) {
				continue
			}
			for _, member := range route.Partition.Members {
				if hasAnswered(member) {
					records[member.NodeId] = s.table.GetNode(member.NodeId)
				}
			}
		}
		if len(records) == 0 || wakeup.Sleep(o.ctx, leaderSearchDelay) != nil {
			return
		}
		o.queryNodes(s, slices.Collect(maps.Values(records)), retryNodeTimeout)
	}
}
