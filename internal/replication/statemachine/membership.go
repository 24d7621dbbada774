package statemachine

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// MoveStage is how far a membership change has come. Each stage follows from the descriptor
// alone, so any leader can continue the change.
type MoveStage int

// The stages of a move, in order.
const (
	// StageNone means that no move is in progress.
	StageNone MoveStage = iota
	// StageCatchingUp waits for the added learner. EnterJoint continues, and EndMove rolls back.
	StageCatchingUp
	// StageJoint needs majorities of the old and the new voters. LeaveJoint continues.
	StageJoint
	// StageDemoted has the removed replica as a learner. EndMove continues.
	StageDemoted
)

// GetMoveStage returns the stage of the move that descriptor records.
func GetMoveStage(descriptor *pb.Descriptor) MoveStage {
	added := descriptor.FindMember(descriptor.Move.GetAddedReplicaId())
	switch {
	case descriptor.Move == nil:
		return StageNone
	case isJoint(descriptor):
		return StageJoint
	case added != nil && added.Role == pb.Role_ROLE_LEARNER:
		return StageCatchingUp
	}
	return StageDemoted
}

func isJoint(descriptor *pb.Descriptor) bool {
	return slices.ContainsFunc(descriptor.Members, func(member *pb.Member) bool {
		return member.Role == pb.Role_ROLE_INCOMING_VOTER || member.Role == pb.Role_ROLE_OUTGOING_VOTER
	})
}

// StartMove returns the first descriptor of the change that request names.
func StartMove(descriptor *pb.Descriptor, request *pb.MoveRequest) (next *pb.Descriptor, err error) {
	hasSecond := request.SecondAddNodeId != 0 || request.SecondRemoveNodeId != 0
	switch {
	case descriptor.Move != nil:
		return nil, pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, "partition %d has a move in progress", descriptor.PartitionId)
	case hasSecond && request.AddNodeId|request.SecondAddNodeId != 0 && request.RemoveNodeId|request.SecondRemoveNodeId != 0:
		return nil, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "a move of two replicas of partition %d must only add or only remove", descriptor.PartitionId)
	}
	next, move := cloneWithNextEpoch(descriptor), &pb.Move{}
	move.AddedReplicaId, move.RemovedReplicaId, err = changeMembers(next, request.AddNodeId, request.RemoveNodeId)
	if err == nil && hasSecond {
		move.SecondAddedReplicaId, move.SecondRemovedReplicaId, err = changeMembers(next, request.SecondAddNodeId, request.SecondRemoveNodeId)
	}
	if err != nil {
		return nil, err
	}
	next.Move = move
	return next, nil
}

// changeMembers gives next a learner on addNodeID. If that is 0, it makes the voter on removeNodeID outgoing. A returned ID is 0 if its node ID is.
func changeMembers(next *pb.Descriptor, addNodeID, removeNodeID uint64) (addedReplicaID, removedReplicaID uint64, err error) {
	partitionID, removed := next.PartitionId, next.FindMemberOnNode(removeNodeID)
	switch {
	case next.FindMemberOnNode(addNodeID) != nil:
		return 0, 0, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "partition %d already has a replica on node %d", partitionID, addNodeID)
	case (removed == nil || removed.Role != pb.Role_ROLE_VOTER) && (removeNodeID != 0 || addNodeID == 0):
		return 0, 0, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "partition %d has no replica on node %d", partitionID, removeNodeID)
	case addNodeID == 0 && next.CountVoters() <= pb.ReplicationFactor:
		return 0, 0, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "partition %d has %d replicas, so none can be removed without a replacement",
			partitionID, next.CountVoters())
	case addNodeID == 0:
		removed.Role = pb.Role_ROLE_OUTGOING_VOTER
	default:
		addedReplicaID = next.NextReplicaId
		next.Members = append(next.Members, &pb.Member{ReplicaId: addedReplicaID, NodeId: addNodeID, Role: pb.Role_ROLE_LEARNER})
		next.NextReplicaId++
	}
	return addedReplicaID, removed.GetReplicaId(), nil
}

// EnterJoint promotes the added replicas and demotes the removed one in one joint configuration.
func EnterJoint(descriptor *pb.Descriptor) *pb.Descriptor {
	next := cloneWithNextEpoch(descriptor)
	for _, member := range next.Members {
		switch {
		case next.Move.IsAdded(member.ReplicaId):
			member.Role = pb.Role_ROLE_INCOMING_VOTER
		case next.Move.IsRemoved(member.ReplicaId):
			member.Role = pb.Role_ROLE_OUTGOING_VOTER
		}
	}
	return next
}

// LeaveJoint keeps the new voters only. The old voter stays as a learner, because it may still
// have to vote for a replica that has not applied this change.
func LeaveJoint(descriptor *pb.Descriptor) *pb.Descriptor {
	next := cloneWithNextEpoch(descriptor)
	for _, member := range next.Members {
		switch member.Role {
		case pb.Role_ROLE_INCOMING_VOTER:
			member.Role = pb.Role_ROLE_VOTER
		case pb.Role_ROLE_OUTGOING_VOTER:
			member.Role = pb.Role_ROLE_LEARNER
		}
	}
	if next.Move.RemovedReplicaId == 0 {
		next.Move = nil
	}
	return next
}

// EndMove removes the learners, which finishes a move or rolls it back.
func EndMove(descriptor *pb.Descriptor) *pb.Descriptor {
	next := cloneWithNextEpoch(descriptor)
	next.Members, next.Move = next.ListVoters(), nil
	return next
}

// BuildConfChange returns the Raft change from current to next, with next as its context.
func BuildConfChange(current, next *pb.Descriptor) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{Context: pb.Marshal(next)}
	if isJoint(current) {
		return change // An empty change leaves the joint configuration.
	}
	if isJoint(next) {
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	}
	addChange := func(changeType raftpb.ConfChangeType, member *pb.Member) {
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: changeType.Enum(), NodeId: new(member.ReplicaId)})
	}
	for _, member := range next.Members {
		switch {
		case member.Role == pb.Role_ROLE_INCOMING_VOTER:
			addChange(raftpb.ConfChangeAddNode, member)
		case member.Role == pb.Role_ROLE_OUTGOING_VOTER || current.FindMember(member.ReplicaId) == nil:
			addChange(raftpb.ConfChangeAddLearnerNode, member)
		}
	}
	for _, member := range current.Members {
		if next.FindMember(member.ReplicaId) == nil {
			addChange(raftpb.ConfChangeRemoveNode, member)
		}
	}
	return change
}

// DivideConfChange returns the changes that Raft must apply for a result of BuildConfChange. Raft would enter a joint configuration,
// and leave it by an entry of its own, for a change of two learners. They are no part of a quorum, so they change one by one.
func DivideConfChange(change *raftpb.ConfChangeV2) (parts []*raftpb.ConfChangeV2) {
	if change.GetTransition() == raftpb.ConfChangeTransitionJointExplicit || len(change.Changes) <= 1 {
		return []*raftpb.ConfChangeV2{change}
	}
	for singles := range slices.Chunk(change.Changes, 1) {
		parts = append(parts, &raftpb.ConfChangeV2{Changes: singles})
	}
	return parts
}

// BuildConfState returns the Raft configuration that descriptor describes.
func BuildConfState(descriptor *pb.Descriptor) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, member := range descriptor.Members {
		switch member.Role {
		case pb.Role_ROLE_VOTER, pb.Role_ROLE_INCOMING_VOTER:
			state.Voters = append(state.Voters, member.ReplicaId)
		case pb.Role_ROLE_OUTGOING_VOTER:
			state.LearnersNext = append(state.LearnersNext, member.ReplicaId)
		case pb.Role_ROLE_LEARNER:
			state.Learners = append(state.Learners, member.ReplicaId)
		}
		if isJoint(descriptor) && (member.Role == pb.Role_ROLE_VOTER || member.Role == pb.Role_ROLE_OUTGOING_VOTER) {
			state.VotersOutgoing = append(state.VotersOutgoing, member.ReplicaId)
		}
	}
	return state
}

// HasQuorum reports whether the members for which isAvailable is true form a majority of the old
// voters and of the new voters.
func HasQuorum(descriptor *pb.Descriptor, isAvailable func(*pb.Member) bool) bool {
	return descriptor.HasQuorum(isAvailable)
}
