package node

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/statemachine"
)

// maxCaughtUpLag is how many committed entries a replica may lack and still take over a vote or
// the leadership, which delays writes until it has them.
const maxCaughtUpLag = 64

// transferTimeoutTicks bounds a leadership transfer, during which the partition takes no writes.
const transferTimeoutTicks = 3

func (g *group) getProgress() map[uint64]tracker.Progress {
	progress := make(map[uint64]tracker.Progress, len(g.state.Descriptor().Members))
	g.raft.WithProgress(func(replicaID uint64, _ raft.ProgressType, follower tracker.Progress) { progress[replicaID] = follower })
	return progress
}

// tickLeader ticks Raft, which sends a heartbeat and counts toward the quorum check, if needed.
func (g *group) tickLeader() {
	needsHeartbeat := g.election.needsHeartbeat || (g.node.tick+g.partitionID)%idleHeartbeatTicks == 0 || g.state.Descriptor().Move != nil
	if g.election.hasActivity && g.inspectFollowers() {
		needsHeartbeat = true
	}
	if g.node.isUnfitToLead() {
		g.handOverLeadership()
	}
	if needsHeartbeat {
		g.election.needsHeartbeat = false
		g.raft.Tick()
		g.markDirty()
	}
}

// inspectFollowers starts the snapshots that followers need, and reports whether Raft must tick:
// a live follower has stalled, or the quorum is gone.
func (g *group) inspectFollowers() (needsTick bool) {
	descriptor, progress, lastIndex := g.state.Descriptor(), g.getProgress(), g.getLastIndex()
	needsTick = !statemachine.HasQuorum(descriptor, g.node.isAlive)
	isTransferring := g.raft.BasicStatus().LeadTransferee != raft.None
	if isTransferring && g.node.tick-g.election.transferTick >= transferTimeoutTicks {
		g.raft.TransferLeader(g.replicaID) // This cancels the transfer.
		g.markDirty()
	}
	g.election.hasActivity = needsTick || isTransferring
	for _, member := range descriptor.Members {
		if member.ReplicaId == g.replicaID || !g.node.isAlive(member) {
			continue
		}
		follower, followerLink := progress[member.ReplicaId], g.links[member.ReplicaId]
		if follower.Next < g.getFirstIndex() && follower.RecentActive {
			g.sendSnapshot(member)
		}
		isProbing := follower.State != tracker.StateReplicate
		if isProbing || follower.Match < g.election.tickLastIndex && follower.Match == followerLink.tickMatchIndex {
			needsTick = true
		}
		if isProbing || follower.Match < lastIndex {
			g.election.hasActivity = true
		}
		followerLink.tickMatchIndex = follower.Match
	}
	g.election.tickLastIndex = lastIndex
	return needsTick
}

// isCaughtUp reports whether member is alive, follows this leader and has nearly all its entries.
func (g *group) isCaughtUp(member *pb.Member, progress map[uint64]tracker.Progress) bool {
	follower := progress[member.ReplicaId]
	return g.node.isAlive(member) && follower.State == tracker.StateReplicate && follower.Match+maxCaughtUpLag >= g.state.AppliedIndex()
}

// hasFollowerCatchingUp reports whether this leader sends a live follower a snapshot or old entries.
func (g *group) hasFollowerCatchingUp() bool {
	if !g.isLeader() {
		return false
	}
	progress := g.getProgress()
	return slices.ContainsFunc(g.state.Descriptor().Members, func(member *pb.Member) bool {
		isInLog := progress[member.ReplicaId].Next >= g.getFirstIndex()
		return g.links[member.ReplicaId].isSendingSnapshot || isInLog && g.node.isAlive(member) && !g.isCaughtUp(member, progress)
	})
}

func (n *Node) isUnfitToLead() bool { return n.isDraining || n.isSyncStalled() }

// handOverLeadership is transferToAny for every voter.
func (g *group) handOverLeadership() bool {
	return g.transferToAny(func(*pb.Member) bool { return true })
}

// transferToAny starts a transfer to an eligible voter that stays in the group and has caught up. It
// prefers the one that a move adds, so that moves keep the balance of leaders. It reports whether
// a transfer is in progress.
func (g *group) transferToAny(isEligible func(*pb.Member) bool) bool {
	if g.raft.BasicStatus().LeadTransferee != raft.None {
		return true
	}
	progress := g.getProgress()
	var candidates []*pb.Member
	for _, voter := range g.state.Descriptor().ListVoters() {
		switch {
		case voter.ReplicaId == g.replicaID || voter.Role == pb.Role_ROLE_OUTGOING_VOTER || !g.isCaughtUp(voter, progress) || !isEligible(voter):
		case voter.Role == pb.Role_ROLE_INCOMING_VOTER:
			g.transferLeadership(voter)
			return true
		default:
			candidates = append(candidates, voter)
		}
	}
	if len(candidates) > 0 {
		// Each attempt and each partition picks another candidate.
		g.node.lastID++
		g.transferLeadership(candidates[(g.node.lastID+g.node.tick)%uint64(len(candidates))])
	}
	return len(candidates) > 0
}

func (g *group) transferLeadership(target *pb.Member) {
	g.raft.TransferLeader(target.ReplicaId)
	g.election.hasActivity, g.election.transferTick = true, g.node.tick
	g.markDirty()
}

// transferLeader starts a transfer of a partition's leadership. The directory shows the result.
func (n *Node) transferLeader(ctx context.Context, request *pb.TransferLeaderRequest) (*pb.Empty, error) {
	return callGroup(ctx, n, request.PartitionId, func(g *group, done func(*pb.Empty, error)) {
		target := g.state.Descriptor().FindMemberOnNode(request.NodeId)
		switch {
		case !g.isLeader():
			done(nil, g.newNotLeaderError())
		case target == nil || target.Role != pb.Role_ROLE_VOTER:
			done(nil, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "partition %d has no voter on node %d", g.partitionID, request.NodeId))
		case n.isMuchSlower(request.NodeId, n.config.NodeID):
			done(nil, g.newError(pb.Code_CODE_FAILED_PRECONDITION, "node %d is slow, and would hand the leadership back", request.NodeId))
		case !g.isCaughtUp(target, g.getProgress()):
			done(nil, g.newError(pb.Code_CODE_UNAVAILABLE, "the replica on node %d has not caught up", request.NodeId))
		default:
			g.transferLeadership(target)
			done(&pb.Empty{}, nil)
		}
	})
}

// Drain hands over every leadership that has a successor, and waits for the writes in progress.
// The node does not campaign afterwards.
func (n *Node) Drain(ctx context.Context) {
	ticker := time.NewTicker(tickInterval / 5)
	defer ticker.Stop()
	for queryLoop(n, n.advanceDrain) {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func (n *Node) advanceDrain() (isInProgress bool) {
	n.isDraining = true
	for _, g := range n.groups.running {
		if g.isLeader() && g.handOverLeadership() || len(g.proposals.inflight) > 0 {
			isInProgress = true
		}
	}
	return isInProgress
}
