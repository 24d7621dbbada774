package node

import (
	"bytes"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	defaultWriteMemory = 32 << 20
	// proposalOverhead and mutationOverhead are the memory that a write takes beside its data.
	proposalOverhead = 512
	mutationOverhead = 128
	// maxCommandSize is where one entry stops taking more requests.
	maxCommandSize = 128 << 10
	// A write waits up to queueTimeoutTicks for an election or a transfer to end, so that it is
	// answered as soon as the next leader is known.
	queueTimeoutTicks = 5
	// It waits longer for the throttle. During its client's backoff, the group could miss its turn.
	throttledQueueTimeoutTicks = 2 * ticksPerSecond
	commitTimeoutTicks         = 5 * ticksPerSecond
	overloadRetryDelay         = 20 * time.Millisecond
)

// proposal is a write that has not been answered.
type proposal struct {
	request *pb.WriteRequest
	size    int
	// requiredTerm, if not 0, is the only term in which the write may be proposed.
	requiredTerm uint64
	queueTick    uint64
	done         func(*pb.WriteResponse, error)
}

// inflightCommand is a command in the log that has not been applied.
type inflightCommand struct {
	term         uint64
	data         []byte
	command      *pb.Command
	proposals    []*proposal
	deadlineTick uint64
}

type proposalQueue struct {
	queued []*proposal
	// inflight is in log order.
	inflight []inflightCommand
	applied  []appliedWrite
}

func computeWriteSize(request *pb.WriteRequest) int {
	size := proposalOverhead + len(request.Run.GetBlocks())
	for _, mutation := range request.Mutations {
		size += mutationOverhead + len(mutation.Key) + len(mutation.Value)
	}
	return size
}

// write serves a client's write. It never blocks.
func (n *Node) write(request *pb.WriteRequest, reply func(*pb.WriteResponse, error)) {
	if err := n.checkWrite(request); err != nil {
		reply(nil, err)
		return
	}
	size, startTime := computeWriteSize(request), time.Now()
	p := &proposal{request: request, size: size, done: func(response *pb.WriteResponse, err error) {
		n.pendingWriteSize.Add(-int64(size))
		if err != nil {
			n.metrics.countError(err)
			reply(nil, n.addWriteRoutes(err, request))
			return
		}
		reply(response, nil)
		n.observeWrite(request, time.Since(startTime))
	}}
	if n.pendingWriteSize.Add(int64(size)) <= n.config.WriteMemory {
		select {
		case n.events <- func() { n.queueProposal(p) }:
			return
		default:
		}
	}
	p.done(nil, n.newOverloadError("too many writes are pending"))
}

func (n *Node) observeWrite(request *pb.WriteRequest, latency time.Duration) {
	n.metrics.writeSeconds.Observe(latency.Seconds())
	n.metrics.mutations.Add(float64(request.CountRecords()))
	// A large write is slow because of its size, which says nothing about background work.
	if request.Run == nil && computeWriteSize(request) <= maxCommandSize {
		n.config.Scheduler.ObserveForeground(latency)
	}
}

func (n *Node) checkWrite(request *pb.WriteRequest) error {
	switch {
	case request.PartitionId == pb.SystemPartitionID:
		return errSystemPartition
	case n.ctx.Err() != nil:
		return errStopped
	case n.config.IsDiskFull() && hasPuts(request):
		return pb.Errorf(pb.Code_CODE_DISK_FULL, "the disk of node %d is nearly full: it refuses puts and accepts deletes", n.config.NodeID)
	}
	if err := request.Validate(); err != nil || request.Run == nil {
		return err
	}
	return n.checkRun(request.Run)
}

func hasPuts(request *pb.WriteRequest) bool {
	return request.Run != nil || slices.ContainsFunc(request.Mutations, func(mutation *pb.Mutation) bool { return !mutation.Delete })
}

// checkRun decodes all of run before it enters the log, so that no replica has to.
func (n *Node) checkRun(run *pb.Run) error {
	if n.config.Engine.IsIngestionBacklogged() {
		return n.newOverloadError("earlier runs are not yet synced and merged")
	}
	decoder := n.blockDecoders.Get().(*page.BlockDecoder)
	defer n.blockDecoders.Put(decoder)
	if err := decoder.CheckRun(run.Blocks, run.Interval(), int(run.RecordCount)); err != nil {
		return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "invalid run: %v", err)
	}
	return nil
}

// addWriteRoutes returns err, with the routes for request if it is a routing error.
func (n *Node) addWriteRoutes(err error, request *pb.WriteRequest) error {
	if request.Run != nil && pb.HasCode(err, pb.Code_CODE_NOT_OWNER) {
		routed := pb.Errorf(pb.Code_CODE_NOT_OWNER, "%v", err)
		routed.Routes = n.findRoutes(request.Run.Interval())
		return routed
	}
	keys := make([][]byte, len(request.Mutations))
	for i, mutation := range request.Mutations {
		keys[i] = mutation.Key
	}
	return n.addKeyRoutes(err, keys...)
}

func (n *Node) newOverloadError(reason string) *pb.Error {
	err := pb.Errorf(pb.Code_CODE_OVERLOADED, "node %d is overloaded: %s", n.config.NodeID, reason)
	err.RetryAfterMs = uint32(overloadRetryDelay.Milliseconds())
	return err
}

func (n *Node) queueProposal(p *proposal) {
	g := n.groups.running[p.request.PartitionId]
	if g == nil {
		p.done(nil, n.newMissingError(p.request.PartitionId))
	} else if rejection := g.state.CheckOwnership(p.request); rejection != nil {
		p.done(nil, rejection)
	} else {
		p.queueTick = n.tick
		g.proposals.queued = append(g.proposals.queued, p)
		g.markDirty()
	}
}

// proposeQueuedWrites puts the queued writes into as few entries as possible.
func (g *group) proposeQueuedWrites() {
	term, canPropose := g.prepareProposals()
	if canPropose && g.isThrottled() {
		g.node.throttle.proposals.add(g)
		return
	}
	for canPropose {
		canPropose = g.proposeCommand(term) > 0 && len(g.proposals.queued) > 0
	}
}

// prepareProposals fails the queued writes that this replica will not propose, and reports whether
// it can propose others now.
func (g *group) prepareProposals() (term uint64, canPropose bool) {
	if len(g.proposals.queued) == 0 {
		return 0, false
	}
	status := g.raft.BasicStatus()
	if g.fence.stage == fenceProbing || status.Lead == g.leaderID && g.leaderID != raft.None && !g.isLeader() {
		g.failQueuedProposals(len(g.proposals.queued), g.newNotLeaderError())
		return 0, false
	}
	if status.RaftState != raft.StateLeader || status.LeadTransferee != raft.None || !g.canAcceptWrites() {
		return 0, false
	}
	term = status.GetTerm()
	g.proposals.queued = slices.DeleteFunc(g.proposals.queued, func(p *proposal) bool {
		isOutdated := p.requiredTerm != 0 && p.requiredTerm != term
		if isOutdated {
			p.done(nil, g.newError(pb.Code_CODE_NOT_LEADER, "term %d has ended", p.requiredTerm))
		}
		return isOutdated
	})
	return term, len(g.proposals.queued) > 0
}

// canAcceptWrites is false for a data partition with one voter, whose writes would not survive the
// loss of a node.
func (g *group) canAcceptWrites() bool {
	descriptor := g.state.Descriptor()
	return descriptor.IsSystem() || len(descriptor.Members) >= pb.ReplicationFactor || len(descriptor.ListVoters()) > 1
}

// proposeCommand proposes the first queued writes. It returns the entry's size, or 0 if Raft refused it.
func (g *group) proposeCommand(term uint64) (entrySize int) {
	n, queued := g.node, g.proposals.queued
	n.lastID++
	command := &pb.Command{ProposalId: n.lastID, Time: n.config.Hooks.Now().UnixMilli()}
	for size := 0; len(command.Writes) < len(queued) && size < maxCommandSize; {
		p := queued[len(command.Writes)]
		// A run has an entry to itself, because it needs a storage batch to itself.
		if len(command.Writes) > 0 && (p.request.Run != nil || hasRun(command)) {
			break
		}
		command.Writes, size = append(command.Writes, p.request), size+p.size
	}
	data := pb.Marshal(command)
	if g.raft.Propose(data) != nil {
		return 0
	}
	count := len(command.Writes)
	g.proposals.inflight = append(g.proposals.inflight, inflightCommand{term, data, command, slices.Clone(queued[:count]), n.tick + commitTimeoutTicks})
	g.proposals.queued = deleteFirst(queued, count)
	return len(data)
}

func hasRun(command *pb.Command) bool { return len(command.Writes) > 0 && command.Writes[0].Run != nil }

// takeInflightCommand returns the command that this replica proposed as entry, if it did.
func (g *group) takeInflightCommand(entry *raftpb.Entry) (inflightCommand, bool) {
	// No entry of an earlier term can follow entry, so those commands will never apply.
	for len(g.proposals.inflight) > 0 && g.proposals.inflight[0].term < entry.GetTerm() {
		g.failFirstCommand(g.newNotLeaderError())
	}
	if len(g.proposals.inflight) == 0 {
		return inflightCommand{}, false
	}
	first := g.proposals.inflight[0]
	if first.term != entry.GetTerm() || !bytes.Equal(first.data, entry.Data) {
		return inflightCommand{}, false
	}
	g.proposals.inflight = deleteFirst(g.proposals.inflight, 1)
	return first, true
}

func (g *group) tickProposals() {
	for len(g.proposals.inflight) > 0 && g.proposals.inflight[0].deadlineTick <= g.node.tick {
		g.failFirstCommand(g.newError(pb.Code_CODE_UNAVAILABLE, "the write has not reached a majority"))
	}
	if len(g.proposals.queued) == 0 {
		return
	}
	g.markDirty()
	timeoutTicks := uint64(queueTimeoutTicks)
	if g.isLeader() && g.isThrottled() {
		timeoutTicks = throttledQueueTimeoutTicks
	}
	expiredCount := 0
	for expiredCount < len(g.proposals.queued) && g.node.tick-g.proposals.queued[expiredCount].queueTick >= timeoutTicks {
		expiredCount++
	}
	if g.isLeader() {
		g.failQueuedProposals(expiredCount, g.node.newOverloadError("the partition cannot take writes at present"))
	} else {
		g.failQueuedProposals(expiredCount, g.newNotLeaderError())
	}
}

func (g *group) failQueuedProposals(count int, err *pb.Error) {
	for _, p := range g.proposals.queued[:count] {
		p.done(nil, err)
	}
	g.proposals.queued = deleteFirst(g.proposals.queued, count)
}

func (g *group) failFirstCommand(err *pb.Error) {
	for _, p := range g.proposals.inflight[0].proposals {
		p.done(nil, err)
	}
	g.proposals.inflight = deleteFirst(g.proposals.inflight, 1)
}

// failProposals fails the queued writes with reason. Writes in the log may still apply elsewhere.
func (g *group) failProposals(reason *pb.Error) {
	g.failQueuedProposals(len(g.proposals.queued), reason)
	for len(g.proposals.inflight) > 0 {
		g.failFirstCommand(g.newError(pb.Code_CODE_UNAVAILABLE, "the replica stopped before the write applied"))
	}
}
