package kvclient

import (
	"cmp"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// A replica is slow if its page latency exceeds slowFactor times the best alternative plus
	// slowMargin. Both are generous, because a second replica needs its own cache space.
	slowFactor = 4
	slowMargin = 25 * time.Millisecond
	// A replica is saturated if pages wait there for saturationMargin more than twice their service time.
	// It then counts as slow beside one that is known to have half of that wait.
	saturationMargin = 250 * time.Millisecond
	// queueProbeInterval is the age of a queue time at which a replica beside a saturated one is asked for a new one.
	queueProbeInterval = time.Second
	// noticeMargin is the part of a hedge delay that remains for a notice to arrive.
	noticeMargin = 100 * time.Millisecond
)

// nodePages is what recent pages showed about one node. Each moving average lasts for healthSampleLifetime.
type nodePages struct {
	// serviceTime is the latency at the client, without the queueTime that the node has reported.
	serviceTime, queueTime             time.Duration
	serviceSampleTime, queueSampleTime time.Time
	probeTime                          time.Time
}

func isFresh(sampleTime time.Time) bool { return time.Since(sampleTime) <= healthSampleLifetime }

// pageHealth estimates how long each node takes for a page. It affects speed only. The zero value is ready for use.
type pageHealth struct {
	mu    sync.Mutex
	nodes map[uint64]*nodePages
	// The typical times stand in for nodes with no recent page. typicalLatency starts at 0, so that the first node can be slow.
	typicalServiceTime, typicalLatency time.Duration
	// unreportedTime is that of the last page from a node of release 0.3.0, whose queue cannot be told from silence.
	unreportedTime time.Time
}

func (h *pageHealth) getNodeLocked(nodeID uint64) *nodePages {
	if h.nodes == nil {
		h.nodes = map[uint64]*nodePages{}
	}
	if h.nodes[nodeID] == nil {
		h.nodes[nodeID] = &nodePages{}
	}
	return h.nodes[nodeID]
}

// updateTypical falls quickly and rises slowly, so that a slow node does not become the norm.
func updateTypical(typical, sample time.Duration) time.Duration {
	if sample < typical {
		return typical + (sample-typical)/4
	}
	return typical + (sample-typical)/32
}

func updateAverage(average time.Duration, sampleTime time.Time, sample time.Duration) (time.Duration, time.Time) {
	if !isFresh(sampleTime) {
		return sample, time.Now()
	}
	return average + (sample-average)/4, time.Now()
}

// recordPage notes a page that took latency.
func (h *pageHealth) recordPage(nodeID uint64, header *pb.PageHeader, latency time.Duration) {
	queueTime := min(max(time.Duration(header.QueueTime), 0), latency)
	h.mu.Lock()
	defer h.mu.Unlock()
	node := h.getNodeLocked(nodeID)
	node.serviceTime, node.serviceSampleTime = updateAverage(node.serviceTime, node.serviceSampleTime, latency-queueTime)
	h.typicalServiceTime = updateTypical(cmp.Or(h.typicalServiceTime, node.serviceTime), latency-queueTime)
	h.typicalLatency = updateTypical(h.typicalLatency, latency)
	if header.ServiceTime == 0 {
		h.unreportedTime = time.Now()
	} else {
		node.queueTime, node.queueSampleTime = updateAverage(node.queueTime, node.queueSampleTime, queueTime)
	}
}

// recordNotice notes that a page has been waiting for queueTime.
func (h *pageHealth) recordNotice(nodeID uint64, queueTime time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	node := h.getNodeLocked(nodeID)
	node.queueTime, node.queueSampleTime = max(node.getQueueTime(0), queueTime), time.Now()
}

// recordProbe notes the answer to a query, which describes the queue as it is now.
func (h *pageHealth) recordProbe(nodeID uint64, header *pb.PageHeader) {
	if header.ServiceTime == 0 {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	node := h.getNodeLocked(nodeID)
	node.queueTime, node.queueSampleTime = time.Duration(header.QueueTime), time.Now()
}

func (n *nodePages) getQueueTime(fallback time.Duration) time.Duration {
	if isFresh(n.queueSampleTime) {
		return n.queueTime
	}
	return fallback
}

func (h *pageHealth) getServiceTimeLocked(node *nodePages) time.Duration {
	if isFresh(node.serviceSampleTime) {
		return node.serviceTime
	}
	return h.typicalServiceTime
}

func (h *pageHealth) getLatencyLocked(node *nodePages) time.Duration {
	if !isFresh(node.serviceSampleTime) {
		return max(h.typicalLatency, node.getQueueTime(0))
	}
	return node.serviceTime + node.getQueueTime(0)
}

func (h *pageHealth) findBestLatencyLocked(candidates []candidate) time.Duration {
	best := time.Hour
	for _, c := range candidates {
		best = min(best, h.getLatencyLocked(h.getNodeLocked(c.node.Id)))
	}
	return best
}

func (h *pageHealth) isSaturatedLocked(node *nodePages) bool {
	return node.getQueueTime(0) > saturationMargin+2*h.getServiceTimeLocked(node)
}

// markSlow sets isSlow in each of candidates. It returns those that the caller should probe, because one is saturated.
func (h *pageHealth) markSlow(candidates []candidate) (unprobed []candidate) {
	h.mu.Lock()
	defer h.mu.Unlock()
	bestLatency, hasSaturated := h.findBestLatencyLocked(candidates), false
	shortestQueue, longestQueue := time.Hour, time.Duration(0)
	for _, c := range candidates {
		node := h.getNodeLocked(c.node.Id)
		hasSaturated = hasSaturated || h.isSaturatedLocked(node)
		shortestQueue, longestQueue = min(shortestQueue, node.getQueueTime(shortestQueue)), max(longestQueue, node.getQueueTime(0))
	}
	for i, c := range candidates {
		node := h.getNodeLocked(c.node.Id)
		// A queue of unknown length is no better than the longest one, so a saturated cluster keeps reading from its leaders.
		hasLongQueue := hasSaturated && node.getQueueTime(longestQueue) > max(2*shortestQueue, saturationMargin)
		candidates[i].isSlow = hasLongQueue || h.getLatencyLocked(node) > slowFactor*bestLatency+slowMargin
		if hasSaturated && min(time.Since(node.queueSampleTime), time.Since(node.probeTime)) >= queueProbeInterval {
			node.probeTime, unprobed = time.Now(), append(unprobed, c)
		}
	}
	return unprobed
}

// hedgeTiming says when a page from one node is also requested from another.
type hedgeTiming struct {
	// silence is the longest time without input. A node that queues the page sends a notice every noticeInterval.
	silence, noticeInterval time.Duration
	// transfer is the longest time for a page that keeps arriving.
	transfer time.Duration
}

// getHedgeTiming is for nodeID, which is one of candidates.
func (h *pageHealth) getHedgeTiming(nodeID uint64, candidates []candidate) hedgeTiming {
	h.mu.Lock()
	defer h.mu.Unlock()
	node := h.getNodeLocked(nodeID)
	// On a saturated cluster every page is late, and hedging would only add load.
	longest := max(hedgeDelay, 2*slowFactor*max(h.typicalLatency, h.findBestLatencyLocked(candidates)))
	timing := hedgeTiming{silence: longest, noticeInterval: silentHedgeDelay - noticeMargin, transfer: longest}
	if h.typicalServiceTime > 0 && !isFresh(h.unreportedTime) {
		serviceTime := min(max(h.getServiceTimeLocked(node), h.typicalServiceTime), slowFactor*h.typicalServiceTime)
		timing.noticeInterval += min(node.getQueueTime(0), silentHedgeDelay)
		timing.silence = min(timing.noticeInterval+noticeMargin+slowFactor*serviceTime, longest)
	}
	return timing
}
