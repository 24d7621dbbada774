package group

import (
	"go.etcd.io/raft/v3"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// pauseState is set between PauseProposals and ResumeProposals.
type pauseState struct {
	isPaused bool
	term     uint64
}

// CanLogCut reports whether the entry of a cut would probably commit, and cover the group's whole span.
func (g *Group) CanLogCut() bool {
	return g.canConfirmReads() && !g.isTransferringLeadership() && len(g.changes.waiting) == 0
}

// PauseProposals keeps writes queued until ResumeProposals. It reports false, and does nothing, unless the replica leads.
func (g *Group) PauseProposals() (isPaused bool) {
	term := g.getLeaderTerm()
	g.pause = pauseState{isPaused: term != 0, term: term}
	return g.pause.isPaused
}

// ProposeCut puts the entry of a cut before every write that the pause holds, and reports whether it has.
//
// In a later term it must not: another leader, which was not paused, may have added entries since the decision.
func (g *Group) ProposeCut(pauseID uint64) (isProposed bool) {
	// A pin is a read, so a leader whose log may be outdated makes none. And a split before the entry
	// would leave its right side without a pin, which the controller would learn much later.
	if !g.canConfirmReads() || len(g.changes.waiting) > 0 {
		return false
	}
	if !g.pause.isPaused || g.getLeaderTerm() != g.pause.term || g.proposeControl(&pb.Command{CutPauseId: pauseID}) != nil {
		return false
	}
	g.replicator.flushStandbys()
	return true
}

// ResumeProposals ends the pause.
func (g *Group) ResumeProposals() {
	g.pause = pauseState{}
	if len(g.proposals.queued) > 0 {
		g.effects.NeedsAdvance = true
	}
}

// getLeaderTerm returns Raft's term if the replica leads, and otherwise 0. Group.term follows only at the next Advance.
func (g *Group) getLeaderTerm() uint64 {
	if status := g.raft.BasicStatus(); status.RaftState == raft.StateLeader {
		return status.GetTerm()
	}
	return 0
}
