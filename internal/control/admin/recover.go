package admin

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
)

// Recovery describes the rebuilding of a partition from one replica.
type Recovery struct {
	PartitionID    uint64   `json:"partition_id"`
	SurvivorNodeID uint64   `json:"survivor_node_id"`
	LostNodeIDs    []uint64 `json:"lost_node_ids"`
	// Acknowledged writes to positions in [Start, End) after LastWriteTime may be lost. For the system
	// partition, they are changes of nodes and settings.
	Start position.Position `json:"start"`
	End   position.Position `json:"end"`
	// LastWriteTime is zero before the recovery, and if the survivor knows of no write.
	LastWriteTime time.Time `json:"last_write_time,omitzero"`
	// IsFromDirectory means that the system partition has no replica left. SurvivorNodeID is then the
	// node with the newest copy of the directory.
	IsFromDirectory bool `json:"from_directory,omitempty"`

	// routes holds the newest routes in [Start, End), and lostMemberNodeIDs their lost members.
	routes            []*pb.Route
	lostMemberNodeIDs []uint64
	// unansweredAddresses is the result of listUnansweredAddresses.
	unansweredAddresses []string
	// silentAddresses is the result of prefetchSilentAddresses.
	silentAddresses []string
	// uninformedNodeIDs is the result of listUninformedNodeIDs.
	uninformedNodeIDs []uint64
	hasSystemLeader   bool
	// rightSides holds the recoveries that precede this one. See planRightSides.
	rightSides []*Recovery
	// The other fields are those of RecoverRequest.
	supersededPartitionIDs []uint64
	outdatedLogNodeIDs     []uint64
	retainedStart          []byte
	isOnlyRetained         bool
	isContradicted         bool
}

func (r *Recovery) hasUnusableQuorum() bool {
	return r.isOnlyRetained || r.isContradicted || len(r.outdatedLogNodeIDs) > 0
}

// PlanRecovery returns what RecoverPartition would do, and changes nothing.
func (c *Client) PlanRecovery(ctx context.Context, partitionID uint64) (*Recovery, error) {
	return runOperation(ctx, c, func(o *operation) (*Recovery, error) { return o.planRecovery(partitionID) })
}

// RecoverPartition rebuilds a partition from the surviving member with the newest log, which can
// lose acknowledged writes. It refuses unless the lost voters leave no quorum, the others have lost a split or a move,
// contradicted replicas cannot be rebuilt, or the only voter has no evidence for its disk.
// If the survivor has missed splits, it also rebuilds their right sides that
// have no other survivor, and after a lost split those that have no quorum. It returns when the partition has a leader; repair then adds the other replicas.
func (c *Client) RecoverPartition(ctx context.Context, partitionID uint64) (*Recovery, error) {
	return runOperation(ctx, c, func(o *operation) (*Recovery, error) {
		takeSilentAddresses := o.prefetchSilentAddresses()
		recovery, err := o.planRecovery(partitionID)
		if err != nil {
			return nil, err
		}
		if err := o.executeRecovery(recovery, takeSilentAddresses); err != nil {
			return nil, err
		}
		_, err = o.waitForLeader(recovery.PartitionID)
		if err == nil && recovery.PartitionID == pb.SystemPartitionID && o.isLostQuorumAMinority(recovery) {
			err = o.finalizeLosses(recovery)
		}
		return recovery, err
	})
}

// executeRecovery sets the PartitionID and LastWriteTime of recovery.
func (o *operation) executeRecovery(recovery *Recovery, takeSilentAddresses func() []string) error {
	// The right sides come first: once the left side is recovered, they regain a quorum without a record of the loss.
	for _, right := range recovery.rightSides {
		if err := o.executeRecovery(right, takeSilentAddresses); err != nil {
			return err
		}
	}
	err := o.retry(func() error {
		recovery.silentAddresses = takeSilentAddresses()
		// Both checks wait for the destroyed nodes, so they run concurrently.
		successorErrors := make(chan error, 1)
		go func(ctx context.Context) { successorErrors <- o.checkUnlistedSuccessors(ctx, recovery) }(o.ctx)
		lossErr := o.confirmLosses(recovery)
		if err := cmp.Or(<-successorErrors, lossErr); err != nil {
			return err
		}
		if recovery.IsFromDirectory {
			_, err := rpc.CallNode(o.ctx, o.router, recovery.SurvivorNodeID, wire.MethodRebuildSystem, recovery.routes[0])
			return err
		}
		response, err := rpc.CallNode(o.ctx, o.router, recovery.SurvivorNodeID, wire.MethodRecover,
			&pb.RecoverRequest{PartitionId: recovery.PartitionID, Routes: recovery.routes, RetainedStart: recovery.retainedStart,
				IsOnlyRetained: recovery.isOnlyRetained, IsContradicted: recovery.isContradicted, OutdatedLogNodeIds: recovery.outdatedLogNodeIDs,
				SupersededPartitionIds: recovery.supersededPartitionIDs})
		if err != nil {
			return err
		}
		o.router.Table.MergeRoutes([]*pb.Route{response.Route})
		recovery.PartitionID = response.Route.GetPartition().GetPartitionId()
		if response.LastWriteTime > 0 {
			recovery.LastWriteTime = time.UnixMilli(response.LastWriteTime).UTC()
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, right := range recovery.rightSides {
		if right.LastWriteTime.Before(recovery.LastWriteTime) {
			recovery.LastWriteTime = right.LastWriteTime
		}
	}
	o.recordProgress()
	return nil
}

func (o *operation) planRecovery(partitionID uint64) (recovery *Recovery, err error) {
	if err := o.checkPartitionExists(partitionID); err != nil {
		return nil, err
	}
	hasAskedEndpoints := false
	// earlierLosses may have been declared at a node that a newer directory lists as removed, and that is no longer asked.
	var earlierLosses map[uint64]bool
	err = o.retry(func() error {
		knownNodes, knownVersion := o.router.Table.ListNodes(), o.router.Table.GetVersion()
		s := o.collectStatus()
		if !s.hasSystemLeader() && !hasAskedEndpoints {
			hasAskedEndpoints = true
			hasMerged, err := o.refreshFromUnansweredAddresses(s)
			if err != nil {
				return err
			}
			if hasMerged {
				earlierLosses, s = s.isLost, o.collectStatus()
			}
		}
		maps.Copy(s.isLost, earlierLosses)
		if recovery, err = o.chooseSurvivor(partitionID, s); err != nil {
			return err
		}
		if err := s.checkRoutesAreCurrent(recovery); err != nil {
			return err
		}
		if err := o.planRightSides(recovery, s); err != nil {
			return err
		}
		unansweredAddresses := o.listUnansweredAddresses(s)
		for _, planned := range append([]*Recovery{recovery}, recovery.rightSides...) {
			planned.unansweredAddresses, planned.hasSystemLeader = unansweredAddresses, s.hasSystemLeader()
			planned.uninformedNodeIDs = s.listUninformedNodeIDs(planned, knownNodes, knownVersion)
		}
		return nil
	})
	return recovery, err
}

// hasSystemLeader ignores a leader that a recovery has replaced.
func (s *statusCollection) hasSystemLeader() bool {
	leader := s.leaders[pb.SystemPartitionID]
	return leader != nil && leader.Route.GetPartition().GetRecoveryEpoch() >= s.table.GetRoute(pb.SystemPartitionID).GetPartition().GetRecoveryEpoch()
}

// checkRoutesAreCurrent needs a leader of the system partition, or an answer from every node. Otherwise the
// nodes that answer may all have been down since before the partition moved to the silent ones.
// If voters have lost a split or a move, the system partition may have been restored too, so its leader is not enough.
func (s *statusCollection) checkRoutesAreCurrent(recovery *Recovery) error {
	if s.hasSystemLeader() && !recovery.hasUnusableQuorum() {
		return nil
	}
	var silentIDs []uint64
	for _, node := range s.table.ListNodes() {
		if s.answers[node.Id] == nil && !node.IsRemoved() && !s.isNodeLost(node.Id) {
			silentIDs = append(silentIDs, node.Id)
		}
	}
	if len(silentIDs) == 0 {
		return nil
	}
	return newPendingError("partition %d may have moved to nodes %v, which do not answer; start them, or use `telwick node declare-lost --force`", recovery.PartitionID, silentIDs)
}

// chooseSurvivor needs an answer from every member that is not lost, since any may have the newest log.
func (o *operation) chooseSurvivor(partitionID uint64, s *statusCollection) (*Recovery, error) {
	o.fetchRemovalRoutes(partitionID, s)
	descriptor := o.router.Table.GetRoute(partitionID).Partition
	if survivor, isFound := s.mapContradictedSurvivors()[partitionID]; isFound {
		recovery := &Recovery{PartitionID: partitionID, SurvivorNodeID: survivor.nodeID, isContradicted: true}
		_, recovery.LostNodeIDs = s.divideMembers(descriptor.Members)
		return recovery, recovery.describeSpan(survivor.descriptor.Interval(), s)
	}
	candidates := descriptor.Members
	recovery := &Recovery{
		PartitionID: partitionID, outdatedLogNodeIDs: s.mapOutdatedLogs()[partitionID], isOnlyRetained: s.isOnlyRetained(descriptor, descriptor.Interval().Start),
	}
	if descriptor.HasQuorum(s.isSurvivor) && !recovery.hasUnusableQuorum() {
		if !slices.Contains(s.listFencedSoleVoters(), partitionID) {
			return s.chooseRetainedSpan(partitionID, s.newRecoveryRefusal(descriptor))
		}
		candidates = descriptor.ListVoters()
	}
	survivorNodeIDs, lostNodeIDs := s.divideMembers(candidates)
	recovery.LostNodeIDs = lostNodeIDs
	reports, err := o.queryMembers(descriptor, survivorNodeIDs)
	if err != nil {
		return nil, err
	}
	newest := recovery.chooseNewestReplica(descriptor, reports)
	switch {
	case newest != nil:
		return recovery, recovery.describeSpan(newest.Route.Partition.Interval(), s)
	case descriptor.IsSystem():
		recovery.IsFromDirectory, recovery.SurvivorNodeID = true, s.findNewestDirectory()
		if recovery.SurvivorNodeID == 0 {
			return nil, newPendingError("no node with a copy of the directory answers")
		}
		return recovery, recovery.describeSpan(descriptor.Interval(), s)
	case len(survivorNodeIDs) == 0:
		return nil, pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, "every voter of partition %d is lost; restore an export into a new cluster", partitionID)
	}
	return s.chooseRetainedSpan(partitionID, newPendingError(
		"nodes %v serve no replica of partition %d; recover the partitions before it first, and if that does not help, restore an export into a new cluster",
		survivorNodeIDs, partitionID))
}

// memberReport is the answer of the running replica on nodeID to GetReplica.
type memberReport struct {
	*pb.ReplicaReport
	nodeID uint64
}

// queryMembers omits the nodes of nodeIDs that serve no replica of the partition.
func (o *operation) queryMembers(descriptor *pb.Descriptor, nodeIDs []uint64) (reports []memberReport, err error) {
	for _, nodeID := range nodeIDs {
		report, err := o.queryReplica(descriptor.PartitionId, nodeID)
		if pb.HasCode(err, pb.Code_CODE_NOT_OWNER) {
			continue
		} else if err != nil {
			return nil, newPendingError("node %d is not lost and may have the newest log of partition %d: %v", nodeID, descriptor.PartitionId, err)
		}
		if report.Route.Partition.GetEpoch() > descriptor.Epoch {
			return nil, newPendingError("node %d has a newer descriptor of partition %d", nodeID, descriptor.PartitionId)
		}
		reports = append(reports, memberReport{report, nodeID})
	}
	return reports, nil
}

// chooseNewestReplica sets r.SurvivorNodeID and returns that node's report, or nil if reports is empty.
func (r *Recovery) chooseNewestReplica(descriptor *pb.Descriptor, reports []memberReport) (newest *pb.ReplicaReport) {
	for _, report := range reports {
		if r.isSupersededByOutdatedLog(report, reports) {
			continue
		}
		// A voter wins a tie, since a learner's log may hold its own removal, at which a recovery stops.
		order := cmp.Or(cmp.Compare(report.LastTerm, newest.GetLastTerm()), cmp.Compare(report.LastIndex, newest.GetLastIndex()))
		if len(r.outdatedLogNodeIDs) > 0 {
			// The outdated log has the highest term, although a replica with a later descriptor has more of the writes.
			order = cmp.Or(cmp.Compare(report.Route.Partition.GetEpoch(), newest.GetRoute().GetPartition().GetEpoch()), order)
		}
		if order > 0 || (order == 0 && descriptor.FindMemberOnNode(report.nodeID).Role != pb.Role_ROLE_LEARNER) {
			newest, r.SurvivorNodeID = report.ReplicaReport, report.nodeID
		}
	}
	return newest
}

// fetchRemovalRoutes asks the members that serve no replica for their routes. One that a move has removed may
// be the only node left that knows the partition's later members.
func (o *operation) fetchRemovalRoutes(partitionID uint64, s *statusCollection) {
	for epoch := uint64(0); s.table.GetRoute(partitionID).Partition.Epoch > epoch; {
		descriptor := s.table.GetRoute(partitionID).Partition
		epoch = descriptor.Epoch
		for _, member := range descriptor.Members {
			if s.answers[member.NodeId] == nil || s.isServing[replicaKey{partitionID, member.NodeId}] {
				continue
			}
			if _, err := o.queryReplica(partitionID, member.NodeId); err != nil {
				s.table.MergeRoutes(pb.ToError(err).Routes)
			}
		}
	}
}

// chooseRetainedSpan plans the recovery of an interval without a quorum from the newest records that a member retains
// of it, or else returns errNotFound. The interval's route has partitionID, or stands for an unreported right side of it.
func (s *statusCollection) chooseRetainedSpan(partitionID uint64, errNotFound error) (*Recovery, error) {
	recovery := &Recovery{PartitionID: partitionID}
	var newestVersion uint64
	var recovered position.Interval
	for _, part := range s.listRetainedParts() {
		if part.descriptor.PartitionId != partitionID || part.nextVersion <= newestVersion {
			continue
		}
		if isOnlyRetained := s.isOnlyRetained(part.descriptor, part.interval.Start); isOnlyRetained || !part.descriptor.HasQuorum(s.isSurvivor) {
			recovery.isOnlyRetained = isOnlyRetained
			newestVersion, recovered, recovery.SurvivorNodeID = part.nextVersion, part.interval, part.nodeID
			_, recovery.LostNodeIDs = s.divideMembers(part.descriptor.Members)
		}
	}
	if recovered.IsEmpty() {
		return nil, errNotFound
	}
	recovery.retainedStart = recovered.Start.Encode()
	return recovery, recovery.describeSpan(recovered, s)
}

// retainedPart is the part of a node's retained span that one descriptor owns.
type retainedPart struct {
	nodeID, nextVersion uint64
	descriptor          *pb.Descriptor
	interval            position.Interval
}

// listRetainedParts returns the parts whose node is a member and is not lost, in the order of the node IDs.
func (s *statusCollection) listRetainedParts() (parts []retainedPart) {
	for _, nodeID := range slices.Sorted(maps.Keys(s.answers)) {
		for _, span := range s.answers[nodeID].RetainedSpans {
			for unread := span.Interval(); !unread.IsEmpty(); {
				route, located := s.table.LocateInterval(unread.Start)
				if route != nil && route.Partition.FindMemberOnNode(nodeID) != nil && !s.isNodeLost(nodeID) {
					parts = append(parts, retainedPart{nodeID, span.State.GetApplied().GetNextVersion(), route.Partition, located.Intersect(unread)})
				}
				unread.Start = located.End
			}
		}
	}
	return parts
}

// newRecoveryRefusal returns the error for a descriptor whose majority is not lost.
func (s *statusCollection) newRecoveryRefusal(descriptor *pb.Descriptor) error {
	outdatedLogs, contradicted := s.mapOutdatedLogs(), s.mapContradictedSurvivors()
	for _, replica := range s.listReplicas() {
		left := replica.Route.GetPartition()
		isRightSide := !left.IsSystem() && !descriptor.IsSystem() && left.Interval().Contains(descriptor.Interval().Start)
		_, isContradicted := contradicted[left.PartitionId]
		if isRightSide && (isContradicted || outdatedLogs[left.PartitionId] != nil) && s.findLeader(descriptor) == nil {
			return pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION,
				"recover partition %d first: its log has lost the split that created partition %d", left.PartitionId, descriptor.PartitionId)
		}
	}
	voterNodeIDs, _ := s.divideMembers(descriptor.ListVoters())
	return pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION,
		"partition %d needs no recovery while a majority of its voters, on nodes %v, can return; restart them, or use `telwick node declare-lost --force`",
		descriptor.PartitionId, voterNodeIDs)
}

// isOnlyRetained reports whether descriptor has a quorum that is not lost, but each such voter reports that it has no replica at p.
func (s *statusCollection) isOnlyRetained(descriptor *pb.Descriptor, p position.Position) bool {
	return !descriptor.IsSystem() && descriptor.HasQuorum(s.isSurvivor) && !slices.ContainsFunc(descriptor.ListVoters(), func(member *pb.Member) bool {
		return s.isSurvivor(member) && !reportsNoReplica(s.answers[member.NodeId], p)
	})
}

// reportsNoReplica reports whether answer, which may be nil, proves that its node has no replica of a data partition at p.
func reportsNoReplica(answer *pb.StatusReport, p position.Position) bool {
	return slices.ContainsFunc(answer.GetRetainedSpans(), func(span *pb.RetainedSpan) bool { return span.Interval().Contains(p) }) ||
		slices.ContainsFunc(answer.GetAbsentReplicas(), func(absent *pb.Descriptor) bool { return !absent.IsSystem() && absent.Interval().Contains(p) })
}

// describeSpan fills in the partitions that now own interval, which the survivor holds. The
// survivor gives up each one that has another member, so those members must answer.
func (r *Recovery) describeSpan(interval position.Interval, s *statusCollection) error {
	r.Start, r.End = interval.Start, interval.End
	r.routes = []*pb.Route{s.table.GetRoute(r.PartitionID)}
	if r.PartitionID != pb.SystemPartitionID {
		r.routes = s.table.FindRoutes(interval)
	}
	for _, route := range r.routes {
		for _, member := range route.Partition.Members {
			nodeID := member.NodeId
			if !s.isNodeLost(nodeID) && s.answers[nodeID] == nil {
				return newPendingError("node %d is not lost and may have the newest log of partition %d, but does not answer", nodeID, route.Partition.PartitionId)
			}
			if s.isNodeLost(nodeID) && !slices.Contains(r.lostMemberNodeIDs, nodeID) {
				r.lostMemberNodeIDs = append(r.lostMemberNodeIDs, nodeID)
			}
		}
	}
	return nil
}

func (s *statusCollection) isSurvivor(member *pb.Member) bool { return !s.isNodeLost(member.NodeId) }

func (s *statusCollection) divideMembers(members []*pb.Member) (survivorNodeIDs, lostNodeIDs []uint64) {
	for _, member := range members {
		if s.isSurvivor(member) {
			survivorNodeIDs = append(survivorNodeIDs, member.NodeId)
		} else {
			lostNodeIDs = append(lostNodeIDs, member.NodeId)
		}
	}
	return survivorNodeIDs, lostNodeIDs
}

// findNewestDirectory returns the node with the newest directory, or 0. Ties go to the lowest ID, so
// that concurrent commands choose the same node.
func (s *statusCollection) findNewestDirectory() (newestID uint64) {
	for _, nodeID := range slices.Sorted(maps.Keys(s.answers)) {
		if !s.isNodeLost(nodeID) && s.answers[nodeID].DirectoryVersion > s.answers[newestID].GetDirectoryVersion() {
			newestID = nodeID
		}
	}
	return newestID
}

func (s *statusCollection) isNodeLost(nodeID uint64) bool {
	return s.isLost[nodeID] || s.table.GetNode(nodeID).IsLost()
}
