package recovery

import (
	"cmp"
	"context"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/control/membership"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// The present nodes decide the outcome of a stored change by one instance of Paxos. Ballot 0 belongs to the coordinator,
// which proposes the commit only after every node has stored the change. No other proposer originates a commit.
// So a node that fails meanwhile stays a member, and finds its part of the plan when it returns.

const (
	undecided = pb.ChangeOutcome_CHANGE_OUTCOME_UNDECIDED
	commit    = pb.ChangeOutcome_CHANGE_OUTCOME_COMMIT
	abort     = pb.ChangeOutcome_CHANGE_OUTCOME_ABORT

	// A ballot is a round, and then the low nodeIDBits of its proposer's node ID.
	nodeIDBits = 32
	// The nodes take over in groups that double in size, takeoverStagger apart, so that a few of 1,000 do.
	takeoverStagger      = 500 * time.Millisecond
	maxTakeoverDoublings = 2
)

// applyVoteRequest changes vote as request demands, unless that has an outdated ballot.
func applyVoteRequest(vote *pb.ChangeVote, request *pb.VoteRequest) {
	switch {
	case vote.Decided != undecided:
	case request.IsDecided:
		vote.Decided = request.Proposal
	case request.Ballot >= vote.PromisedBallot:
		vote.PromisedBallot = request.Ballot
		if request.Proposal != undecided {
			vote.AcceptedBallot, vote.Accepted = request.Ballot, request.Proposal
		}
	}
}

// chooseNextRequest returns what follows request, given the votes of distinct nodes among nodeCount, or nil if too few have granted it.
func chooseNextRequest(request *pb.VoteRequest, votes []*pb.ChangeVote, nodeCount int) *pb.VoteRequest {
	next, grantCount, latest := proto.CloneOf(request), 0, &pb.ChangeVote{}
	// A commit takes precedence, because a restored disk that has forgotten the change answers with an abort.
	for _, outcome := range []pb.ChangeOutcome{commit, abort} {
		if slices.ContainsFunc(votes, func(vote *pb.ChangeVote) bool { return vote.Decided == outcome }) {
			next.Proposal, next.IsDecided = outcome, true
			return next
		}
	}
	for _, vote := range votes {
		if vote.PromisedBallot == request.Ballot {
			grantCount++
			if vote.Accepted != undecided && vote.AcceptedBallot >= latest.AcceptedBallot {
				latest = vote
			}
		}
	}
	if 2*grantCount <= nodeCount {
		return nil
	}
	next.Proposal, next.IsDecided = cmp.Or(request.Proposal, latest.Accepted, abort), request.Proposal != undecided
	return next
}

func (p *participant) handleVote(_ context.Context, request *pb.VoteRequest) (*pb.VoteResponse, error) {
	point, response := testhook.RecoveryAfterVote, &pb.VoteResponse{NodeId: p.identity.GetNodeID()}
	if request.IsDecided {
		point = testhook.RecoveryAfterDecision
	}
	return response, p.runStep(point, func() (err error) {
		reference, state := request.Change, p.identity.GetState()
		clusterIDs := []string{reference.GetClusterId(), reference.GetNextClusterId()}
		response.Vote, err = p.voteLocked(request)
		switch {
		case err != nil || response.Vote != nil:
			return err
		case state.Timeline != nil && state.Timeline.Id == reference.GetId():
			response.Vote = &pb.ChangeVote{Decided: commit}
		case p.isInBaseTimeline(reference):
			// The node has learned of the abort, or has never stored the change and now never will.
			if _, err := p.findAttempt(reference); err == nil {
				p.leaveAttemptLocked("it was aborted")
			}
			response.Vote = &pb.ChangeVote{Decided: abort}
		case state.Timeline.GetNumber() > reference.GetBaseTimelineNumber() && slices.Contains(clusterIDs, state.ClusterId):
			response.IsObsolete = true
		default:
			return newRefusal("the node at %s knows nothing of the change", p.identity.GetAddress())
		}
		return nil
	})
}

// voteLocked applies request to the stored change that it names, and returns nil if there is none.
func (p *participant) voteLocked(request *pb.VoteRequest) (*pb.ChangeVote, error) {
	stored := p.change.Load()
	newest := proto.CloneOf(stored)
	named := newest
	for named != nil && named.Reference.Id != request.Change.GetId() {
		named = named.Superseded
	}
	if named == nil {
		return nil, nil
	}
	p.recordContact()
	p.relay.Addresses.Learn(request.SenderNodeId, request.SenderAddress)
	applyVoteRequest(named.Vote, request)
	if proto.Equal(newest, stored) {
		return named.Vote, nil
	}
	outcome := newest.Vote.Decided
	for newest.GetVote().GetDecided() == abort {
		newest = newest.Superseded
	}
	if err := p.storeChangeLocked(newest); err != nil {
		return nil, err
	}
	if outcome != undecided {
		p.Logger.Warn("a recovery is decided", "outcome", outcome)
		p.attempt.Store(nil)
		p.exitErr = ErrReopen
	}
	return named.Vote, nil
}

// proposer drives one ballot.
type proposer struct {
	*participant
	timeline *pb.Timeline
	// targets holds the other nodes. One without a node ID may be any node.
	targets []wire.Target
	// highestBallot is the highest that a node has promised, and isObsolete is VoteResponse.IsObsolete of any.
	highestBallot uint64
	isObsolete    bool
}

// decide sends request and those that follow from it, and returns the decision without announcing it, or nil.
// The second phase omits the targets that did not answer the first, since each phase would wait callTimeout for an unreachable one.
func (p *proposer) decide(ctx context.Context, request *pb.VoteRequest) *pb.VoteRequest {
	for targets := p.targets; request != nil && !request.IsDecided; {
		var votes []*pb.ChangeVote
		votes, targets = p.collectVotes(ctx, request, targets)
		request = chooseNextRequest(request, votes, len(p.timeline.PresentNodeIds))
	}
	return request
}

// collectVotes sends request to targets and to this node. This one comes last, because a decision makes it close its connections.
func (p *proposer) collectVotes(ctx context.Context, request *pb.VoteRequest, targets []wire.Target) (votes []*pb.ChangeVote, answeringTargets []wire.Target) {
	request.SenderNodeId, request.SenderAddress = p.identity.GetNodeID(), p.identity.GetAddress()
	responses, errs := rpc.CallEach(targets, func(target wire.Target) (*pb.VoteResponse, error) {
		return callNode(ctx, p.pool, wire.MethodVote, target, request)
	})
	for index, err := range errs {
		if err == nil {
			answeringTargets = append(answeringTargets, targets[index])
		}
	}
	if own, err := p.handleVote(ctx, request); err == nil {
		responses = append(responses, own)
	}
	isCounted := map[uint64]bool{}
	for _, response := range responses {
		p.isObsolete = p.isObsolete || response.GetIsObsolete()
		if response.GetVote() != nil && p.timeline.IsPresent(response.NodeId) && !isCounted[response.NodeId] {
			isCounted[response.NodeId], votes = true, append(votes, response.Vote)
			p.highestBallot = max(p.highestBallot, response.Vote.PromisedBallot)
		}
	}
	return votes, answeringTargets
}

// callNode is callWithRetry within callTimeout.
func callNode[Request, Response proto.Message](ctx context.Context, pool *wire.Pool, method wire.Method[Request, Response], target wire.Target,
	request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return callWithRetry(ctx, pool, method, target, request)
}

// callWithRetry repeats the call once, since a connection from before the node's restart fails at its first use.
func callWithRetry[Request, Response proto.Message](ctx context.Context, pool *wire.Pool, method wire.Method[Request, Response], target wire.Target,
	request Request) (Response, error) {
	response, err := method.Call(ctx, pool, target, request)
	if err != nil && !wire.IsNotSent(err) && pb.ToError(err).IsRetryable() && ctx.Err() == nil {
		return method.Call(ctx, pool, target, request)
	}
	return response, err
}

// takeoverState is what a node remembers of its failed takeovers.
type takeoverState struct {
	failureCount  int
	highestBallot uint64
	jitter        time.Duration
}

// getDelay returns the silence after which nodeID takes over. It grows with each failure, so that a node which
// reaches only a minority does not keep postponing the others.
func (s *takeoverState) getDelay(change *pb.TimelineChange, nodeID uint64) time.Duration {
	rank, _ := slices.BinarySearch(change.Timeline.PresentNodeIds, nodeID)
	return (silenceTimeout+time.Duration(bits.Len(uint(rank)))*takeoverStagger)<<min(s.failureCount, maxTakeoverDoublings) + s.jitter
}

// takeOver tries to learn or decide the outcome of change, and announces it.
func (p *participant) takeOver(ctx context.Context, change *pb.TimelineChange, state *takeoverState) {
	defer p.recordContact()
	selfID, taker := p.identity.GetNodeID(), &proposer{participant: p, timeline: change.Timeline}
	for _, nodeID := range change.Timeline.PresentNodeIds {
		known, _ := p.relay.Addresses.Find(nodeID)
		for _, address := range slices.Compact([]string{known, change.Addresses[nodeID]}) {
			if nodeID != selfID && address != "" {
				taker.targets = append(taker.targets, wire.Target{Address: address, NodeID: nodeID})
			}
		}
	}
	// Every node may have restarted at another address.
	for _, address := range p.Seeds {
		if address != p.identity.GetAddress() && !slices.ContainsFunc(taker.targets, func(target wire.Target) bool { return target.Address == address }) {
			taker.targets = append(taker.targets, wire.Target{Address: address})
		}
	}
	ballot := (max(change.Vote.PromisedBallot, state.highestBallot)>>nodeIDBits+1)<<nodeIDBits | selfID&(1<<nodeIDBits-1)
	decision := taker.decide(ctx, &pb.VoteRequest{Change: change.Reference, Ballot: ballot})
	switch {
	case decision != nil:
		taker.collectVotes(ctx, decision, taker.targets)
	case taker.isObsolete:
		p.lock.Lock()
		defer p.lock.Unlock()
		p.exitErr = fmt.Errorf("%w: a later recovery has continued without it", membership.ErrIdentityLost)
	default:
		p.Logger.Warn("the node stays sealed, because no majority of a recovery's nodes answers; start them",
			"timeline", change.Timeline.Number, "node_count", len(change.Timeline.PresentNodeIds))
	}
	state.failureCount, state.highestBallot, state.jitter = state.failureCount+1, taker.highestBallot, rand.N(takeoverStagger)
}
