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

// refreshFromUnansweredAddresses merges the directories at those addresses, and reports whether it got one.
func (o *operation) refreshFromUnansweredAddresses(s *statusCollection) (hasAnswer bool) {
	defer o.resetTimeout(o.suspendTimeout())
	ctx, cancel := context.WithTimeout(o.ctx, nodeTimeout)
	defer cancel()
	_, errs := rpc.CallEach(o.listUnansweredAddresses(s), func(address string) (rpc.Lookup, error) {
		return o.discovery.RefreshDirectory(ctx, o.router.Pool, []wire.Target{{Address: address}}, nil)
	})
	return slices.Contains(errs, nil)
}

// checkUnlistedSuccessors fails if a node that the directory lacks, or lists as decommissioned, has a newer replica than recovery
// knows of. A leader of the system partition does not rule that out, since it may itself have been recovered from an outdated node.
func (o *operation) checkUnlistedSuccessors(ctx context.Context, recovery *Recovery) error {
	_, errs := rpc.CallEach(recovery.unansweredAddresses, func(address string) (struct{}, error) {
		return struct{}{}, o.checkUnlistedSuccessor(ctx, recovery, wire.Target{Address: address})
	})
	return cmp.Or(errs...)
}

func (o *operation) checkUnlistedSuccessor(ctx context.Context, recovery *Recovery, target wire.Target) error {
	describeCtx, cancelDescribe := context.WithTimeout(ctx, downNodeTimeout)
	defer cancelDescribe()
	// A silent address cannot block a recovery, since it is usually that of a destroyed node.
	description, _ := wire.MethodDescribe.Call(describeCtx, o.router.Pool, target, &pb.Empty{})
	nodeID := description.GetNode().GetId()
	if record := o.router.Table.GetNode(nodeID); nodeID == 0 || (record != nil && record.Membership != pb.Membership_MEMBERSHIP_DECOMMISSIONED) {
		return nil
	}
	statusCtx, cancelStatus := context.WithTimeout(ctx, nodeTimeout)
	defer cancelStatus()
	answer, err := wire.MethodGetStatus.Call(statusCtx, o.router.Pool, target, &pb.Empty{})
	if err != nil {
		return newPendingError("node %d at %s may have a newer replica of partition %d: %v", nodeID, target.Address, recovery.PartitionID, err)
	}
	for _, replica := range answer.Replicas {
		if slices.ContainsFunc(recovery.routes, func(route *pb.Route) bool { return isSuperseded(route.Partition, replica.Route.GetPartition()) }) {
			return pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION,
				"node %d at %s has a newer replica of partition %d than node %d, but the system partition was recovered without it; "+
					"stop the nodes that it had replaced and recover again with its endpoint, or stop it and salvage its records",
				nodeID, target.Address, recovery.PartitionID, recovery.SurvivorNodeID)
		}
	}
	return nil
}

// isSuperseded reports whether other, which may be nil, is a later descriptor of some position of descriptor.
func isSuperseded(descriptor, other *pb.Descriptor) bool {
	return other.GetEpoch() > descriptor.Epoch && other.IsSystem() == descriptor.IsSystem() && !other.Interval().Intersect(descriptor.Interval()).IsEmpty()
}
