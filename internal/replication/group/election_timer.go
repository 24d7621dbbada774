package group

import "go.etcd.io/raft/v3/raftpb"

const (
	// leaderTimeoutTicks only bounds the effect of a lost notice: failures are detected per node.
	leaderTimeoutTicks = 25 * TicksPerSecond

	minElectionTicks     = 2
	electionJitterTicks  = 3
	maxElectionDoublings = 3
	// PreVoteRetentionTicks is how long a pre-vote request that cannot be answered yet is kept.
	PreVoteRetentionTicks = 3 * TicksPerSecond / 2
)

// electionTimer decides when a follower campaigns. Followers never tick Raft.
type electionTimer struct {
	// campaignTick is when a group without a leader campaigns next.
	campaignTick, lastCampaignTick uint64
	attemptCount                   int
	// contactTick is when a follower last heard from its leader.
	contactTick uint64
	// pendingTimeoutNow is the leader's request that this follower campaign.
	pendingTimeoutNow *raftpb.Message
	// bufferedPreVote arrived before the replica had passed its fence or forgotten its leader.
	// Dropping it would cost an election timeout.
	bufferedPreVote Received
}

func (t *electionTimer) schedule(environment *Environment) {
	jitter := environment.Random.Uint64N(electionJitterTicks << min(t.attemptCount, maxElectionDoublings))
	t.campaignTick = environment.Tick + minElectionTicks + jitter
}

// resetBackoff brings a campaign forward that earlier failures have delayed.
func (t *electionTimer) resetBackoff(environment *Environment) {
	t.attemptCount = 0
	if t.campaignTick > environment.Tick+minElectionTicks+electionJitterTicks {
		t.schedule(environment)
	}
}

func (t *electionTimer) hasMaxBackoff() bool { return t.attemptCount > maxElectionDoublings }

func (t *electionTimer) recordLeader(tick uint64) { t.attemptCount, t.contactTick = 0, tick }

func (t *electionTimer) hasLeaderTimedOut(tick uint64) bool {
	return tick-t.contactTick > leaderTimeoutTicks
}

// bufferPreVote keeps received if it is a pre-vote request.
func (t *electionTimer) bufferPreVote(received Received) {
	if received.Raft.GetType() == raftpb.MsgPreVote {
		t.bufferedPreVote = received
	}
}

func (t *electionTimer) takeBufferedPreVote(tick uint64) (received Received, isValid bool) {
	received, t.bufferedPreVote = t.bufferedPreVote, Received{}
	return received, received.Raft != nil && tick-received.Tick < PreVoteRetentionTicks
}
