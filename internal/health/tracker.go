package health

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// unreachableSilence is how long a peer is silent before it counts as unreachable.
	unreachableSilence = 3 * time.Second
	// peerReportLifetime is how long a peer's report holds. Peers repeat it about every second.
	peerReportLifetime      = 10 * time.Second
	minProbeRequestInterval = 2 * time.Second
)

// Sample is what a node measures about itself, several times a second.
type Sample struct {
	// Both are 0 if the file system has no size.
	DiskTotalBytes, DiskFreeBytes uint64
	// SyncLatency is the recent mean duration of a log sync, or the age of one that has not returned.
	SyncLatency time.Duration
	// If HasSynced, LatestSyncLatency is like SyncLatency, for only the time since the last sample.
	HasSynced         bool
	LatestSyncLatency time.Duration
	// IsNetworkSlow is the result of the node's probes.
	IsNetworkSlow bool
	// ClockTime is the wall clock in Unix milliseconds.
	ClockTime int64
	// ClockSkew is how far the wall clock is ahead of the cluster's time, or 0 if they agree.
	ClockSkew time.Duration
	// ClientHandshakeCount is the total of the TLS handshakes that clients have attempted.
	ClientHandshakeCount uint64
	// LoopDelay is how long an event waits for the event loop.
	LoopDelay time.Duration
	// IsThrottled means that the store limits the rate of writes, and HasWaitingWrites that some wait for it.
	IsThrottled, HasWaitingWrites bool
	// HasLateRewrites means that writes outpace the rewrites of the store.
	HasLateRewrites bool
	// BlockedNodeIDs is the result of Reachability.
	BlockedNodeIDs []uint64
	// BlockedAddress is the advertised address, if BlockedNodeIDs is not empty.
	BlockedAddress string
	// AreProbesUnanswered means that no node answers the requests behind Reachability. It decides the isolation of a node without peers.
	AreProbesUnanswered bool
	// IsAwaitingMajority means that the node reaches other nodes, but too few for a lease.
	IsAwaitingMajority bool
	// StalledPeerIDs holds the peers with which only small packets pass.
	StalledPeerIDs []uint64
	// PeerCount is the number of nodes that share a partition with this one.
	PeerCount int
	// SuspectedPeers holds those of them that the failure detector suspects.
	SuspectedPeers []SuspectedPeer
	// UnheardPeerIDs holds the suspected peers that have sent nothing since they became peers.
	UnheardPeerIDs []uint64
}

// SuspectedPeer is a peer that has been silent for a time.
type SuspectedPeer struct {
	NodeID  uint64
	Silence time.Duration
}

// Tracker holds one node's knowledge of its own health and of its peers'. It is not safe for concurrent use.
type Tracker struct {
	nodeID  uint64
	load    loadDetector
	lag     lagDetector
	outages outageHistory
	surges  surgeDetector
	// report is replaced, never modified.
	report *pb.HealthReport
	peers  map[uint64]peerReport

	degradation stopwatch
	// isDegradationSettled means that peers with the same fault have had time to report it.
	isDegradationSettled bool
	hasFullNode          bool
	// spaciousNodeCount counts this node and the peers whose space is normal.
	spaciousNodeCount int
}

type peerReport struct {
	report      *pb.HealthReport
	receiveTime time.Time
	// stallTime is when the peer last reported a stalled disk, and stallDuration the longest of the stalls that led up to then.
	stallTime     time.Time
	stallDuration time.Duration
	// recoveryTime is when the peer last ceased to report that it is slow.
	recoveryTime time.Time
	syncPeaks    peakWindow
	// probeRequestTime is when TakeProbeRequest last returned true.
	probeRequestTime time.Time
}

// NewTracker returns the tracker of a healthy node.
func NewTracker(nodeID uint64) *Tracker {
	return &Tracker{nodeID: nodeID, report: &pb.HealthReport{}, peers: map[uint64]peerReport{}, outages: outageHistory{peers: map[uint64]peerOutages{}}}
}

// Update takes a sample, and reports whether peers need the new report before their periodic one.
func (t *Tracker) Update(now time.Time, sample Sample) (isUrgent bool) {
	previous, minOutlierLatency := t.report, time.Duration(math.MaxInt64)
	if max(sample.SyncLatency, sample.LatestSyncLatency) >= busySyncLatency {
		minOutlierLatency = t.computeMinOutlierLatency()
	}
	t.lag.addSample(now, sample, minOutlierLatency)
	t.load.addSample(now, sample, minOutlierLatency, t.lag.recentLatency >= busySyncLatency)
	report := &pb.HealthReport{
		DiskSpace:      classifySpace(previous.DiskSpace, sample.DiskTotalBytes, sample.DiskFreeBytes),
		DiskTotalBytes: sample.DiskTotalBytes, DiskFreeBytes: sample.DiskFreeBytes,
		SyncLatencyMicroseconds: uint32(max(sample.SyncLatency, t.lag.recentLatency).Microseconds()),
		IsDiskSlow:              t.load.disk.isSet(now),
		IsDiskStalled:           sample.SyncLatency >= stalledSyncLatency,
		IsDiskLagging:           now.Before(t.lag.laggingUntil),
		IsNetworkSlow:           now.Before(t.load.slowNetworkUntil),
		ClockTime:               sample.ClockTime,
		ClockSkewMs:             sample.ClockSkew.Milliseconds(),
		IsOverloaded:            t.load.overload.isSet(now),
		HasHandshakeSurge:       t.surges.addSample(now, sample.ClientHandshakeCount),
		BlockedNodeIds:          sample.BlockedNodeIDs,
		BlockedAddress:          sample.BlockedAddress,
		FlappingPeerIds:         t.outages.addSample(now, sample),
		StalledPeerIds:          sample.StalledPeerIDs,
		IsFlapping:              t.isReportedAsFlapping(),
	}
	report.IsBusy = now.Before(t.load.busyUntil) || isSlowLeader(report) || report.IsFlapping
	for _, peer := range sample.SuspectedPeers {
		report.SuspectedPeerIds = append(report.SuspectedPeerIds, peer.NodeID)
		if peer.Silence >= unreachableSilence {
			report.UnreachablePeerIds = append(report.UnreachablePeerIds, peer.NodeID)
		}
	}
	report.IsIsolated = (sample.PeerCount > 0 || sample.AreProbesUnanswered) && len(report.UnreachablePeerIds) == sample.PeerCount
	report.IsAwaitingMajority = report.IsIsolated && sample.IsAwaitingMajority
	t.report = report
	// A worse fault can also be one of the whole cluster. A stall needs no settling, and can recur with every sync.
	if severity := computeSeverity(report); severity > computeSeverity(previous) && severity != severityStalled {
		t.degradation = stopwatch{}
	}
	t.isDegradationSettled = t.degradation.update(now, computeSeverity(report) > severityNone) >= settleDuration
	maps.DeleteFunc(t.peers, func(_ uint64, peer peerReport) bool { return now.Sub(peer.receiveTime) > peerReportLifetime })
	t.summarizeSpace()
	return t.lag.takeNotice(now, previous, report) || report.DiskSpace != previous.DiskSpace || computeSeverity(report) != computeSeverity(previous) ||
		len(report.SuspectedPeerIds) > len(previous.SuspectedPeerIds)
}

// GetReport returns this node's report as of the last Update. The caller must not modify it.
func (t *Tracker) GetReport() *pb.HealthReport { return t.report }

// SetPeerReport records the report that a peer has sent.
func (t *Tracker) SetPeerReport(now time.Time, nodeID uint64, report *pb.HealthReport) {
	peer := t.peers[nodeID]
	previous := peer.report
	peer.report, peer.receiveTime = report, now
	if report.GetIsDiskStalled() {
		peer.stallTime, peer.stallDuration = now, max(peer.stallDuration, getSyncLatency(report))
	} else if now.Sub(peer.stallTime) > slowDuration {
		peer.stallDuration = 0
	}
	peer.syncPeaks.add(now, getSyncLatency(report))
	if isSlow(previous) && !isSlow(report) {
		peer.recoveryTime = now
	}
	t.peers[nodeID] = peer
	if report.GetDiskSpace() != previous.GetDiskSpace() {
		t.summarizeSpace()
	}
}

// EstimatePeerClock returns the wall clock of peerID in Unix milliseconds, also after its failure, or 0 without a recent report of it.
func (t *Tracker) EstimatePeerClock(now time.Time, peerID uint64) int64 {
	peer := t.peers[peerID]
	if peer.report.GetClockTime() == 0 {
		return 0
	}
	return peer.report.ClockTime + now.Sub(peer.receiveTime).Milliseconds()
}

// TakeProbeRequest reports whether to tell peerID now that a client has got no answer from it.
func (t *Tracker) TakeProbeRequest(now time.Time, peerID uint64) (isDue bool) {
	peer, isKnown := t.peers[peerID]
	if isDue = isKnown && now.Sub(peer.probeRequestTime) >= minProbeRequestInterval; isDue {
		peer.probeRequestTime = now
		t.peers[peerID] = peer
	}
	return isDue
}

// ListBlockedPeers returns the reports of the peers that accept no connections.
func (t *Tracker) ListBlockedPeers() Reports {
	reports := Reports{}
	for peerID := range t.peers {
		if report := t.findReport(peerID); isInboundBlocked(report) {
			reports[peerID] = report
		}
	}
	return reports
}

// findReport returns the report of this node or of a peer that is not suspected, or nil.
func (t *Tracker) findReport(nodeID uint64) *pb.HealthReport {
	switch {
	case nodeID == t.nodeID:
		return t.report
	case t.isSuspected(nodeID):
		return nil
	}
	return t.peers[nodeID].report
}

func (t *Tracker) isSuspected(nodeID uint64) bool {
	return slices.Contains(t.report.SuspectedPeerIds, nodeID)
}
