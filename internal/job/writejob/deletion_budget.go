package writejob

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"github.com/telwick/telwick/internal/base/chanlock"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const keyHashSize = 8

// DeletionState is the part of a checkpoint with which a resumed process counts each deletion once.
type DeletionState struct {
	// Count includes every deletion that may have been sent.
	Count int64 `json:"count"`
	// Unacknowledged holds the record hashes of the counted deletions that may not have applied. Repeating one is not counted again.
	Unacknowledged []byte `json:"unacknowledged,omitempty"`
}

// keyState describes the deletion of one key.
type keyState uint8

const (
	keyNotCounted keyState = iota
	// keyInherited was counted by an earlier process, which may not have deleted the key.
	keyInherited
	keyInFlight
)

// DeletionBudget counts the deletions of a segment in the job's record, which enforces the limit: a source can lose keys
// after they were counted. It is safe for concurrent use.
//
// A deletion is counted in the checkpoint, then in the record, and then sent. So the record covers every deletion
// of a process without a usable checkpoint, and never exceeds the latest checkpoint.
type DeletionBudget struct {
	// record is nil if there is no limit.
	record *Record
	// SaveCheckpoint stores the result of GetState durably. It must be set before the first deletion.
	SaveCheckpoint func() error
	// maxDeletes is nil unless the user chose the limit. defaultLimit is 0 unless this process has counted the whole destination.
	maxDeletes    *int64
	defaultLimit  int64
	reservedCount int64
	// ignoresEarlierCount is set if the deletions of earlier processes may be lost.
	ignoresEarlierCount bool

	// inFlight admits maxInFlightCount deletions, so that the record has room for their hashes, and for as many of a predecessor.
	inFlight         *semaphore.Weighted
	maxInFlightCount int

	mutex          sync.Mutex
	count          int64
	unacknowledged map[uint64]keyState
	// changeCount numbers the changes of count.
	changeCount uint64

	// commitLock lets concurrent reservations share one save and one update. It guards committedChangeCount.
	commitLock           chanlock.Lock
	committedChangeCount uint64
}

// NewUnlimitedBudget returns a budget that admits every deletion, and counts none.
func NewUnlimitedBudget() *DeletionBudget { return &DeletionBudget{} }

func newDeletionBudget(record *Record, maxDeletes *int64, saved DeletionState) *DeletionBudget {
	b := &DeletionBudget{record: record, maxDeletes: maxDeletes, count: saved.Count, unacknowledged: map[uint64]keyState{}, commitLock: chanlock.New()}
	b.maxInFlightCount = record.getMaxUnacknowledgedCount() / 2
	b.inFlight = semaphore.NewWeighted(int64(b.maxInFlightCount))
	for rest := saved.Unacknowledged; len(rest) >= keyHashSize; rest = rest[keyHashSize:] {
		b.unacknowledged[binary.BigEndian.Uint64(rest)] = keyInherited
	}
	return b
}

// identifyRecord returns the hash by which the deletion of row is counted. It covers the version, so a key that is created
// again counts again. The checkpoints of release 0.3.0 have hashes of only the key.
func (b *DeletionBudget) identifyRecord(row *page.Row) uint64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if hash := xxh3.Hash(row.Key); b.unacknowledged[hash] != keyNotCounted {
		return hash
	}
	return xxh3.HashSeed(row.Key, row.Version)
}

// isCounted reports whether an earlier process has counted the deletion of row.
func (b *DeletionBudget) isCounted(row *page.Row) bool {
	hash := b.identifyRecord(row)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.unacknowledged[hash] != keyNotCounted
}

// mergeState adds the deletions that the record has of earlier processes. stored may be nil.
func (b *DeletionBudget) mergeState(stored *pb.SegmentState) {
	if stored.GetDeletionCount() <= b.count {
		return // The checkpoint is at least as new.
	}
	b.count = stored.GetDeletionCount()
	for _, hash := range stored.GetUnacknowledgedKeyHashes() {
		b.unacknowledged[hash] = keyInherited
	}
}

// listRecordedHashes returns the hashes for the record, which are at least those of this process. It requires b.mutex.
func (b *DeletionBudget) listRecordedHashes() []uint64 {
	hashes := slices.SortedFunc(maps.Keys(b.unacknowledged), func(first, second uint64) int {
		return cmp.Or(cmp.Compare(b.unacknowledged[second], b.unacknowledged[first]), cmp.Compare(first, second))
	})
	return hashes[:min(len(hashes), b.record.getMaxUnacknowledgedCount())]
}

// fillTakeover adds the reservation of b to update. If b is nil, no limit applies to what earlier processes have deleted.
func (b *DeletionBudget) fillTakeover(update *pb.JobUpdate) {
	if b == nil {
		update.DeletionLimit = new(int64(math.MaxInt64))
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	update.State.DeletionCount, update.State.ReservedDeletionCount, update.State.UnacknowledgedKeyHashes = b.count, b.reservedCount, b.listRecordedHashes()
	update.DeletionLimit, update.Takeover.DefaultDeletionLimit = b.maxDeletes, b.defaultLimit
}

// adoptTakeover takes the state with which the record has accepted a takeover. b may be nil.
func (b *DeletionBudget) adoptTakeover(ctx context.Context, accepted *pb.SegmentState) error {
	switch {
	case b == nil:
	case b.ignoresEarlierCount:
		b.ignoresEarlierCount = false
		return b.ResetCount(ctx)
	default:
		b.mergeState(accepted)
	}
	return nil
}

// sendDeletions calls write with each part of deletions that the limit admits. hashes holds their results of identifyRecord.
func (b *DeletionBudget) sendDeletions(ctx context.Context, deletions []kvclient.Mutation, hashes []uint64, write func([]kvclient.Mutation) error) error {
	if b.record == nil {
		return write(deletions)
	}
	for part := range slices.Chunk(hashes, b.maxInFlightCount) {
		if err := b.inFlight.Acquire(ctx, int64(len(part))); err != nil {
			return err
		}
		err := b.reserve(ctx, part)
		if err == nil {
			err = write(deletions[:len(part)])
		}
		if err == nil {
			b.markAcknowledged(part)
		}
		b.inFlight.Release(int64(len(part)))
		if err != nil {
			return err
		}
		deletions = deletions[len(part):]
	}
	return nil
}

// reserve admits all of deletions or none.
func (b *DeletionBudget) reserve(ctx context.Context, deletions []uint64) error {
	newHashes, changeCount := b.addDeletions(deletions)
	if err := b.commitLock.LockContext(ctx); err != nil {
		b.removeDeletions(newHashes)
		return err
	}
	defer b.commitLock.Unlock()
	if b.committedChangeCount >= changeCount {
		return nil
	}
	b.mutex.Lock()
	count, hashes, changeCount := b.count, b.listRecordedHashes(), b.changeCount
	b.mutex.Unlock()
	err := b.SaveCheckpoint()
	if err == nil {
		err = b.record.Update(ctx, func(state *pb.SegmentState) { state.DeletionCount, state.UnacknowledgedKeyHashes = count, hashes })
	}
	if IsRefusal(err) {
		b.removeDeletions(newHashes)
	} else if err == nil {
		b.committedChangeCount = changeCount
	}
	return err
}

func (b *DeletionBudget) addDeletions(deletions []uint64) (newHashes []uint64, changeCount uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, hash := range deletions {
		if b.unacknowledged[hash] == keyNotCounted {
			newHashes = append(newHashes, hash)
		}
		b.unacknowledged[hash] = keyInFlight
	}
	b.count += int64(len(newHashes))
	b.changeCount++
	return newHashes, b.changeCount
}

// removeDeletions undoes addDeletions for deletions that will not be sent.
func (b *DeletionBudget) removeDeletions(hashes []uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, hash := range hashes {
		delete(b.unacknowledged, hash)
	}
	b.count -= int64(len(hashes))
}

// markAcknowledged records that the destination has applied deletions.
func (b *DeletionBudget) markAcknowledged(deletions []uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, hash := range deletions {
		delete(b.unacknowledged, hash)
	}
}

// ResetCount is for a destination that has lost writes, and so may have the deleted keys again. No deletion may be in progress.
func (b *DeletionBudget) ResetCount(ctx context.Context) error {
	b.mutex.Lock()
	b.count = 0
	clear(b.unacknowledged)
	b.mutex.Unlock()
	return b.record.Update(ctx, func(state *pb.SegmentState) { state.DeletionCount, state.UnacknowledgedKeyHashes = 0, nil })
}

// GetState returns the state for a checkpoint.
func (b *DeletionBudget) GetState() *DeletionState {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	state := &DeletionState{Count: b.count}
	for _, hash := range slices.Sorted(maps.Keys(b.unacknowledged)) {
		state.Unacknowledged = binary.BigEndian.AppendUint64(state.Unacknowledged, hash)
	}
	return state
}
