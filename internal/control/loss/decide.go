// Package loss decides whether a node may be declared lost. It has no clock and no I/O.
//
// Only a majority of the system partition's voters makes a loss final, and only if no node that
// answers can reach the node in question. A voter that does not answer never counts.
//
//	ordinary     Committed by the system partition. Every partition of the node works without it.
//	forced       Confirmed by a majority of the voters, which need no leader: they may be waiting
//	             for that very node. Restarted replicas stop waiting for it, so writes can be lost.
//	provisional  Forced without such a majority. It permits only `partition recover`, whose new
//	             descriptors stay valid if the node returns, so it can be withdrawn.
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
	NodeID   uint64
	IsForced bool
	// System is the newest descriptor of the system partition, and Partitions holds those of the
	// data partitions with a member on the node.
	System     *pb.Descriptor
	Partitions []*pb.Descriptor
	// Responses holds the nodes that answered, by ID.
	Responses map[uint64]Response
}

// Verdict is the effect that a request may have.
type Verdict int

// The verdicts. The package comment describes the last three.
const (
	Refused Verdict = iota
	Ordinary
	Forced
	Provisional
)

// Decide returns Refused with an error, which is retryable unless the node is serving.
func Decide(e Evidence) (Verdict, error) {
	for _, response := range e.Responses {
		if response.ReachedAddress != "" {
			return Refused, pb.NewAnsweringError(e.NodeID, response.ReachedAddress)
		}
	}
	hasQuorum := e.System.HasQuorum(func(voter *pb.Member) bool {
		_, hasAnswered := e.Responses[voter.NodeId]
		return hasAnswered
	})
	switch {
	case e.IsForced && hasQuorum:
		return Forced, nil
	case e.IsForced:
		return Provisional, nil
	case !hasQuorum:
		return Refused, e.newRiskError(fmt.Sprintf("no majority of the system partition's voters, on nodes %v, answers, so node %d may be serving beyond a network fault",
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
		return Refused, e.newRiskError(fmt.Sprintf("%d partitions, among them %v, have no working quorum without it",
			len(partitionIDs), partitionIDs[:min(len(partitionIDs), maxListedCount)]))
	}
	return Ordinary, nil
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
		"If they will never return, see `telwick cluster recover --dry-run`", e.NodeID, reason)
}
