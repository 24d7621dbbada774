package group

import (
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/statemachine"
)

// markBranchStart makes command, which has writes, start a branch of the history wherever another log could have other
// writes in its place: in a new term, and after a clock jump, which can follow a resume from a memory image.
func (g *Group) markBranchStart(command *pb.Command, term uint64) {
	hasClockJumped := g.proposals.clockJumpCount != g.environment.clockJumpCount
	if g.environment.FeatureLevel < feature.Level2 {
		command.StartsBranch = hasClockJumped
	} else if hasClockJumped || g.proposals.versionJumpTerm != term {
		command.VersionJump = statemachine.ComputeVersionJump(command, term)
	}
}

// recordBranchStart must follow Raft's acceptance of a command that markBranchStart has seen.
func (g *Group) recordBranchStart(command *pb.Command, term uint64) {
	g.proposals.clockJumpCount = g.environment.clockJumpCount
	if command.VersionJump != 0 {
		g.proposals.versionJumpTerm = term
	}
}
