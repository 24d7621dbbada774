package node

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/base/peak"
	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/health"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/replication/consistency"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/internal/replication/liveness"
)

const (
	// maxEventsPerRound bounds the delay between an event and the output that it causes.
	maxEventsPerRound = 512
	// maxApplyLagSize is group.Environment.MaxApplyLagSize.
	maxApplyLagSize = 4 << 20
	// unsyncedSizeFactor times Config.WriteMemory bounds the log's buffer while the disk stalls.
	unsyncedSizeFactor = 2
	// A probe's timeout grows by probeDelayFactor times the longest recent round trip or delay of a tick.
	probeDelayFactor = 2
)

// loop is the event loop and the parts that it drives.
type loop struct {
	// These are thread-safe.
	config    *Config
	executor  *executor
	metrics   *metrics
	routes    *routeTable
	server    *wire.Server
	lineage   *lineage.Keeper
	alarms    alarmSet
	checksums consistency.ChecksumTable

	// The loop's goroutine owns the remaining fields.
	environment group.Environment
	replicas    replicaSet
	// dirty holds the replicas whose groups have asked for Advance.
	dirty      []*replica
	peers      *liveness.Tracker
	tickDelays peak.Tracker
	inbox      *inbox
	outbox     outbox
	syncs      *syncCoordinator
	batching   batchingController
	hedges     hedgeQueue
	applies    *applyScheduler
	logReads   *logReader
	throttle   throttle
	bulkWrites bulkQueue
	health     healthMonitor
	lifecycle  *lifecycleManager
	snapshots  *snapshotCoordinator
	isDraining bool
}

func newLoop(config *Config, n *Node, inbox *inbox, server *wire.Server, keeper *lineage.Keeper) *loop {
	l := &loop{
		config: config, executor: n.executor, metrics: n.metrics, routes: n.routes, server: server, lineage: keeper,
		alarms:     alarmSet{logger: config.Logger, messages: map[alarmKey]string{}},
		replicas:   newReplicaSet(),
		peers:      liveness.NewTracker(),
		inbox:      inbox,
		batching:   newBatchingController(config.Machine.HasIdleCore()),
		outbox:     newOutbox(n.transport),
		throttle:   newThrottle(),
		bulkWrites: newBulkQueue(),
		health:     healthMonitor{Tracker: health.NewTracker(config.NodeID)},
	}
	l.environment = group.Environment{
		NodeID:             config.NodeID,
		MaxUncommittedSize: uint64(config.WriteMemory),
		MaxApplyLagSize:    uint64(config.Hooks.GetSize(testhook.ApplyLagSize, maxApplyLagSize)),
		Peers:              l.peers,
		IsDegraded:         l.health.IsDegraded,
		Directory:          l.routes,
		Lineage:            keeper.GetState(),
		Hooks:              config.Hooks,
		Random:             rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	}
	inbox.loop = l
	l.syncs = newSyncCoordinator(l.executor, config.Log, l.metrics.syncSeconds, keeper.ObserveLogSync, l.finishSync)
	l.applies = newApplyScheduler(l.executor, &l.environment, l)
	l.logReads = newLogReader(l.executor, config.WriteMemory/logReadMemoryDivisor, l.runEffects)
	l.lifecycle = &lifecycleManager{loop: l, tombstones: tombstoneSet{}}
	l.snapshots = newSnapshotCoordinator(l)
	return l
}

// run runs rounds until the node stops. A round takes every queued event, and then advances each
// affected group once, which is what batches proposals, messages, replies and syncs.
func (l *loop) run() {
	defer l.stopReplicas()
	l.updateNeighbors()
	tickTime := time.Now().Add(group.TickInterval)
	for l.executor.ctx.Err() == nil {
		l.config.Hooks.Reach(testhook.LoopRound)
		l.environment.Time = l.config.Hooks.Now().UnixMilli()
		l.updateEnvironment()
		l.runEvents()
		if delay := time.Since(tickTime); delay >= 0 {
			// Missed ticks are skipped, so a pause of this node does not count as silence of others.
			tickTime = tickTime.Add(delay.Truncate(group.TickInterval) + group.TickInterval)
			l.health.recordTickDelay(delay)
			l.tickDelays.Observe(time.Now(), delay)
			l.advanceTick()
		}
		dueTime := l.finishRound()
		if len(l.executor.events) == 0 && len(l.dirty) == 0 && !l.throttle.canAdmit() {
			l.executor.loopWaiter.Wait(getEarlierTime(dueTime, tickTime))
		}
	}
}

func (l *loop) runEvents() {
	for range min(len(l.executor.events), maxEventsPerRound) {
		event := <-l.executor.events
		event()
	}
}

// finishRound returns when a held sync or a hedge needs the next round, or the zero time.
func (l *loop) finishRound() (dueTime time.Time) {
	l.server.HoldReplies()
	// The limit changes right before admission, so that no tick times out the writes that waited for it.
	l.throttle.setRateLimit(l.config.Hooks.LimitWriteRate(l.config.Engine.GetWriteRateLimit()))
	l.environment.StoreLoad = l.throttle.getStoreLoad()
	l.throttle.admitWaiting(l.runEffects)
	bulkTime := l.admitBulkWrites()
	l.advanceDirtyReplicas()
	hedgeTime := l.hedges.runDue(time.Now(), l.expedite)
	l.outbox.flushUrgent()
	l.server.FlushReplies()
	syncTime := l.syncs.startIfDue(time.Now())
	l.logReads.startWaiting(l.environment.Tick)
	return getEarlierTime(getEarlierTime(hedgeTime, syncTime), bulkTime)
}

// getEarlierTime ignores a zero time.
func getEarlierTime(a, b time.Time) time.Time {
	if a.IsZero() || (!b.IsZero() && b.Before(a)) {
		return b
	}
	return a
}

func (l *loop) expedite(r *replica) {
	l.metrics.hedges.Inc()
	r.group.Expedite()
	l.runEffects(r)
}

func (l *loop) updateEnvironment() {
	l.environment.SequentialSyncInterval = l.batching.getSequentialSyncInterval()
	l.environment.SyncInterval = l.batching.getSyncInterval()
	l.environment.MustTransferLeadership = l.isDraining || l.health.GetReport().IsDiskStalled
	l.environment.IsLogBufferFull = l.config.Log.GetUnsyncedSize() > unsyncedSizeFactor*l.config.WriteMemory
}

func (l *loop) queueWrite(write *group.Write) {
	r := l.replicas.findRunning(write.Request.PartitionId)
	if r == nil {
		write.Reply(nil, l.routes.newMissingError(write.Request.PartitionId))
		return
	}
	if err := l.checkSpace(r.group, write.Request); err != nil {
		write.Reply(nil, err)
		return
	}
	r.group.QueueWrite(write)
	l.runEffects(r)
}

func (l *loop) advanceDirtyReplicas() {
	// Advancing a group can mark replicas for the next round.
	count := len(l.dirty)
	for _, r := range l.dirty {
		r.isDirty = false
		if r.isRunning() {
			r.group.Advance()
			l.runEffects(r)
		}
	}
	l.dirty = slices.Delete(l.dirty, 0, count)
}

func (l *loop) finishSync() {
	requests := l.syncs.finish()
	l.updateEnvironment()
	for _, request := range requests {
		request.replica.group.FinishSync(request.syncID)
		l.runEffects(request.replica)
	}
}

// updateGroups gives every running group an input.
func (l *loop) updateGroups(input func(*group.Group)) {
	for r := range l.replicas.running {
		input(r.group)
		l.runEffects(r)
	}
}

func (l *loop) advanceTick() {
	l.environment.Tick++
	l.batching.tick()
	l.updateEnvironment()
	for r := range l.replicas.running {
		if r.apply.isStalled(l.environment.Tick) {
			r.group.TransferLeadership(nil)
		}
		r.group.Tick()
		r.apply.needsCommit = true
		l.runEffects(r)
	}
	l.tickHealth()
	l.tickPeers()
	if l.environment.Tick%group.TicksPerSecond == 0 {
		l.batching.hasIdleCore = l.config.Machine.HasIdleCore()
		l.inbox.deleteExpiredPreVotes()
		l.checksums.DeleteExpired()
		l.lifecycle.reopenReplicas()
	}
}

func (l *loop) updateNeighbors() {
	if l.replicas.hasNewMembers {
		l.replicas.hasNewMembers = false
		l.peers.SetNeighbors(l.replicas.listOtherNodes(l.config.NodeID))
	}
	l.reportContacts()
}

// isConnecting reports whether the node has just started, and has yet to hear from a neighbour. Its
// replicas may serve with the others, but could not replace one of them.
func (l *loop) isConnecting() bool {
	if l.environment.Tick >= liveness.SuspicionTicks {
		return false
	}
	for nodeID := range l.peers.Neighbors {
		if !l.peers.HasSentMessage(nodeID) {
			return true
		}
	}
	return false
}

func (l *loop) tickPeers() {
	l.updateNeighbors()
	l.outbox.tick(l.peers.Neighbors)
	for _, nodeID := range l.peers.Tick() {
		l.updateGroups(func(g *group.Group) { g.HandlePeerFailure(nodeID) })
	}
	for _, nodeID := range l.peers.ProbeSilentPeers(l.probePeer) {
		l.metrics.unresponsivePeers.Inc()
		l.updateGroups(func(g *group.Group) { g.HandleUnresponsivePeer(nodeID) })
	}
}

func (l *loop) probePeer(nodeID uint64) (isUnanswered bool, allowedTicks uint64) {
	isUnanswered, roundTripTime := l.outbox.transport.Ping(nodeID)
	delay := max(roundTripTime, l.tickDelays.GetDelay(time.Now()))
	return isUnanswered, uint64(probeDelayFactor * delay / group.TickInterval)
}

func (l *loop) advanceDrain() (isInProgress bool) {
	l.isDraining = true
	l.updateEnvironment()
	l.updateGroups(func(g *group.Group) {
		isTransferring := g.TransferLeadership(nil)
		isInProgress = isInProgress || isTransferring || g.HasInflightWrites()
	})
	return isInProgress
}

func (l *loop) stopReplicas() {
	l.bulkWrites.failExpired(time.Now().Add(bulkQueueTimeout), func() error { return errStopped })
	for r := range l.replicas.running {
		l.lifecycle.stopReplica(r, stateClosed, errStopped)
	}
}
