package group

import (
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// After a forced loss, a fence may have passed without the only replica that held some writes. The
// leader therefore records a recovery before it serves: jobs notice it, and no version is reused.
//
// The lost entries can include a split or a move, which the directory and other nodes have acted on. The log
// cannot continue then, since it would use those epochs again and own the right sides of the splits.
// A restore of every voter's disk has the same effect. The group serves nothing until an operator recovers the partition.

// epochCheck tests whether a committed descriptor is missing from the log, rather than this leader deposed.
type epochCheck struct {
	term, epoch uint64
	// index is that of the first entry that was sent after the leader learned of epoch.
	index uint64
}

func (g *Group) hasUnrecordedLoss() bool {
	return g.findUnrecordedLoss() != nil || g.mayHaveLostDescriptor()
}

// mayHaveLostDescriptor reports whether a newer descriptor than the applied one is known to be committed.
func (g *Group) mayHaveLostDescriptor() bool {
	return g.fence.GetDescriptor().Epoch > g.descriptor.Epoch
}

// HasLostDescriptor reports whether the group leads, and a quorum has confirmed that the log lacks a committed descriptor.
func (g *Group) HasLostDescriptor() bool {
	check := g.epochCheck
	return g.isEstablishedLeader() && check.term == g.term && check.epoch > g.descriptor.Epoch && g.appliedIndex >= check.index
}

// listOutdatedLogNodes returns nil unless HasLostDescriptor, and then the nodes that are known to have this log.
// Their replicas have the same span, so those nodes have no replica of another partition in it.
func (g *Group) listOutdatedLogNodes() (nodeIDs []uint64) {
	if !g.HasLostDescriptor() {
		return nil
	}
	progress := g.getProgress()
	for _, member := range g.descriptor.Members {
		if progress[member.ReplicaId].Match >= g.epochCheck.index {
			nodeIDs = append(nodeIDs, member.NodeId)
		}
	}
	return nodeIDs
}

// findUnrecordedLoss returns a member whose forced loss the descriptor must record, or nil.
func (g *Group) findUnrecordedLoss() *pb.Member {
	environment := g.environment
	index := slices.IndexFunc(g.descriptor.Members, func(member *pb.Member) bool {
		return !member.IsForcedLost && environment.Directory.IsForcedLost(member.NodeId)
	})
	if index < 0 {
		return nil
	}
	return g.descriptor.Members[index]
}

func (g *Group) proposeForcedLoss() {
	if !g.isEstablishedLeader() || !g.move.isDue(g.environment.Tick) || !g.hasUnrecordedLoss() || g.HasLostDescriptor() {
		return
	}
	if g.CheckMembership(); g.isStopped || !g.isEstablishedLeader() {
		return
	}
	g.move.recordProposal(g.environment.Tick)
	command := &pb.Command{}
	if !g.mayHaveLostDescriptor() {
		command.ForcedLostReplicaId = g.findUnrecordedLoss().ReplicaId
	} else if g.epochCheck.term != g.term || g.epochCheck.epoch <= g.descriptor.Epoch {
		g.epochCheck = epochCheck{term: g.term, epoch: g.fence.GetDescriptor().Epoch, index: g.log.getLastIndex() + 1}
	}
	_ = g.proposeControl(command) // It is proposed again if Raft refuses it.
}
