package kvclient

import (
	"context"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// These bound one query of the other replicas. The second applies if the directory lists them all as down.
const (
	headFallbackTimeout     = 500 * time.Millisecond
	downHeadFallbackTimeout = 100 * time.Millisecond
)

// queryReply is the answer of one replica to a request without keys.
type queryReply struct {
	watermark watermark.Watermark
	response  *pb.GetResponse
	nodeID    uint64
}

// isConclusive is false if another replica may have the shared head or the verdict that r lacks. A node
// of 195fd36 gives neither, and a replica's history can start later than that of another.
func (r queryReply) isConclusive(request *pb.GetRequest) bool {
	if request.HeadVersion != 0 {
		return r.response.HeadVerdict != pb.HeadVerdict_HEAD_VERDICT_UNKNOWN
	}
	return !r.watermark.HasLocalHead()
}

// queryOtherReplicas returns the first conclusive reply of a voter of p, or else first. It fails only if
// first lacks both a verdict and a shared head, and a voter that is listed as up does not answer before deadline.
func (c *Client) queryOtherReplicas(ctx context.Context, p position.Position, request *pb.GetRequest, first queryReply, deadline time.Time) (queryReply, error) {
	answeredNodeIDs := []uint64{first.nodeID}
	for {
		others := slices.DeleteFunc(c.listVoterNodeIDs(p), func(nodeID uint64) bool { return slices.Contains(answeredNodeIDs, nodeID) })
		if len(others) == 0 {
			return first, nil
		}
		timeout, isAnyUp := downHeadFallbackTimeout, slices.ContainsFunc(others, func(nodeID uint64) bool { return !c.table.GetNode(nodeID).GetIsDown() })
		if isAnyUp {
			timeout = headFallbackTimeout
		}
		state := retryState{deadline: time.Now().Add(timeout), excludedNodeIDs: answeredNodeIDs}
		reply, err := c.queryPartitionWithState(ctx, p, request, state)
		switch {
		case err == nil && reply.isConclusive(request):
			return reply, nil
		case err == nil:
			answeredNodeIDs = append(answeredNodeIDs, reply.nodeID)
		case request.HeadVersion == 0 || first.watermark.IsHeadShared || !isAnyUp:
			return first, nil
		case time.Now().Before(state.deadline) || time.Now().After(deadline):
			return first, err
		}
	}
}

func (c *Client) listVoterNodeIDs(p position.Position) (nodeIDs []uint64) {
	if route := c.table.Locate(p); route != nil {
		for _, voter := range route.Partition.ListVoters() {
			nodeIDs = append(nodeIDs, voter.NodeId)
		}
	}
	return nodeIDs
}
