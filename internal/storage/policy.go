package storage

import (
	"math"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/storage/compaction"
	"github.com/telwick/telwick/position"
)

const (
	// rewriteBudget is the rate of rewriting, in bytes per second, that writes alone may cause:
	// about 3% of a core. A segment is rewritten when its stale share reaches writeRate /
	// rewriteBudget, within the following limits.
	rewriteBudget  = 5 << 20
	maxStaleShare  = 2.0
	minStaleShare  = 1.0 / 16
	idleStaleShare = 1.0 / 64
	// scanPaybackFactor is about how many times more it costs to rewrite a byte than to serve it
	// from a delta. A segment is rewritten once pages have spent that much on its delta.
	scanPaybackFactor = 3
	// idleWriteRate is in bytes per second.
	idleWriteRate = 1 << 10
	// maxLargeStaleShare replaces maxStaleShare once the deltas would exceed smallDeltaMemtables.
	maxLargeStaleShare  = 0.5
	smallDeltaMemtables = 64

	// Uniform writes reach the stale share in epochsPerRewrite epochs, unless those would be smaller
	// than minEpochMemtables. Reads visit one delta for each epoch.
	epochsPerRewrite  = 12
	minEpochMemtables = 8
	// A segment with a delta that is dueEpochAge epochs old is due for a rewrite. At maxEpochAge,
	// the current epoch continues until that has happened.
	dueEpochAge = 16
	maxEpochAge = 24
)

// policy holds the thresholds of one step of maintenance.
type policy struct {
	sizes    sizes
	now      time.Time
	segments []*segment
	// staleShare is the share of its file at which writes make a segment due.
	staleShare float64
	// epochBytes is the size of the commits that end an epoch.
	epochBytes int64
	// A segment with a delta older than minEpoch is due.
	minEpoch uint64
	// A segment that may hold a dead record from before expired is due.
	expired compaction.PurgeMark
}

// computePolicy derives the thresholds from writeRate, in bytes per second, and the size of the store.
func (e *Engine) computePolicy(writeRate float64) *policy {
	p := &policy{sizes: e.sizes, now: time.Now(), staleShare: idleStaleShare}
	for keyspace := range keyspaceCount {
		p.segments = slices.Concat(p.segments, e.listSegments(Span{Keyspace: keyspace, Interval: position.All()}))
	}
	currentEpoch, oldestEpoch := e.getCurrentEpoch(), e.findOldestEpoch()
	var fileBytes, oldestEpochUserBytes int64
	for _, s := range p.segments {
		if fileBytes += s.fileBytes; s.getOldestEpoch() == oldestEpoch {
			oldestEpochUserBytes += s.fileBytes + s.computeStaleBytes()
		}
	}
	if writeRate >= idleWriteRate {
		maxShare := max(maxLargeStaleShare, float64(smallDeltaMemtables*e.sizes.memtable)/float64(fileBytes+1))
		p.staleShare = min(max(writeRate/rewriteBudget, minStaleShare), maxShare, maxStaleShare)
	}
	if e.isSpaceLow.Load() {
		p.staleShare = min(p.staleShare, minStaleShare)
	}
	p.epochBytes = max(e.options.Hooks.GetSize(testhook.EpochSize, minEpochMemtables*e.sizes.memtable), int64(p.staleShare*float64(fileBytes)/epochsPerRewrite))
	p.minEpoch = currentEpoch - min(currentEpoch, dueEpochAge-1)
	// A few small segments must not keep a whole epoch on disk.
	if oldestEpoch < currentEpoch && oldestEpochUserBytes < p.epochBytes {
		p.minEpoch = max(p.minEpoch, oldestEpoch+1)
	}
	return p
}

// pickSegment returns the segment that is furthest past its threshold, or nil.
func (p *policy) pickSegment() (picked *segment) {
	maxUrgency := 1.0
	for _, s := range p.segments {
		if urgency := p.computeUrgency(s); urgency >= maxUrgency {
			picked, maxUrgency = s, urgency
		}
	}
	return picked
}

// computeUrgency returns at least 1 if s is due for a rewrite.
func (p *policy) computeUrgency(s *segment) float64 {
	staleBytes := float64(s.computeStaleBytes())
	if staleBytes == 0 && !s.isFrozen || p.now.Before(s.retryTime) {
		return 0
	}
	// The rest of a partly rewritten segment keeps the whole old file.
	if s.isFrozen {
		return math.Inf(1)
	}
	var ageUrgency float64
	if epoch := s.getOldestEpoch(); epoch < p.minEpoch {
		ageUrgency = float64(p.minEpoch - epoch)
	} else if epoch < p.expired.Epoch || (s.isCut() && s.file.Number <= p.expired.FileNumber) {
		ageUrgency = 1
	}
	// The floors keep small segments from being rewritten after every few writes.
	if staleBytes < float64(p.sizes.minRewrite) {
		return ageUrgency
	}
	writeUrgency := staleBytes / (p.staleShare * max(float64(s.fileBytes), p.staleShare*float64(p.sizes.segment)))
	scanUrgency := float64(s.scannedBytes.Load()) / (scanPaybackFactor * (float64(s.fileBytes) + staleBytes))
	return max(ageUrgency, writeUrgency, scanUrgency)
}
