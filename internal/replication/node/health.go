package node

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/base/diskmonitor"
	"github.com/telwick/telwick/internal/health"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/liveness"
	"github.com/telwick/telwick/internal/replication/transport"
	"github.com/telwick/telwick/internal/replication/writepolicy"
)

const (
	// noticeTicks is a multiple of the heartbeat interval, so that a periodic notice costs no packet.
	noticeTicks = 3 * liveness.HeartbeatTicks
	// leaderSearchTicks spaces the attempts to transfer a leadership, since each delays writes.
	leaderSearchTicks = 2 * liveness.HeartbeatTicks
	probeSilenceTicks = 2 * liveness.HeartbeatTicks
	// An election gets the time of electionSyncCount syncs. Their latency counts in whole units, so that ordinary disks add nothing.
	electionSyncCount = 5
	electionSyncUnit  = 500 * time.Millisecond
	// The loop's delay is a moving average over about delayWindowTicks, in which one pause counts as maxTickDelay.
	delayWindowTicks = 8
	maxTickDelay     = 75 * time.Millisecond
)

// Disk measures the disk of the log and the store. *diskmonitor.Monitor implements it.
type Disk interface {
	GetSpace() (totalBytes, freeBytes uint64)
	IsFull() bool
	TimeLogSync(sync func() (hasWritten bool, err error)) error
	GetSyncLatency() time.Duration
	NewSyncSampler() *diskmonitor.SyncSampler
}

// Prober checks the node's network from outside. *reachability.Prober implements it. Its methods must be cheap.
type Prober interface {
	// These supply the fields of health.Sample.
	ListBlockedNodeIDs() []uint64
	IsUnanswered() bool
	IsNetworkSlow() bool
	// RequestProbe asks for a check of the node's port ahead of the periodic one.
	RequestProbe()
}

// healthMonitor connects a health.Tracker to the loop, which owns it.
type healthMonitor struct {
	*health.Tracker
	syncs          *diskmonitor.SyncSampler
	loopDelay      time.Duration
	loggedKinds    []health.Kind
	stalledPeerIDs []uint64
	// latencyTarget is the setting write-latency-target at the last tick.
	latencyTarget time.Duration
}

// GetHealth returns the node's latest report, or nil. It does not wait for the loop.
func (n *Node) GetHealth() *pb.HealthReport { return n.healthReport.Load() }

// SetStalledPeerIDs supplies health.Sample.StalledPeerIDs. It does not wait for the loop.
func (n *Node) SetStalledPeerIDs(peerIDs []uint64) {
	n.executor.post(func(l *loop) { l.health.stalledPeerIDs = peerIDs })
}

// ListBlockedPeers returns the reports of the peers that accept no connections.
func (n *Node) ListBlockedPeers() health.Reports {
	return queryLoop(n.executor, func(l *loop) health.Reports { return l.health.ListBlockedPeers() })
}

func (m *healthMonitor) getLatencyTarget() time.Duration {
	return cmp.Or(m.latencyTarget, writepolicy.DefaultTarget)
}

func (m *healthMonitor) recordTickDelay(delay time.Duration) {
	m.loopDelay += (min(delay, maxTickDelay) - m.loopDelay) / delayWindowTicks
}

// logProblems logs the start and the end of each problem.
func (m *healthMonitor) logProblems(logger *slog.Logger, nodeID uint64) {
	var kinds []health.Kind
	for _, problem := range health.FindNodeProblems(nodeID, m.GetReport()) {
		kinds = append(kinds, problem.Kind)
		if !slices.Contains(m.loggedKinds, problem.Kind) {
			logger.Warn("health problem started", "kind", problem.Kind, "problem", problem.Message)
		}
	}
	for _, kind := range m.loggedKinds {
		if !slices.Contains(kinds, kind) {
			logger.Info("health problem ended", "kind", kind)
		}
	}
	m.loggedKinds = kinds
}

func (l *loop) tickHealth() {
	l.health.latencyTarget = l.config.Cluster.GetWriteLatencyTarget()
	sample, tick := l.sampleHealth(), l.environment.Tick
	if sample.HasWaitingWrites {
		l.metrics.throttledSeconds.Add(group.TickInterval.Seconds())
	}
	isUrgent := l.health.Update(time.Now(), sample)
	l.healthReport.Store(l.health.GetReport())
	if isUrgent || tick%noticeTicks == 0 {
		l.announceHealth(l.health.GetReport())
	}
	l.probeAfterSilence()
	isBlocked := len(sample.BlockedNodeIDs) > 0
	l.environment.MustDelayCampaigns = isBlocked
	l.environment.ElectionSyncTicks = uint64(electionSyncCount * sample.SyncLatency.Truncate(electionSyncUnit) / group.TickInterval)
	mustSearchNow := isUrgent && (isBlocked || l.health.GetReport().IsDiskStalled || l.health.GetReport().IsDiskLagging)
	if (mustSearchNow || tick%leaderSearchTicks == 0) && l.health.MayHaveBetterLeader() {
		l.updateGroups(func(g *group.Group) {
			g.TransferLeadership(func(nodeID uint64) bool { return l.health.IsBetterLeader(g.Descriptor(), nodeID, l.config.NodeID) })
		})
	}
}

func (l *loop) sampleHealth() health.Sample {
	sample := health.Sample{
		SyncLatency: l.config.Disk.GetSyncLatency(), LoopDelay: l.health.loopDelay, BlockedNodeIDs: l.config.Prober.ListBlockedNodeIDs(),
		IsThrottled: l.throttle.isLimiting(), HasWaitingWrites: l.throttle.takeHasDelayed(), HasLateRewrites: l.config.Scheduler.HasLateRewrites(),
		AreProbesUnanswered: l.config.Prober.IsUnanswered(), IsNetworkSlow: l.config.Prober.IsNetworkSlow(), StalledPeerIDs: l.health.stalledPeerIDs,
	}
	sample.ClockTime, sample.ClientHandshakeCount = l.environment.Time, l.server.CountClientHandshakes()
	sample.IsAwaitingMajority, sample.ClockSkew = l.config.Cluster.IsAwaitingMajority(), l.config.Cluster.GetClock().GetSkew()
	l.clockSkewMs = sample.ClockSkew.Milliseconds()
	sample.LatestSyncLatency, sample.HasSynced = l.health.syncs.TakeLatency()
	if len(sample.BlockedNodeIDs) > 0 {
		sample.BlockedAddress = l.config.Dialer.Identity().Address
	}
	sample.DiskTotalBytes, sample.DiskFreeBytes = l.config.Disk.GetSpace()
	for nodeID := range l.peers.Neighbors {
		sample.PeerCount++
		if l.peers.IsSuspected(nodeID) {
			silence := time.Duration(l.peers.CountSilentTicks(nodeID)) * group.TickInterval
			sample.SuspectedPeers = append(sample.SuspectedPeers, health.SuspectedPeer{NodeID: nodeID, Silence: silence})
			if !l.peers.HasSentMessage(nodeID) {
				sample.UnheardPeerIDs = append(sample.UnheardPeerIDs, nodeID)
			}
		}
	}
	return sample
}

func (l *loop) announceHealth(report *pb.HealthReport) {
	l.metrics.health.Set(float64(health.Summarize(report)))
	l.health.logProblems(l.config.Logger, l.config.NodeID)
	envelope := transport.Envelope{Control: pb.Marshal(health.EncodeNotice(report))}
	for nodeID := range l.peers.Neighbors {
		l.outbox.send(group.Message{Envelope: envelope, NodeID: nodeID, Flush: group.FlushLazily})
	}
}

// reportSilentPeer tells peerID that a client has got no answer from it. A peer whose port is blocked cannot see that.
func (l *loop) reportSilentPeer(peerID uint64) {
	if l.health.TakeProbeRequest(time.Now(), peerID) {
		notice := health.EncodeNotice(l.health.GetReport())
		notice.RequestsProbe = true
		l.sendHealthNotice(peerID, notice)
	}
}

func (l *loop) sendHealthNotice(peerID uint64, notice *pb.ReplicaControl) {
	l.outbox.send(group.Message{Envelope: transport.Envelope{Control: pb.Marshal(notice)}, NodeID: peerID, Flush: group.FlushAfterRound})
}

// probeAfterSilence checks this node's port when a peer has missed a heartbeat. A blocked port also
// silences the connections that peers have opened, on which reportSilentPeer would arrive.
func (l *loop) probeAfterSilence() {
	for nodeID := range l.peers.Neighbors {
		if l.peers.CountSilentTicks(nodeID) == probeSilenceTicks && l.peers.HasSentMessage(nodeID) && !l.peers.IsSuspected(nodeID) {
			l.config.Prober.RequestProbe()
			return
		}
	}
}

func (l *loop) receiveHealthNotice(fromNodeID uint64, notice *pb.ReplicaControl) {
	l.health.SetPeerReport(time.Now(), fromNodeID, notice.HealthReport)
	if notice.RequestsProbe {
		l.config.Prober.RequestProbe()
	}
}

// checkSpace refuses the puts for which a voter of a partition that this node leads has no space.
func (l *loop) checkSpace(g *group.Group, request *pb.WriteRequest) error {
	fullNodeID := l.health.DecidePuts(g.Descriptor()).FullNodeID
	if fullNodeID == 0 || !g.IsLeader() || !hasPuts(request) {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_DISK_FULL, "the disk of node %d is nearly full: partition %d refuses puts and accepts deletes", fullNodeID, g.PartitionID())
}

// isSuspended reports whether message is from a leader to a follower whose disk must receive no entries.
func (l *loop) isSuspended(g *group.Group, message group.Message) bool {
	return slices.Contains(l.health.DecidePuts(g.Descriptor()).SuspendedNodeIDs, message.NodeID) && message.Raft != nil && g.IsLeader()
}

func (l *loop) hasSpaceForSnapshot(descriptor *pb.Descriptor, size uint64) bool {
	totalBytes, freeBytes := l.config.Disk.GetSpace()
	return health.HasSpaceForSnapshot(totalBytes, freeBytes, size, l.replicas.find(descriptor.PartitionId) != nil)
}
