package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	voterCount    = 3
	proposerCount = 3
)

// modelVote is a comparable pb.ChangeVote.
type modelVote struct{ promisedBallot, acceptedBallot, accepted, decided uint8 }

func (v modelVote) decode() *pb.ChangeVote {
	return &pb.ChangeVote{
		PromisedBallot: uint64(v.promisedBallot), AcceptedBallot: uint64(v.acceptedBallot), Accepted: pb.ChangeOutcome(v.accepted), Decided: pb.ChangeOutcome(v.decided),
	}
}

// modelProposer has its index as its ballot.
type modelProposer struct {
	proposal   uint8
	isDecided  bool
	responders nodeSet
	responses  [voterCount]modelVote
}

type decisionState struct {
	votes     [voterCount]modelVote
	proposers [proposerCount]modelProposer
}

// decisionModel delivers each request to any voters in any order, and lets its proposer continue with any of the responses.
type decisionModel struct {
	chooseNext func(request *pb.VoteRequest, votes []*pb.ChangeVote, nodeCount int) *pb.VoteRequest
	apply      func(*pb.ChangeVote, *pb.VoteRequest)
}

func (m decisionModel) expandState(s decisionState, visit func(decisionState)) {
	for ballot, proposer := range s.proposers {
		if proposer.isDecided {
			continue
		}
		request := &pb.VoteRequest{Ballot: uint64(ballot), Proposal: pb.ChangeOutcome(proposer.proposal)}
		var responses []*pb.ChangeVote
		for index := range voterCount {
			if proposer.responders.hasNode(index) {
				responses = append(responses, proposer.responses[index].decode())
				continue
			}
			next, vote := s, s.votes[index].decode()
			m.apply(vote, request)
			next.votes[index] = modelVote{uint8(vote.PromisedBallot), uint8(vote.AcceptedBallot), uint8(vote.Accepted), uint8(vote.Decided)}
			next.proposers[ballot].responses[index] = next.votes[index]
			next.proposers[ballot].responders |= 1 << index
			visit(next)
		}
		if following := m.chooseNext(request, responses, voterCount); following != nil {
			next := s
			next.proposers[ballot] = modelProposer{proposal: uint8(following.Proposal), isDecided: following.IsDecided}
			visit(next)
		}
	}
}

func findTwoOutcomes(s decisionState) string {
	isDecided := map[uint8]bool{}
	for _, proposer := range s.proposers {
		isDecided[proposer.proposal] = isDecided[proposer.proposal] || proposer.isDecided
	}
	if isDecided[uint8(commit)] && isDecided[uint8(abort)] {
		return "both outcomes are decided"
	}
	return ""
}

func TestOneOutcomeIsDecided(t *testing.T) {
	for name, m := range map[string]decisionModel{
		"real": {chooseNextRequest, applyVoteRequest},
		"defect/a minority decides": {func(request *pb.VoteRequest, votes []*pb.ChangeVote, _ int) *pb.VoteRequest {
			return chooseNextRequest(request, votes, 1)
		}, applyVoteRequest},
		"defect/an accepted commit is ignored": {func(request *pb.VoteRequest, votes []*pb.ChangeVote, nodeCount int) *pb.VoteRequest {
			for _, vote := range votes {
				vote.Accepted = undecided
			}
			return chooseNextRequest(request, votes, nodeCount)
		}, applyVoteRequest},
		"defect/a promise is broken": {chooseNextRequest, func(vote *pb.ChangeVote, request *pb.VoteRequest) {
			vote.PromisedBallot = 0
			applyVoteRequest(vote, request)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			initial := decisionState{proposers: [proposerCount]modelProposer{{proposal: uint8(commit)}}}
			violation := searchStates(t, initial, m.expandState, findTwoOutcomes)
			require.Equal(t, name != "real", violation != "", "violation: %q", violation)
		})
	}
}

func TestKnownOutcomeNeedsNoMajority(t *testing.T) {
	request := &pb.VoteRequest{Ballot: 7}
	for expected, votes := range map[pb.ChangeOutcome][]*pb.ChangeVote{abort: {{Decided: abort}}, commit: {{Decided: abort}, {Decided: commit}}} {
		next := chooseNextRequest(request, votes, 100)
		require.True(t, next.IsDecided)
		require.Equal(t, expected, next.Proposal)
	}
}
