package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
)

// stopCheckDuration is how long CheckStop repeats a negative check, which a leadership transfer or a
// split causes for a moment.
const stopCheckDuration = time.Second

// catchUpPollInterval spaces the requests to a replica that lacks entries.
const catchUpPollInterval = 50 * time.Millisecond

// StopRisk is a partition that would have no caught-up quorum.
type StopRisk struct {
	PartitionID  uint64
	VoterNodeIDs []uint64
	// RemainingNodeIDs holds the voters that stay, have caught up and reach each other.
	RemainingNodeIDs []uint64
	// MinorityNodeIDs holds the voters that would lose their lease, because over half of the cluster would be down.
	MinorityNodeIDs []uint64
}

// CheckStop returns the partitions, the system partition included, that have no caught-up quorum
// without nodeIDs. It needs no quorum.
func (c *Client) CheckStop(ctx context.Context, nodeIDs []uint64) ([]StopRisk, error) {
	return runOperation(ctx, c, func(o *operation) (risks []StopRisk, err error) {
		for _, nodeID := range nodeIDs {
			if _, err := o.findNode(nodeID); err != nil {
				return nil, err
			}
		}
		endTime := time.Now().Add(o.getStopCheckDuration())
		err = o.retry(func() error {
			s := o.collectStatus()
			risks = s.findStopRisks(o.findCaughtUpReplicas(s, nodeIDs), s.findMinorityNodes(nodeIDs))
			if len(risks) > 0 && time.Now().Before(endTime) {
				return newPendingError("%d partitions have no caught-up quorum", len(risks))
			}
			return cmp.Or(o.ctx.Err(), checkCoverage(s.summarize().Partitions))
		})
		return risks, err
	})
}

// listAllRoutes includes the system partition, and no abandoned interval.
func listAllRoutes(table *directory.Table) []*pb.Route {
	routes := append(table.FindRoutes(position.All()), table.GetRoute(pb.SystemPartitionID))
	return slices.DeleteFunc(routes, func(route *pb.Route) bool { return route.GetPartition().IsAbandoned() })
}

// findCaughtUpReplicas returns the replicating voters outside stoppingIDs. Those of a partition that
// loses a voter must also show that they have every entry that the leader had applied.
func (o *operation) findCaughtUpReplicas(s *statusCollection, stoppingIDs []uint64) map[replicaKey]bool {
	isStopping := func(nodeID uint64) bool { return slices.Contains(stoppingIDs, nodeID) }
	isCaughtUp := map[replicaKey]bool{}
	var unconfirmed []replicaKey
	for _, route := range listAllRoutes(s.table) {
		partitionID, voterIDs := route.GetPartition().GetPartitionId(), route.GetPartition().ListVoterNodeIDs()
		for _, nodeID := range voterIDs {
			switch key := (replicaKey{partitionID, nodeID}); {
			case isStopping(nodeID) || s.leaders[partitionID] == nil || !s.isReplicating(partitionID, nodeID):
			case slices.ContainsFunc(voterIDs, isStopping):
				unconfirmed = append(unconfirmed, key)
			default:
				isCaughtUp[key] = true
			}
		}
	}
	// A leader sends entries to one follower in batches. Under writes, some follower therefore lacks
	// the latest entry at any instant, so each gets time to reach the index in s.
	for endTime := time.Now().Add(o.getStopCheckDuration()); len(unconfirmed) > 0; {
		reports, errs := rpc.CallEach(unconfirmed, func(key replicaKey) (*pb.ReplicaReport, error) {
			ctx, cancel := context.WithTimeout(o.ctx, nodeTimeout)
			defer cancel()
			return wire.MethodGetReplica.Call(ctx, o.router.Pool, s.getTarget(key.nodeID), &pb.PartitionRequest{PartitionId: key.partitionID})
		})
		var lagging []replicaKey
		for i, key := range unconfirmed {
			isCaughtUp[key] = errs[i] == nil && hasCaughtUp(reports[i], s.leaders[key.partitionID])
			if errs[i] == nil && reports[i].LastIndex < s.leaders[key.partitionID].AppliedIndex {
				lagging = append(lagging, key)
			}
		}
		if len(lagging) == 0 || !time.Now().Before(endTime) || wakeup.Sleep(o.ctx, catchUpPollInterval) != nil {
			break
		}
		unconfirmed = lagging
	}
	return isCaughtUp
}

func (o *operation) getStopCheckDuration() time.Duration {
	return min(stopCheckDuration, o.config.Timeout/4)
}

func hasCaughtUp(replica, leader *pb.ReplicaReport) bool {
	return !replica.IsFenced && replica.Route.GetLeaderNodeId() != 0 && replica.Route.GetTerm() >= leader.Route.GetTerm() &&
		replica.LastIndex >= leader.AppliedIndex
}

// findMinorityNodes returns the answering nodes outside stoppingIDs that cannot renew a lease by themselves without those.
func (s *statusCollection) findMinorityNodes(stoppingIDs []uint64) map[uint64]bool {
	isStaying := func(nodeID uint64) bool { return s.answers[nodeID] != nil && !slices.Contains(stoppingIDs, nodeID) }
	isMinority := map[uint64]bool{}
	membership := s.table.FindLeaseMembership()
	if !membership.CanRenew(isStaying) || !s.addLeaseCandidates(membership.Members, stoppingIDs).CanRenew(isStaying) {
		for nodeID := range s.answers {
			if isStaying(nodeID) {
				isMinority[nodeID] = true
			}
		}
	}
	return isMinority
}

// addLeaseCandidates returns members with each of nodeIDs that the controller may admit between the check and the stop.
func (s *statusCollection) addLeaseCandidates(members pb.LeaseSet, nodeIDs []uint64) pb.LeaseSet {
	memberIDs := members.ListNodeIDs()
	return pb.NewLeaseSet(slices.DeleteFunc(s.table.ListNodes(), func(node *pb.NodeRecord) bool {
		isCandidate := slices.Contains(nodeIDs, node.Id) && s.answers[node.Id] != nil && node.IsActive()
		return !isCandidate && !slices.Contains(memberIDs, node.Id)
	}))
}

func (s *statusCollection) findStopRisks(isCaughtUp map[replicaKey]bool, isMinority map[uint64]bool) (risks []StopRisk) {
	reports := s.collectHealth()
	isSuspected := func(nodeID, peerID uint64) bool {
		return slices.Contains(reports[nodeID].GetSuspectedPeerIds(), peerID)
	}
	for _, route := range listAllRoutes(s.table) {
		descriptor := route.GetPartition()
		voterIDs := slices.Sorted(slices.Values(descriptor.ListVoterNodeIDs()))
		var remainingIDs, minorityIDs []uint64
		for _, nodeID := range voterIDs {
			isCut := func(otherID uint64) bool { return isSuspected(nodeID, otherID) || isSuspected(otherID, nodeID) }
			if isMinority[nodeID] {
				minorityIDs = append(minorityIDs, nodeID)
			} else if isCaughtUp[replicaKey{descriptor.PartitionId, nodeID}] && !slices.ContainsFunc(remainingIDs, isCut) {
				remainingIDs = append(remainingIDs, nodeID)
			}
		}
		if !descriptor.HasQuorum(func(member *pb.Member) bool { return slices.Contains(remainingIDs, member.NodeId) }) {
			risks = append(risks, StopRisk{descriptor.PartitionId, voterIDs, remainingIDs, minorityIDs})
		}
	}
	return risks
}
