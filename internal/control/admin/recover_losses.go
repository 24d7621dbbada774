package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// maxLeaseWaitCount bounds the waits for lost nodes that keep renewing their leases.
const maxLeaseWaitCount = 4

// confirmLosses tells the survivor, which checks the quorum too, of the losses. It fails if a lost
// node answers, and waits until the lost nodes have stopped serving if they are a minority that is only cut off.
// Before the recovery of a data partition, the losses of such a minority must be final.
func (o *operation) confirmLosses(recovery *Recovery) error {
	for range maxLeaseWaitCount {
		responses, err := o.declareLossesAtSurvivor(recovery)
		if err != nil || !o.isLostQuorumAMinority(recovery) {
			return err
		}
		if recovery.PartitionID != pb.SystemPartitionID {
			if err := checkLossesAreFinal(recovery, responses); err != nil {
				return err
			}
			o.broadcastLosses(recovery)
		}
		// A node with a provisional loss can renew its lease during the wait, so the survivor is asked again.
		if err := o.waitForLeaseExpiry(responses); err != nil || getRemainingLease(responses) == 0 || !slices.ContainsFunc(responses, (*pb.LossResponse).GetIsProvisional) {
			return err
		}
		o.resetTimeout(max(o.config.Timeout, lossAttemptTimeout))
	}
	return pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION,
		"nodes %v were declared lost, but one still reaches another node at times, and may serve partition %d; stop them first", recovery.lostMemberNodeIDs, recovery.PartitionID)
}

// declareLossesAtSurvivor returns a response for each lost member, and fails if one of them answers.
func (o *operation) declareLossesAtSurvivor(recovery *Recovery) ([]*pb.LossResponse, error) {
	responses, errs := rpc.CallEach(recovery.lostMemberNodeIDs, func(nodeID uint64) (*pb.LossResponse, error) {
		ctx, cancel := context.WithTimeout(o.ctx, recovery.getProbeTimeout(o.router.Table.GetNode(nodeID).GetAddress()))
		defer cancel()
		if o.isAnswering(ctx, nodeID) {
			return nil, pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION,
				"node %d was declared lost but still runs at %s, and may serve partition %d; stop it first", nodeID, o.router.Table.GetNode(nodeID).GetAddress(), recovery.PartitionID)
		}
		return o.forceLossAt(o.ctx, recovery.SurvivorNodeID, nodeID)
	})
	return responses, cmp.Or(errs...)
}

// getRemainingLease returns the longest lease of responses, which may hold nil.
func getRemainingLease(responses []*pb.LossResponse) (remainingLease time.Duration) {
	for _, response := range responses {
		remainingLease = max(remainingLease, time.Duration(response.GetRemainingLeaseMs())*time.Millisecond)
	}
	return remainingLease
}

func (o *operation) waitForLeaseExpiry(responses []*pb.LossResponse) error {
	defer o.resetTimeout(o.suspendTimeout())
	return wakeup.Sleep(o.ctx, getRemainingLease(responses))
}

func (o *operation) forceLossAt(ctx context.Context, recipientID, lostNodeID uint64) (*pb.LossResponse, error) {
	return rpc.CallNode(ctx, o.router, recipientID, wire.MethodDeclareLoss, &pb.LossRequest{NodeId: lostNodeID, Force: true})
}

// checkLossesAreFinal fails if one of responses is provisional. No node refuses a node with such a loss, so
// the replaced members could renew their leases at any node that has not learned of the recovery.
func checkLossesAreFinal(recovery *Recovery, responses []*pb.LossResponse) error {
	index := slices.IndexFunc(responses, (*pb.LossResponse).GetIsProvisional)
	if index < 0 {
		return nil
	}
	nodeID := recovery.lostMemberNodeIDs[index]
	if recovery.hasSystemLeader || recovery.PartitionID == pb.SystemPartitionID {
		return newPendingError("the loss of node %d is provisional until node %d reaches a majority of the system partition", nodeID, recovery.SurvivorNodeID)
	}
	return pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION,
		"recover the system partition (%d) first: the loss of node %d is provisional, so it could return and serve partition %d",
		pb.SystemPartitionID, nodeID, recovery.PartitionID)
}

// broadcastLosses declares the losses at each uninformed node, which stores them as final if a majority of the system
// partition answers. A node that fails, as with a full disk, must not block a recovery, and learns them by gossip.
func (o *operation) broadcastLosses(recovery *Recovery) {
	defer o.resetTimeout(o.suspendTimeout())
	ctx, cancel := context.WithTimeout(o.ctx, lossAttemptTimeout)
	defer cancel()
	_, _ = rpc.CallEach(recovery.lostMemberNodeIDs, func(lostNodeID uint64) (struct{}, error) {
		_, errs := rpc.CallEach(recovery.uninformedNodeIDs, func(recipientID uint64) (*pb.LossResponse, error) {
			return o.forceLossAt(ctx, recipientID, lostNodeID)
		})
		return struct{}{}, cmp.Or(errs...)
	})
}

// finalizeLosses follows a recovery of the system partition, whose new majority can make the losses final.
// The replaced members are then refused even if the survivor fails.
func (o *operation) finalizeLosses(recovery *Recovery) error {
	o.resetTimeout(max(o.config.Timeout, lossAttemptTimeout))
	var responses []*pb.LossResponse
	err := o.retry(func() error {
		var errs []error
		responses, errs = rpc.CallEach(recovery.lostMemberNodeIDs, func(nodeID uint64) (*pb.LossResponse, error) {
			response, err := o.forceLossAt(o.ctx, recovery.SurvivorNodeID, nodeID)
			if pb.HasCode(err, pb.Code_CODE_FAILED_PRECONDITION) {
				return nil, nil // The node has returned, and learns of the recovery from its peers.
			}
			return response, err
		})
		return cmp.Or(cmp.Or(errs...), checkLossesAreFinal(recovery, responses))
	})
	if err != nil {
		return fmt.Errorf("the system partition was rebuilt from node %d, but the losses are not final; see `telwick cluster status`: %w", recovery.SurvivorNodeID, err)
	}
	o.broadcastLosses(recovery)
	return o.waitForLeaseExpiry(responses) // A lease may have been renewed since confirmLosses.
}

// listUninformedNodeIDs returns the nodes that have answered without a proxy, are not lost, and whose
// directory may lack a loss of recovery. knownNodes holds the records of the directory at knownVersion.
func (s *statusCollection) listUninformedNodeIDs(recovery *Recovery, knownNodes []*pb.NodeRecord, knownVersion uint64) []uint64 {
	areLossesRecorded := !slices.ContainsFunc(recovery.lostMemberNodeIDs, func(nodeID uint64) bool {
		return !slices.ContainsFunc(knownNodes, func(record *pb.NodeRecord) bool { return record.Id == nodeID && record.IsLost() })
	})
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.answers)), func(nodeID uint64) bool {
		answer := s.answers[nodeID]
		return s.isNodeLost(nodeID) || s.proxyAddresses[nodeID] != "" || answer.Node == nil || (areLossesRecorded && answer.DirectoryVersion >= knownVersion)
	})
}

// isLostQuorumAMinority reports whether the lost members could serve an interval of recovery, but only until their leases end.
func (o *operation) isLostQuorumAMinority(recovery *Recovery) bool {
	isLost := func(member *pb.Member) bool { return slices.Contains(recovery.lostMemberNodeIDs, member.NodeId) }
	hasLostQuorum := slices.ContainsFunc(recovery.routes, func(route *pb.Route) bool { return route.Partition.HasQuorum(isLost) })
	// Two nodes are the smallest quorum that accepts writes. They do not know of any loss.
	return hasLostQuorum && o.router.Table.CountNodes() > 4
}
