package admin

import (
	"cmp"
	"context"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// listUnansweredAddresses returns the endpoints and the addresses of known nodes at which no node has answered in s.
// A node there may have joined, and replaced a member, after the known nodes had stopped.
func (o *operation) listUnansweredAddresses(s *statusCollection) []string {
	addresses := slices.Clone(o.config.Endpoints)
	isAnswered := map[string]bool{}
	for _, node := range s.table.ListNodes() {
		addresses = append(addresses, node.Address)
		isAnswered[node.Address] = isAnswered[node.Address] || s.answers[node.Id] != nil
	}
	slices.Sort(addresses)
	return slices.DeleteFunc(slices.Compact(addresses), func(address string) bool { return isAnswered[address] })
}

// refreshFromUnansweredAddresses merges the directories at those addresses, and reports whether it merged one.
//
// A recovery of the system partition starts a new history, and the replaced nodes can continue the old one. Versions order
// the directories of one history only. So a directory from before the table's recovery is ignored, one that continues
// the table is merged, and any other is an error.
func (o *operation) refreshFromUnansweredAddresses(s *statusCollection) (hasMerged bool, err error) {
	defer o.resetTimeout(o.suspendTimeout())
	ctx, cancel := context.WithTimeout(o.ctx, nodeTimeout)
	defer cancel()
	lookups, _ := rpc.CallEach(o.listUnansweredAddresses(s), func(address string) (rpc.Lookup, error) {
		return o.discovery.FetchWholeDirectory(ctx, o.router.Pool, []wire.Target{{Address: address}})
	})
	// The latest recovery comes first, so that the result does not depend on the order of the addresses.
	slices.SortFunc(lookups, func(a, b rpc.Lookup) int {
		return cmp.Compare(findSystemDescriptor(b.Update).GetRecoveryEpoch(), findSystemDescriptor(a.Update).GetRecoveryEpoch())
	})
	for _, lookup := range lookups {
		if lookup.Update == nil || o.isFromBeforeRecovery(lookup.Update) {
			continue
		}
		if o.hasDiverged(lookup.Update) {
			return false, pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION,
				"the nodes at %s and at %s have different histories of the system partition, since a recovery has replaced one side; "+
					"compare `telwick cluster status` at each, stop the nodes that were replaced, and repeat the command",
				o.config.Endpoints[o.endpointIndex.Load()], lookup.Source.Address)
		}
		s.table.Apply(lookup.Update)
		hasMerged = true
	}
	return hasMerged, nil
}

// findSystemDescriptor returns nil if update, which may be nil, has no route of the system partition.
func findSystemDescriptor(update *pb.DirectoryUpdate) *pb.Descriptor {
	for _, route := range update.GetRoutes() {
		if route.GetPartition().GetPartitionId() == pb.SystemPartitionID {
			return route.Partition
		}
	}
	return nil
}

func (o *operation) getSystemRecoveryEpoch() uint64 {
	return o.router.Table.GetRoute(pb.SystemPartitionID).GetPartition().GetRecoveryEpoch()
}

// isFromBeforeRecovery reports whether the system route of update lacks a recovery that the table has.
func (o *operation) isFromBeforeRecovery(update *pb.DirectoryUpdate) bool {
	system := findSystemDescriptor(update)
	return system != nil && system.RecoveryEpoch < o.getSystemRecoveryEpoch()
}

// hasDiverged reports whether the whole directory update has a later recovery than the table but an
// earlier version, or has a later version but lacks a final loss. Neither happens within one history.
func (o *operation) hasDiverged(update *pb.DirectoryUpdate) bool {
	if update.Version < o.router.Table.GetVersion() {
		return findSystemDescriptor(update).GetRecoveryEpoch() > o.getSystemRecoveryEpoch()
	}
	return slices.ContainsFunc(update.Nodes, func(record *pb.NodeRecord) bool {
		return o.router.Table.GetNode(record.Id).IsLost() && !record.IsRemoved()
	})
}

// checkUnlistedSuccessors fails if a node that the directory lacks, or lists as decommissioned, has a newer replica than recovery
// knows of. A leader of the system partition does not rule that out, since it may itself have been recovered from an outdated node.
func (o *operation) checkUnlistedSuccessors(ctx context.Context, recovery *Recovery) error {
	silentAddresses, errs := rpc.CallEach(recovery.unansweredAddresses, func(address string) (string, error) {
		target, timeout := wire.Target{Address: address}, recovery.getProbeTimeout(address)
		describeCtx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		// A silent address cannot block a recovery, since it is usually that of a destroyed node.
		description, err := wire.MethodDescribe.Call(describeCtx, o.router.Pool, target, &pb.Empty{})
		if err != nil && describeCtx.Err() != nil && timeout == downNodeTimeout {
			return address, nil
		}
		return "", o.checkUnlistedSuccessor(ctx, recovery, target, description.GetNode().GetId())
	})
	if silentAddresses = slices.DeleteFunc(silentAddresses, func(address string) bool { return address == "" }); len(silentAddresses) > 0 {
		o.exchangeSilentAddresses(ctx, silentAddresses)
	}
	return cmp.Or(errs...)
}

// checkUnlistedSuccessor checks the node that has answered at target. nodeID is 0 if there is none.
func (o *operation) checkUnlistedSuccessor(ctx context.Context, recovery *Recovery, target wire.Target, nodeID uint64) error {
	if record := o.router.Table.GetNode(nodeID); nodeID == 0 || (record != nil && record.Membership != pb.Membership_MEMBERSHIP_DECOMMISSIONED) {
		return nil
	}
	statusCtx, cancelStatus := context.WithTimeout(ctx, nodeTimeout)
	defer cancelStatus()
	replicas, err := o.fetchReplicaReports(statusCtx, target, recovery.routes)
	if err != nil {
		return newPendingError("node %d at %s may have a newer replica of partition %d: %v", nodeID, target.Address, recovery.PartitionID, err)
	}
	for _, replica := range replicas {
		if slices.ContainsFunc(recovery.routes, func(route *pb.Route) bool { return isSuperseded(route.Partition, replica.Route.GetPartition()) }) {
			return pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION,
				"node %d at %s has a newer replica of partition %d than node %d, but the system partition was recovered without it; "+
					"stop the nodes that it had replaced and recover again with its endpoint, or stop it and salvage its records",
				nodeID, target.Address, recovery.PartitionID, recovery.SurvivorNodeID)
		}
	}
	return nil
}

// fetchReplicaReports returns the replicas in the status of target, which omits followers, and its replicas of routes
// and of unknown partitions, which may be their right sides.
func (o *operation) fetchReplicaReports(ctx context.Context, target wire.Target, routes []*pb.Route) ([]*pb.ReplicaReport, error) {
	answer, err := wire.MethodGetStatus.Call(ctx, o.router.Pool, target, &pb.Empty{})
	if err != nil {
		return nil, err
	}
	partitionIDs := slices.DeleteFunc(answer.ServingPartitionIds, func(partitionID uint64) bool {
		return o.router.Table.GetRoute(partitionID) != nil &&
			!slices.ContainsFunc(routes, func(route *pb.Route) bool { return route.Partition.PartitionId == partitionID })
	})
	replicas, errs := rpc.CallEach(partitionIDs, func(partitionID uint64) (*pb.ReplicaReport, error) {
		return wire.MethodGetReplica.Call(ctx, o.router.Pool, target, &pb.PartitionRequest{PartitionId: partitionID})
	})
	return append(answer.Replicas, replicas...), cmp.Or(errs...)
}

// isSuperseded reports whether other, which may be nil, is a later descriptor of some position of descriptor.
func isSuperseded(descriptor, other *pb.Descriptor) bool {
	return other.GetEpoch() > descriptor.Epoch && other.IsSystem() == descriptor.IsSystem() && !other.Interval().Intersect(descriptor.Interval()).IsEmpty()
}
