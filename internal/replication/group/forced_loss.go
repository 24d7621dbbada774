package group

import (
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// After a forced loss, a fence may have passed without the only replica that held some writes. The
// leader therefore records a recovery before it serves: jobs notice it, and no version is reused.

// findUnrecordedLoss returns a member whose forced loss the descriptor must record, or nil.
func (g *Group) findUnrecordedLoss() *pb.Member {
	environment := g.environment
	index := slices.IndexFunc(g.descriptor.Members, func(member *pb.Member) bool {
		return !member.IsForcedLost && environment.Directory.IsForcedLost(member.NodeId)
	})
	if index < 0 || slices.ContainsFunc(g.descriptor.Members, g.mayRunFirstRelease) {
		return nil
	}
	return g.descriptor.Members[index]
}

// mayRunFirstRelease is true for a node that has never sent a stamp. It would ignore a newer command.
func (g *Group) mayRunFirstRelease(member *pb.Member) bool {
	environment := g.environment
	isOtherSurvivor := member.NodeId != environment.NodeID && !environment.Directory.IsLost(member.NodeId)
	return isOtherSurvivor && !environment.Lineage.HasPeerStamp(member.NodeId)
}

func (g *Group) proposeForcedLoss() {
	if !g.isEstablishedLeader() || !g.move.isDue(g.environment.Tick) {
		return
	}
	if lost := g.findUnrecordedLoss(); lost != nil {
		g.move.recordProposal(g.environment.Tick)
		_ = g.proposeControl(&pb.Command{ForcedLostReplicaId: lost.ReplicaId}) // It is proposed again if Raft refuses it.
	}
}
