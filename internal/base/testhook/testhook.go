// Package testhook lets a simulation reach rare states of a node: it shrinks sizes, steps the clock,
// widens race windows and observes replicas. Production passes a nil *Hooks, which changes nothing.
package testhook

import "time"

// Point is a code location where a goroutine holds no lock, and where a delay opens a race.
type Point uint8

// The points.
const (
	// LoopRound precedes each round of the event loop.
	LoopRound Point = iota
	// ReadAfterBarrier lies between a read barrier and the ownership check.
	ReadAfterBarrier
	// PageAfterView lies between opening a page's view and reading it.
	PageAfterView
	// SnapshotAfterView lies between opening a snapshot's view and sending it.
	SnapshotAfterView
	// BeforeReplace and AfterReplace surround the installation or deletion of a replica's data.
	BeforeReplace
	AfterReplace
	// RewriteBeforeInstall lies between writing a data file and making it current.
	RewriteBeforeInstall
	// BeforeSizeEstimate precedes the estimate of a replica's size.
	BeforeSizeEstimate
	// SnapshotAfterSegment follows each segment that the receiver of a resumable snapshot has staged.
	SnapshotAfterSegment
	// The next points follow the steps of a recovery on each node, before its response. RecoveryAfterDecision
	// also follows an abort, and RecoveryAfterApply lies between the change of the replicas and that of the identity.
	RecoveryAfterExclusion
	RecoveryAfterSeal
	RecoveryAfterStore
	RecoveryAfterVote
	RecoveryAfterDecision
	RecoveryAfterApply
	// RecoveryBeforeStore follows the arrival of a plan, which other nodes may already store.
	RecoveryBeforeStore
	// BeforeCutStep precedes each step of a cut on a node. The next two follow it in a pause, and in its end.
	BeforeCutStep
	BeforeCutPause
	BeforeCutResume
)

// Size is a limit that a simulation may lower.
type Size uint8

// The sizes.
const (
	// LogRetainedSize is the bytes of Raft log kept for lagging followers.
	LogRetainedSize Size = iota
	// LogAbsenceSize is the most bytes of Raft log kept for an absent node.
	LogAbsenceSize
	// LogCacheSize is the bytes of Raft entries kept in memory.
	LogCacheSize
	// MemtableSize is the bytes of one memtable.
	MemtableSize
	// TableCacheSize is the bytes of the cache in front of the tables of recent writes.
	TableCacheSize
	// RewriteSize is the least bytes of recent writes for which a data file is rewritten.
	RewriteSize
	// DataBlockSize and DataFileSize are the target bytes of a stored block and of a data file.
	DataBlockSize
	DataFileSize
	// HotOperationRate is the operations per second from which a partition splits by load.
	HotOperationRate
	// ApplyLagSize is the bytes of unapplied entries from which a follower withholds acknowledgements.
	ApplyLagSize
	// EpochSize is the least bytes of commits that end an epoch of the store.
	EpochSize
	// SymbolValueSize is the size of the largest value in a symbol block.
	SymbolValueSize
	// SharedTableLifetimeMs is the time for which the symbol table of encoded writes is used after its sample.
	SharedTableLifetimeMs
	// SharedTableSavings is the bytes that a partition could have saved before it logs that table.
	SharedTableSavings
	// BulkWriteSize makes a write of that size a bulk write, although its client has not marked it.
	BulkWriteSize
	// PreloadSize is the bytes from which a value is sent ahead of its entry.
	PreloadSize
	// BackgroundWorkerCount is the number of background slices that run at a time, as on a machine with one more core.
	BackgroundWorkerCount
	// LoadSplitSize replaces split-size in the least size from which a partition splits by load.
	LoadSplitSize
	// ReplicasPerRound is the number of replicas that one round of the event loop ticks or visits.
	ReplicasPerRound
	// KeyFilterSize is the bytes of the key filters of all deltas.
	KeyFilterSize
	// SegmentsPerStep is the number of segments for which a plan of the store's maintenance lasts one step longer.
	SegmentsPerStep
	// CutPauseTimeoutMs replaces the timeout that the controller gives a pause.
	CutPauseTimeoutMs
	// CutPauseCostMs is the most that one pause takes from the node's budget.
	CutPauseCostMs
	// CutHoldMs is how long the preparation of a cut delays splits and transfers.
	CutHoldMs
	// PinCount is the number of pins for which the node has memory.
	PinCount
)

// Hooks holds a simulation's overrides for one node. Every field is optional.
type Hooks struct {
	// OnPoint may sleep.
	OnPoint func(Point)
	Sizes   map[Size]int64
	// ClockOffset is added to the wall clock.
	ClockOffset func() time.Duration
	// WriteRateLimit bounds the bytes per second that the store takes, as a backlog does.
	WriteRateLimit func() float64
	// MaxFeatureLevel makes the node report and enforce the level of an older binary. It is called at each start.
	MaxFeatureLevel func() uint32
	// OnReplicaStep runs on the event loop, and must not sleep.
	OnReplicaStep func(ReplicaStep)
	// OnLogReclaim gets, after the log has freed space, the last index that a replica's log has discarded,
	// and then the applied index that its store would keep in a crash.
	OnLogReclaim func(partitionID, discardedIndex, durableIndex uint64)
}

// Reach marks point.
func (h *Hooks) Reach(point Point) {
	if h != nil && h.OnPoint != nil {
		h.OnPoint(point)
	}
}

// GetSize returns the override of size, or else productionValue.
func (h *Hooks) GetSize(size Size, productionValue int64) int64 {
	if h != nil && h.Sizes[size] > 0 {
		return h.Sizes[size]
	}
	return productionValue
}

// LimitWriteRate returns the lesser of rate and the override.
func (h *Hooks) LimitWriteRate(rate float64) float64 {
	if h != nil && h.WriteRateLimit != nil {
		return min(rate, h.WriteRateLimit())
	}
	return rate
}

// LimitFeatureLevel returns the lesser of level and the override.
func (h *Hooks) LimitFeatureLevel(level uint32) uint32 {
	if h != nil && h.MaxFeatureLevel != nil {
		return min(level, h.MaxFeatureLevel())
	}
	return level
}

// Now returns the node's wall clock.
func (h *Hooks) Now() time.Time {
	if h != nil && h.ClockOffset != nil {
		return time.Now().Add(h.ClockOffset())
	}
	return time.Now()
}
