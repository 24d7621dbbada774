package compaction

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// The parameters of the policy.
const (
	// RewriteBudget is the rate of rewriting, in uncompressed bytes per second, that writes alone may
	// cause: about 2% of a core. A segment is rewritten when its stale share reaches writeRate /
	// RewriteBudget, within the following limits.
	RewriteBudget  = 24 << 20
	maxStaleShare  = 2.0
	minStaleShare  = 1.0 / 16
	idleStaleShare = 1.0 / 64
	// RewriteCostRatio is about how many times more it costs to rewrite a byte than to serve it
	// from a delta. A segment is rewritten once pages have spent that much on its delta.
	RewriteCostRatio = 3
	// idleWriteRate is in bytes per second.
	idleWriteRate = 1 << 10
	// A cycle is the writes between two rewrites of every segment. maxLargeStaleShare replaces
	// maxStaleShare once the epochs of a cycle would exceed epochMemtables.
	maxLargeStaleShare = 1.0 / 6

	// Pebble compacts an epoch of up to epochMemtables only once. An epoch has that size if the number in
	// a cycle stays within these limits: reads visit a delta for each, and the disk keeps one more.
	epochMemtables                       = 8
	minEpochsPerCycle, maxEpochsPerCycle = 6, 12
	// MinEpochMemtables overrides them in a small store, because the end of an epoch costs a flush.
	MinEpochMemtables = 2
	// A segment with a delta that is DueEpochAge epochs old is due for a rewrite. A later rewrite costs less
	// for each row, so writes are slowed only from SlowEpochAge. At MaxEpochAge, the current epoch continues.
	DueEpochAge  = 16
	SlowEpochAge = 36
	MaxEpochAge  = 48
	// maxEpochDuration bounds the time for which the rows that rewrites have merged stay in Pebble.
	maxEpochDuration = 2 * time.Hour
)

// Sizes are a store's size parameters, in uncompressed bytes.
type Sizes struct {
	Block, Segment, Memtable int64
	// MinRewrite is the least stale size for which a segment is rewritten before its age requires it.
	MinRewrite int64
}

// Segment describes one segment. Its sizes are uncompressed bytes.
type Segment struct {
	// FileNumber is 0 without a file. FileBytes is the part of the file that overlaps the segment.
	FileNumber uint64
	FileBytes  int64
	// IsCut is true if the file may hold records outside the segment.
	IsCut bool
	// StaleBytes is what a rewrite would merge or drop, and ScannedBytes the delta rows that pages have read.
	StaleBytes, ScannedBytes int64
	OldestEpoch              uint64
	HasSealedDeltas          bool
	// ActiveGeneration is 0 if the active delta has no rows.
	ActiveGeneration uint64
	// IsFrozen is true if a rewrite has started on the segment.
	IsFrozen bool
	// IngestTime is set if a bulk write created the segment. No work starts on it before RetryTime.
	IngestTime, RetryTime time.Time
}

// State describes a store at one moment.
type State struct {
	Now   time.Time
	Sizes Sizes
	// MinEpochBytes is the least size of the commits that end an epoch under load.
	MinEpochBytes int64
	Space         DiskSpace
	// WriteRate is in bytes per second.
	WriteRate    float64
	CurrentEpoch uint64
	// A segment that may hold a dead record from before Expired is due for a rewrite.
	Expired  PurgeMark
	Segments []Segment
}

// Policy holds the thresholds for one State.
type Policy struct {
	state       State
	oldestEpoch uint64
	// staleShare is the size of a cycle over that of the files.
	staleShare float64
	fileBytes  int64
	// epochBytes is the size of the commits that end an epoch.
	epochBytes int64
	// A segment with a delta older than minEpoch is due.
	minEpoch uint64
}

// IsIdle reports whether writeRate, in bytes per second, leaves time for work that only frees space.
func IsIdle(writeRate float64) bool { return writeRate < idleWriteRate }

// NewPolicy derives the thresholds from the write rate and the size of the store.
func NewPolicy(state State) *Policy {
	p := &Policy{state: state, oldestEpoch: state.CurrentEpoch, staleShare: idleStaleShare}
	var oldestEpochUserBytes int64
	for _, s := range state.Segments {
		p.fileBytes, p.oldestEpoch = p.fileBytes+s.FileBytes, min(p.oldestEpoch, s.OldestEpoch)
	}
	for _, s := range state.Segments {
		if s.OldestEpoch == p.oldestEpoch {
			oldestEpochUserBytes += s.FileBytes + s.StaleBytes
		}
	}
	if !IsIdle(state.WriteRate) {
		maxShare := max(maxLargeStaleShare, float64(maxEpochsPerCycle*epochMemtables*state.Sizes.Memtable)/float64(p.fileBytes+1))
		p.staleShare = min(max(state.WriteRate/RewriteBudget, minStaleShare), maxShare, maxStaleShare)
	}
	if state.Space.IsLow() {
		p.staleShare = min(p.staleShare, minStaleShare)
	}
	cycleBytes := int64(p.staleShare * float64(p.fileBytes))
	p.epochBytes = max(min(epochMemtables*state.Sizes.Memtable, cycleBytes/minEpochsPerCycle), cycleBytes/maxEpochsPerCycle, state.MinEpochBytes)
	p.minEpoch = state.CurrentEpoch - min(state.CurrentEpoch, DueEpochAge-1)
	// A few small segments must not keep a whole epoch on disk.
	if p.oldestEpoch < state.CurrentEpoch && oldestEpochUserBytes < p.epochBytes {
		p.minEpoch = max(p.minEpoch, p.oldestEpoch+1)
	}
	return p
}

// IsEpochFull reports whether an epoch that has committedBytes after duration should end.
func (p *Policy) IsEpochFull(committedBytes int64, duration time.Duration) bool {
	memtableSize := p.state.Sizes.Memtable
	maxBytes := min(p.epochBytes, max(p.state.Space.freeBytes/epochsPerFreeSpace, memtableSize))
	// An idle store ends its epoch early, to free the rows that rewrites have merged.
	if IsIdle(p.state.WriteRate) {
		maxBytes = min(maxBytes, memtableSize)
	}
	return committedBytes >= maxBytes || (committedBytes > 0 && duration >= maxEpochDuration)
}

// CanEndEpoch reports whether every segment has room for one more delta.
func (p *Policy) CanEndEpoch() bool { return p.state.CurrentEpoch-p.oldestEpoch < MaxEpochAge }

// ComputeRewriteLag returns the age in epochs of the oldest delta that a rewrite can be expected to merge.
func (p *Policy) ComputeRewriteLag() (age uint64) {
	for i := range p.state.Segments {
		if s := &p.state.Segments[i]; s.HasSealedDeltas && s.RetryTime.IsZero() {
			age = max(age, p.state.CurrentEpoch-s.OldestEpoch)
		}
	}
	return min(age, MaxEpochAge)
}

// PickSegment returns the index of the segment that is furthest past its threshold.
func (p *Policy) PickSegment() (index int, isFound bool) {
	maxPriority, dueProgress := 1.0, p.computeDueProgress()
	for i := range p.state.Segments {
		if priority := p.computePriority(&p.state.Segments[i], dueProgress); priority >= maxPriority {
			index, isFound, maxPriority = i, true, priority
		}
	}
	return index, isFound
}

// computeProgress returns the part of its cycle that s has completed. The floor keeps a small segment
// from being rewritten after every few writes.
func (p *Policy) computeProgress(s *Segment) float64 {
	return float64(s.StaleBytes) / (p.staleShare * max(float64(s.FileBytes), p.staleShare*float64(p.state.Sizes.Segment)))
}

// computeDueProgress returns the progress at which a segment is due. Uniform writes would make all segments
// due together, so rewrites start early if a nearly constant rate would reach some segment too late.
func (p *Policy) computeDueProgress() float64 {
	const earlyProgress = 0.25
	type candidate struct{ progress, fileShare float64 }
	candidates := make([]candidate, 0, len(p.state.Segments))
	for i := range p.state.Segments {
		if s := &p.state.Segments[i]; p.computeProgress(s) >= earlyProgress && !p.state.Now.Before(s.RetryTime) {
			candidates = append(candidates, candidate{p.computeProgress(s), float64(s.FileBytes) / float64(p.fileBytes+1)})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.progress, a.progress) })
	var precedingShare float64
	for _, c := range candidates {
		if c.progress+(1-earlyProgress)*precedingShare >= 1 {
			return earlyProgress
		}
		precedingShare += c.fileShare
	}
	return 1
}

// computePriority returns at least 1 if s is due for a rewrite.
func (p *Policy) computePriority(s *Segment, dueProgress float64) float64 {
	state := &p.state
	if (s.StaleBytes == 0 && !s.IsFrozen) || state.Now.Before(s.RetryTime) {
		return 0
	}
	// The rest of a partly rewritten segment keeps the whole old file.
	if s.IsFrozen {
		return math.Inf(1)
	}
	var agePriority float64
	if s.OldestEpoch < p.minEpoch {
		agePriority = float64(p.minEpoch - s.OldestEpoch)
	} else if s.OldestEpoch < state.Expired.Epoch || (s.IsCut && s.FileNumber <= state.Expired.FileNumber) {
		agePriority = 1
	}
	if s.StaleBytes < state.Sizes.MinRewrite {
		return agePriority
	}
	writePriority := p.computeProgress(s) / dueProgress
	scanPriority := float64(s.ScannedBytes) / (RewriteCostRatio * float64(s.FileBytes+s.StaleBytes))
	return max(agePriority, writePriority, scanPriority)
}

// ComputeFileTarget returns the size that divides a rewrite of expectedBytes into equal files.
func (s Sizes) ComputeFileTarget(expectedBytes int64) int64 {
	if expectedBytes <= s.Segment {
		return s.Segment * 5 / 4
	}
	// The margin keeps an underestimate from leaving a last file of a few records.
	return expectedBytes / (expectedBytes/s.Segment + 1) * 9 / 8
}
