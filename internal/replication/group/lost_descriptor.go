package group

import (
	"github.com/telwick/telwick/internal/protocol/pb"
)

// A restore of every voter's disk can remove a split or a move from the log, after the directory and other nodes have
// acted on it. The log cannot continue then, since it would use those epochs again and own the right sides of the splits.
// The group serves nothing until `cluster recover` replaces it.

// epochCheck tests whether a committed descriptor is missing from the log, rather than this leader deposed.
type epochCheck struct {
	term, epoch uint64
	// index is that of the first entry that was sent after the leader learned of epoch.
	index uint64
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

// proposeEpochCheck commits an empty entry, after which HasLostDescriptor is true unless the descriptor has been applied.
func (g *Group) proposeEpochCheck() {
	if !g.isEstablishedLeader() || !g.move.isDue(g.environment.Tick) || !g.mayHaveLostDescriptor() || g.HasLostDescriptor() {
		return
	}
	if g.CheckMembership(); g.isStopped || !g.isEstablishedLeader() {
		return
	}
	g.move.recordProposal(g.environment.Tick)
	if g.epochCheck.term != g.term || g.epochCheck.epoch <= g.descriptor.Epoch {
		g.epochCheck = epochCheck{term: g.term, epoch: g.fence.GetDescriptor().Epoch, index: g.log.getLastIndex() + 1}
	}
	_ = g.proposeControl(&pb.Command{}) // It is proposed again if Raft refuses it.
}
