package membership

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/telwick/telwick/internal/control/loss"
	"github.com/telwick/telwick/internal/control/relay"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// responseTimeout covers a peer's own call to a suspended node.
const responseTimeout = callTimeout + 3*heartbeatTimeout

// lossCoordinator collects the evidence for loss.Check, and has the controller record the loss.
type lossCoordinator struct {
	relay    *relay.Relay
	gossiper *gossiper
}

func (c *lossCoordinator) handleDeclareLoss(ctx context.Context, request *pb.LossRequest) (*pb.Empty, error) {
	if request.Force {
		return nil, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "--force no longer exists; use `telwick cluster recover` of the node's release")
	}
	if err := c.relay.CheckDirectory(); err != nil {
		return nil, err
	}
	switch record := c.relay.Table.GetNode(request.NodeId); {
	case record == nil:
		return nil, pb.Errorf(pb.Code_CODE_NOT_FOUND, "node %d does not exist; `telwick cluster status` lists the nodes", request.NodeId)
	case record.IsLost():
		return &pb.Empty{}, nil
	}
	evidence := c.collectEvidence(ctx, request)
	if err := cmp.Or(ctx.Err(), loss.Check(evidence)); err != nil {
		return nil, err
	}
	return &pb.Empty{}, c.recordLoss(ctx, request.NodeId)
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
	evidence := loss.Evidence{NodeID: request.NodeId, Responses: map[uint64]loss.Response{}}
	nodeIDs := slices.DeleteFunc(slices.Clone(c.relay.ListNodeIDs()), func(nodeID uint64) bool { return nodeID == request.NodeId || c.gossiper.isLost(nodeID) })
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
