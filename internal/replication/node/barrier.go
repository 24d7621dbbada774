package node

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	maxQueuedBarriers = 16384
	// Raft drops a read request without notice, so it is sent again after barrierRetryTicks.
	barrierRetryTicks   = 3
	barrierTimeoutTicks = 2 * ticksPerSecond
)

// barrier is a read that waits until the replica has applied every write acknowledged before it.
type barrier struct {
	// lastPriorID is the last ID used before the read arrived. Only a later request confirms it.
	lastPriorID uint64
	// index is the confirmed read index, or 0.
	index     uint64
	startTick uint64
	done      func(*Reader, error)
}

// barrierQueue lets all waiting reads share one ReadIndex request at a time.
type barrierQueue struct {
	// waiting is in order of arrival. Its first confirmedCount barriers have an index.
	waiting        []barrier
	confirmedCount int
	// requestedID is the ID of the outstanding request, or 0.
	requestedID uint64
	requestTick uint64
}

func (g *group) queueBarrier(done func(*Reader, error)) {
	switch {
	case g.fence.stage == fenceProbing:
		done(nil, g.newNotLeaderError())
	case len(g.barriers.waiting) >= maxQueuedBarriers:
		done(nil, g.node.newOverloadError("too many reads are pending"))
	default:
		g.barriers.waiting = append(g.barriers.waiting, barrier{lastPriorID: g.node.lastID, startTick: g.node.tick, done: done})
		g.markDirty()
	}
}

func (g *group) requestReadIndex() {
	queue := &g.barriers
	if queue.confirmedCount == len(queue.waiting) || queue.requestedID != 0 || g.leaderID == raft.None || g.isLeader() && !g.isEstablishedLeader() {
		return
	}
	g.node.lastID++
	queue.requestedID, queue.requestTick = g.node.lastID, g.node.tick
	g.raft.ReadIndex(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(make([]byte, 0, 16), g.node.nonce), queue.requestedID))
}

func (g *group) confirmBarriers(states []raft.ReadState) {
	queue := &g.barriers
	for _, state := range states {
		if len(state.RequestCtx) != 16 || binary.LittleEndian.Uint64(state.RequestCtx) != g.node.nonce {
			continue
		}
		requestID := binary.LittleEndian.Uint64(state.RequestCtx[8:])
		for ; queue.confirmedCount < len(queue.waiting) && queue.waiting[queue.confirmedCount].lastPriorID < requestID; queue.confirmedCount++ {
			queue.waiting[queue.confirmedCount].index = state.Index
		}
		if requestID == queue.requestedID {
			queue.requestedID = 0
		}
	}
}

// releaseBarriers answers the reads whose index is applied.
func (g *group) releaseBarriers() {
	queue := &g.barriers
	count := 0
	for ; count < queue.confirmedCount && queue.waiting[count].index <= g.state.AppliedIndex(); count++ {
		g.commitPendingBatch()
		queue.waiting[count].done(&Reader{node: g.node, group: g}, nil)
	}
	queue.waiting, queue.confirmedCount = deleteFirst(queue.waiting, count), queue.confirmedCount-count
	if queue.confirmedCount < len(queue.waiting) && queue.requestedID == 0 && g.leaderID != raft.None && (!g.isLeader() || g.isEstablishedLeader()) {
		g.markDirty()
	}
}

func (g *group) tickBarriers() {
	queue := &g.barriers
	if len(queue.waiting) == 0 {
		return
	}
	if g.node.tick-queue.requestTick >= barrierRetryTicks {
		queue.requestedID = 0
		g.election.needsHeartbeat = true
		g.markDirty()
	}
	// Without a leader the client is better served by another replica, so the wait is short.
	timeoutTicks := barrierTimeoutTicks
	if g.leaderID == raft.None {
		timeoutTicks = queueTimeoutTicks
	}
	expiredCount := slices.IndexFunc(queue.waiting, func(b barrier) bool { return g.node.tick-b.startTick < timeoutTicks })
	if expiredCount < 0 {
		expiredCount = len(queue.waiting)
	}
	if expiredCount > 0 {
		g.failFirstBarriers(expiredCount, g.newError(pb.Code_CODE_UNAVAILABLE, "no majority has confirmed that the replica is up to date"))
	}
}

func (g *group) failBarriers(reason *pb.Error) { g.failFirstBarriers(len(g.barriers.waiting), reason) }

func (g *group) failFirstBarriers(count int, reason *pb.Error) {
	queue := &g.barriers
	for _, b := range queue.waiting[:count] {
		b.done(nil, reason)
	}
	queue.waiting, queue.confirmedCount = deleteFirst(queue.waiting, count), max(queue.confirmedCount-count, 0)
}
