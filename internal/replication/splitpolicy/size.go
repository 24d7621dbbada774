// Package splitpolicy decides when a partition is split: when it is too large, or takes most of its
// node's operations. Its trackers belong to one replica each, and are not safe for concurrent use.
package splitpolicy

import (
	"math/rand/v2"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/replication/statemachine"
)

// A new partition's ID is random, so that a split needs no other node. It is below 2^53, which
// every JSON parser reads exactly, and above the IDs of a cluster's first partitions.
const (
	minPartitionID = 1 << 32
	maxPartitionID = 1 << 53
)

// GeneratePartitionID returns an ID for the right side of a split.
func GeneratePartitionID() uint64 { return DerivePartitionID(rand.Uint64()) }

// DerivePartitionID returns the ID of a new partition for a uniformly distributed hash.
func DerivePartitionID(hash uint64) uint64 {
	return minPartitionID + hash%(maxPartitionID-minPartitionID)
}

const (
	// refreshSeconds is how often a replica that takes writes has its size estimated, at least.
	refreshSeconds = 10
	// A replica below minSettledSize is cheap to measure.
	minSettledSize = 4 << 20
)

// SizeTracker decides when a replica's size is estimated, so that an idle replica costs nothing.
// Its zero value needs an estimate.
type SizeTracker struct {
	size int64
	// writtenSize bounds the bytes of the records applied since estimateSecond.
	writtenSize    int64
	estimateSecond uint64
	hasStarted     bool
	isEstimated    bool
}

// GetSize returns the last estimate. Without one, size is a guess.
func (t *SizeTracker) GetSize() (size int64, isEstimated bool) { return t.size, t.isEstimated }

// RecordEntry counts an applied entry.
func (t *SizeTracker) RecordEntry(entry statemachine.Entry) {
	t.writtenSize += int64(len(entry.Raft.Data))
	for _, request := range entry.Command.GetWrites() {
		t.writtenSize += int64(request.ComputeSavedSize())
	}
	if entry.HasRun() {
		t.writtenSize += limits.MaxWriteRequestSize
	}
}

// NeedsEstimate lets writes hasten an estimate only if the replica is small, or may be due for a
// split. An estimate after many overwrites reads every key.
func (t *SizeTracker) NeedsEstimate(second uint64, splitSize int64) bool {
	isUrgent := t.writtenSize > t.size/16 && (t.size < minSettledSize || t.size+t.writtenSize > splitSize)
	isOld := t.writtenSize > 0 && second-t.estimateSecond >= refreshSeconds
	return !t.hasStarted || isUrgent || isOld
}

// StartEstimate notes that an estimate will cover the entries recorded so far.
func (t *SizeTracker) StartEstimate(second uint64) {
	t.hasStarted, t.writtenSize, t.estimateSecond = true, 0, second
}

// FinishEstimate records the result of the estimate.
func (t *SizeTracker) FinishEstimate(size int64) { t.size, t.isEstimated = size, true }

// AbortEstimate makes NeedsEstimate true again.
func (t *SizeTracker) AbortEstimate() { t.hasStarted = false }

// IsTooLarge reports whether the partition must be split.
func (t *SizeTracker) IsTooLarge(splitSize int64) bool { return t.size > splitSize }

// Halve makes t the tracker of either side of a split.
func (t *SizeTracker) Halve() { *t = SizeTracker{size: t.size / 2} }
