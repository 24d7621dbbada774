package membership

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/control/loss"
	"github.com/telwick/telwick/internal/control/relay"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	// responseTimeout covers a peer's own call to a suspended node.
	responseTimeout = callTimeout + 3*heartbeatTimeout
	// Each review of a provisional loss costs every node a request.
	minReviewInterval     = 500 * time.Millisecond
	reviewIntervalPerNode = 10 * time.Millisecond
)

// lossCoordinator collects the evidence for loss.Decide, and carries out its verdict.
type lossCoordinator struct {
	relay    *relay.Relay
	losses   *lossRegistry
	gossiper *gossiper
	logger   *slog.Logger
	// reviewSignal follows a new provisional loss.
	reviewSignal wakeup.Signal
}

func (c *lossCoordinator) handleDeclareLoss(ctx context.Context, request *pb.LossRequest) (*pb.LossResponse, error) {
	if err := c.relay.CheckDirectory(); err != nil {
		return nil, err
	}
	// Commands ask only members for provisional losses.
	if self := c.relay.Table.GetNode(c.gossiper.identity.GetNodeID()); self.IsRemoved() {
		return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "node %d is decommissioned or lost; name a member in --endpoints", self.Id)
	}
	record := c.relay.Table.GetNode(request.NodeId)
	if (request.Force && c.losses.getForced().IsFinal(request.NodeId)) || (!request.Force && record.IsLost()) {
		return c.buildResponse(request.NodeId, false), nil
	}
	evidence := c.collectEvidence(ctx, request)
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	// A power loss can leave a node that had just joined in no saved directory, but in the system
	// partition. Its fences then wait for that node, and no controller runs to list it again.
	// A recovery of the system partition can also lose the join of a data partition's member.
	isMember := evidence.System.FindMemberOnNode(request.NodeId) != nil || len(evidence.Partitions) > 0
	if record == nil && (!request.Force || !isMember) {
		return nil, pb.Errorf(pb.Code_CODE_NOT_FOUND, "node %d does not exist; `telwick cluster status` lists the nodes", request.NodeId)
	}
	verdict, err := loss.Decide(evidence)
	switch verdict {
	case loss.Ordinary:
		err = c.recordLoss(ctx, request.NodeId)
	case loss.Forced, loss.Provisional:
		requestTime := cmp.Or(c.losses.getForced().Find(request.NodeId).GetTime(), time.Now().UnixMilli())
		err = c.losses.add(&pb.ForcedLoss{NodeId: request.NodeId, Time: requestTime, IsProvisional: verdict == loss.Provisional})
	}
	if verdict == loss.Forced {
		// Reports and gossip reach a node that misses this.
		c.gossiper.exchangeWithNodes(ctx, slices.Collect(maps.Keys(evidence.Responses)), c.gossiper.buildGossip(), callTimeout)
	}
	return c.buildResponse(request.NodeId, verdict == loss.Provisional), err
}

func (c *lossCoordinator) buildResponse(nodeID uint64, isProvisional bool) *pb.LossResponse {
	return &pb.LossResponse{IsProvisional: isProvisional, RemainingLeaseMs: uint32(c.losses.getRemainingLease(nodeID).Milliseconds())}
}

func (c *lossCoordinator) recordLoss(ctx context.Context, nodeID uint64) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if _, err := rpc.CallLeader(ctx, c.relay.Router, pb.SystemPartitionID, wire.MethodRecordLoss, &pb.NodeRequest{NodeId: nodeID}); err != nil {
		return pb.Errorf(pb.ToError(err).Code, "the controller did not confirm the loss of node %d; `telwick cluster status` shows whether it is recorded: %v",
			nodeID, err)
	}
	return nil
}

// collectEvidence has every node try to reach the node in question. Their answers also bring this
// node's directory up to date.
func (c *lossCoordinator) collectEvidence(ctx context.Context, request *pb.LossRequest) loss.Evidence {
	evidence := loss.Evidence{NodeID: request.NodeId, IsForced: request.Force, Responses: map[uint64]loss.Response{}}
	nodeIDs := slices.DeleteFunc(slices.Clone(c.relay.ListNodeIDs()), func(nodeID uint64) bool { return nodeID == request.NodeId || c.losses.isLost(nodeID) })
	probe := c.gossiper.buildGossip()
	probe.ProbeNodeId = request.NodeId
	for i, response := range c.gossiper.exchangeWithNodes(ctx, nodeIDs, probe, responseTimeout) {
		if response != nil {
			evidence.Responses[nodeIDs[i]] = loss.Response{ReachedAddress: response.ProbedProcess.GetAddress()}
		}
	}
	c.describeReplicas(ctx, evidence.Responses)
	evidence.System = c.relay.Table.GetRoute(pb.SystemPartitionID).GetPartition()
	evidence.Partitions = listDescriptors(listDataRoutesOnNode(c.relay.Table, request.NodeId))
	return evidence
}

// describeReplicas completes responses, and merges their routes into the directory.
func (c *lossCoordinator) describeReplicas(ctx context.Context, responses map[uint64]loss.Response) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	nodeIDs := slices.Collect(maps.Keys(responses))
	reports, _ := rpc.CallEach(nodeIDs, func(nodeID uint64) (*pb.StatusReport, error) {
		return rpc.CallNode(ctx, c.relay.Router, nodeID, wire.MethodGetStatus, &pb.Empty{})
	})
	for i, report := range reports {
		response := responses[nodeIDs[i]]
		response.ServingPartitionIDs = report.GetServingPartitionIds()
		for _, replica := range report.GetReplicas() {
			c.relay.Table.MergeRoutes([]*pb.Route{replica.Route})
			if replica.IsLeader {
				response.LedPartitionIDs = append(response.LedPartitionIDs, replica.Route.GetPartition().GetPartitionId())
			}
		}
		responses[nodeIDs[i]] = response
	}
}

// reviewProvisionalLosses withdraws each once its node answers, or makes it final once a quorum does.
func (c *lossCoordinator) reviewProvisionalLosses(ctx context.Context) {
	for ctx.Err() == nil {
		held := c.losses.getForced()
		nodeIDs := slices.DeleteFunc(held.ListNodeIDs(), held.IsFinal)
		if len(nodeIDs) == 0 {
			select {
			case <-c.reviewSignal:
			case <-ctx.Done():
			}
			continue
		}
		_, errs := rpc.CallEach(nodeIDs, func(nodeID uint64) (struct{}, error) { return struct{}{}, c.reviewLoss(ctx, nodeID) })
		c.logger.Debug("reviewed provisional losses", "node_ids", nodeIDs, "error", errors.Join(errs...))
		_ = wakeup.Sleep(ctx, c.relay.ScaleInterval(minReviewInterval, reviewIntervalPerNode)) // The loop's condition checks ctx.
	}
}

func (c *lossCoordinator) reviewLoss(ctx context.Context, nodeID uint64) error {
	// The node must learn which of its partitions were recovered without it.
	request := c.gossiper.buildGossip()
	request.RecoveredRoutes = c.relay.Table.ListRecoveredRoutes()
	if c.gossiper.exchangeWithNodes(ctx, []uint64{nodeID}, request, gossipTimeout)[0] != nil {
		return c.losses.withdraw(nodeID)
	}
	_, err := c.handleDeclareLoss(ctx, &pb.LossRequest{NodeId: nodeID, Force: true})
	if pb.HasCode(err, pb.Code_CODE_FAILED_PRECONDITION) {
		c.losses.restartLeaseWait(nodeID) // Another node reaches it, and can renew its lease.
	}
	return err
}
