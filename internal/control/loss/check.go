// Package loss decides whether a node may be declared lost. It has no clock and no I/O.
//
// A loss is final. It needs a majority of the system partition's voters, no node that answers may reach the
// node in question, and every partition of that node must work without it. A voter that does not answer never counts.
package loss

import (
	"fmt"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// Response is the answer of one node.
type Response struct {
	// ReachedAddress is where that node reached the node in question, or "".
	ReachedAddress string
	// LedPartitionIDs holds the partitions that it leads, and ServingPartitionIDs those whose replica is in service.
	LedPartitionIDs, ServingPartitionIDs []uint64
}

// Evidence is what the node that received a request has found out.
type Evidence struct {
	NodeID uint64
	// System is the newest descriptor of the system partition, and Partitions holds those of the
	// data partitions with a member on the node.
	System     *pb.Descriptor
	Partitions []*pb.Descriptor
	// Responses holds the nodes that answered, by ID.
	Responses map[uint64]Response
}

// Check returns why the node may not be declared lost, or nil. The error is retryable unless the node is serving.
func Check(e Evidence) error {
	for _, response := range e.Responses {
		if response.ReachedAddress != "" {
			return pb.NewAnsweringError(e.NodeID, response.ReachedAddress)
		}
	}
	hasQuorum := e.System.HasQuorum(func(voter *pb.Member) bool {
		_, hasAnswered := e.Responses[voter.NodeId]
		return hasAnswered
	})
	if !hasQuorum {
		return e.newRiskError(fmt.Sprintf("no majority of the system partition's voters, on nodes %v, answers, so node %d may be serving beyond a network fault",
			e.System.ListVoterNodeIDs(), e.NodeID))
	}
	var partitionIDs []uint64
	for _, descriptor := range append([]*pb.Descriptor{e.System}, e.Partitions...) {
		if !e.isWorking(descriptor) {
			partitionIDs = append(partitionIDs, descriptor.PartitionId)
		}
	}
	if len(partitionIDs) > 0 {
		const maxListedCount = 10
		return e.newRiskError(fmt.Sprintf("%d partitions, among them %v, have no working quorum without it",
			len(partitionIDs), partitionIDs[:min(len(partitionIDs), maxListedCount)]))
	}
	return nil
}

// isWorking reports whether the nodes that answered lead the partition and form a quorum of replicas in service.
// Such a quorum includes a replica of every acknowledged write.
func (e Evidence) isWorking(descriptor *pb.Descriptor) bool {
	isLeader := func(voter *pb.Member) bool {
		return slices.Contains(e.Responses[voter.NodeId].LedPartitionIDs, descriptor.PartitionId)
	}
	isServing := func(voter *pb.Member) bool {
		return slices.Contains(e.Responses[voter.NodeId].ServingPartitionIDs, descriptor.PartitionId)
	}
	return slices.ContainsFunc(descriptor.Members, isLeader) && descriptor.HasQuorum(isServing)
}

func (e Evidence) newRiskError(reason string) error {
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "node %d was not declared lost, and nothing changed: %s. Restart the nodes that are down. "+
		"If they never return, `telwick cluster recover` continues without them", e.NodeID, reason)
}
