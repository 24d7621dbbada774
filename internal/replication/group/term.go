package group

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A node that resumes from a memory image has forgotten votes and entries, and no evidence shows it. Two histories of a partition
// can then exist. Raft would take their entries for equal wherever term and index are, so this file keeps their terms apart:
// every election has a random term, and a leader that may have been resumed ends its term.

// RandomTermBits is the number of low bits of a term that are random. The others count the elections.
const RandomTermBits = 32

// randomizeTerm must follow each step that can make Raft a candidate. It repeats such a campaign in a random term before
// any vote request has left, so it costs no round trip and no sync. isTransfer is true if the leader has asked for the campaign.
func (g *Group) randomizeTerm(isTransfer bool) {
	status := g.raft.BasicStatus()
	if status.RaftState != raft.StateCandidate || status.GetTerm() == g.election.randomTerm {
		return
	}
	// A resumed process has the random state of its image, so the time must contribute.
	random := xxh3.HashSeed(binary.AppendVarint(nil, g.environment.Time), g.reads.nonce^status.GetTerm())
	term := (status.GetTerm()>>RandomTermBits+1)<<RandomTermBits | random>>(64-RandomTermBits)
	g.election.randomTerm, g.election.isTransfer = term, isTransfer
	// A higher term makes Raft a follower, and MsgTimeoutNow then a candidate without a pre-vote.
	g.log.access = accessToCampaign
	_ = g.raft.Step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(g.replicaID), Term: new(term - 1)}) // Raft returns no error for either.
	_ = g.raft.Step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(g.replicaID)})
	g.log.access = accessToSend
}

// prepareVoteRequest reports whether request must be sent. Only that of a transfer may override a voter's lease.
func (d *electionDriver) prepareVoteRequest(request *raftpb.Message) bool {
	if !d.isTransfer {
		request.Context = nil
	}
	return request.GetTerm() == d.randomTerm
}

// HandleClockJump reports that Environment.SetTime has returned true. It must precede any other input.
func (g *Group) HandleClockJump() { g.endOwnTerm() }

// endOwnTerm makes a leader or a candidate campaign again. It ignores the delays of Campaign, because the pre-vote
// requests are what tells idle followers that they have no leader.
func (g *Group) endOwnTerm() {
	if state := g.raft.BasicStatus().RaftState; state != raft.StateLeader && state != raft.StateCandidate {
		return
	}
	g.restartRaft()
	if !g.mayHaveUnappliedConfChange() {
		g.requestPreVotes()
	}
}
