package importjob

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	keyHashSize = 8
	// A segment records at most one deletion in advance for every headroomDivisor that it has sent, which saves requests.
	headroomDivisor = 8
)

// deletionState is the part of a checkpoint that limits the deletions of all runs of a pass.
type deletionState struct {
	// RunID identifies the checkpoint of a segment in its pb.JobPass.
	RunID uint64 `json:"run_id,omitempty,string"`
	Limit int64  `json:"limit"`
	// PassLimit is the limit of all segments together.
	PassLimit int64 `json:"pass_limit"`
	// IsExplicit reports that PassLimit is from --max-deletes, and so does not apply to a run without that flag.
	IsExplicit bool `json:"explicit,omitempty"`
	// PlannedCount is the number of extra keys that a segment has counted before its pass.
	PlannedCount int64 `json:"planned_count,omitempty"`
	// Count includes every deletion that may have been sent.
	Count int64 `json:"count"`
	// Unacknowledged holds the key hashes of the counted deletions that may not have applied. Repeating one is not counted again.
	Unacknowledged []byte `json:"unacknowledged,omitempty"`
}

// deletionBudget enforces the limit during a pass, whose source can lose keys after they were
// counted. It is safe for concurrent use.
type deletionBudget struct {
	isUnlimited      bool
	isExplicit       bool
	limit, passLimit int64
	plannedCount     int64
	pass             *sharedPass
	runID            uint64
	// saveCheckpoint stores the result of getState durably. It must be set before the first call of reserve.
	saveCheckpoint func() error

	mutex          sync.Mutex
	count          int64
	unacknowledged map[uint64]bool

	// saveMutex lets concurrent reservations share one save.
	saveMutex  sync.Mutex
	savedCount int64
	// sharedCount is the number of deletions that this process has recorded in pass as sent.
	sharedCount int64
}

func newUnlimitedBudget() *deletionBudget { return &deletionBudget{isUnlimited: true} }

func newDeletionBudget(state deletionState) *deletionBudget {
	b := &deletionBudget{
		limit: state.Limit, passLimit: state.PassLimit, isExplicit: state.IsExplicit, plannedCount: state.PlannedCount,
		runID: state.RunID,
	}
	b.adoptCount(state)
	return b
}

// adoptCount replaces the counted deletions with those of state. It must precede every call of reserve.
func (b *deletionBudget) adoptCount(state deletionState) {
	b.count, b.savedCount, b.unacknowledged = state.Count, state.Count, map[uint64]bool{}
	for rest := state.Unacknowledged; len(rest) >= keyHashSize; rest = rest[keyHashSize:] {
		b.unacknowledged[binary.BigEndian.Uint64(rest)] = true
	}
}

// reserve admits all of deletions or none. It returns nil only once the other segments and the checkpoint count them.
func (b *deletionBudget) reserve(ctx context.Context, deletions []kvclient.Mutation) error {
	if b.isUnlimited {
		return nil
	}
	count, err := b.addDeletions(deletions)
	if err != nil {
		return err
	}
	b.saveMutex.Lock()
	defer b.saveMutex.Unlock()
	if err := b.raiseSharedCount(ctx, count); err != nil {
		return err
	}
	if b.savedCount >= count {
		return nil
	}
	count = b.getCount()
	if err := b.saveCheckpoint(); err != nil {
		return err
	}
	b.savedCount = count
	return nil
}

func (b *deletionBudget) raiseSharedCount(ctx context.Context, count int64) error {
	if count <= b.sharedCount {
		return nil
	}
	preferredCount := b.addHeadroom(count)
	err := b.reserveInPass(ctx, preferredCount, false)
	if preferredCount > count && pb.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT) {
		return b.reserveInPass(ctx, count, false)
	}
	return err
}

// addHeadroom exceeds b.plannedCount only if count does, because other segments may need the rest of the limit.
func (b *deletionBudget) addHeadroom(count int64) int64 {
	if count > b.plannedCount {
		return count + (count-b.plannedCount)/headroomDivisor
	}
	// A run that replaces this one is charged for the headroom, so that shrinks with the unused limit.
	unusedCount := max(0, b.limit-b.plannedCount)
	return min(b.plannedCount, count+min(count, unusedCount)/headroomDivisor)
}

// reserveInPass records that the run may send count deletions, and reserves at least b.plannedCount.
// It fails if that reservation and those of other runs exceed the limit of the pass.
func (b *deletionBudget) reserveInPass(ctx context.Context, count int64, isDryRun bool) error {
	_, err := b.pass.sendUpdate(ctx, &pb.JobPassUpdate{
		RunId: b.runID, DeletionCount: max(b.plannedCount, count), SentDeletionCount: count,
		DeletionLimit: b.passLimit, IsDefaultLimit: !b.isExplicit, IsDryRun: isDryRun,
	})
	if errors.Is(err, kvclient.ErrNoJobPasses) {
		return job.NewInputError("segments cannot share the limit on deletions, because %v: finish it, or run the job without --segment", err)
	}
	if err == nil {
		b.sharedCount = count
	}
	return err
}

// recordFinish only prints an error, because the segment has succeeded. Its reservation then stays until the pass expires.
func (b *deletionBudget) recordFinish(ctx context.Context) {
	if _, err := b.pass.sendUpdate(ctx, &pb.JobPassUpdate{RunId: b.runID, IsFinished: true, DeletionCount: b.getCount()}); err != nil {
		job.PrintNotice(b.pass.process.Progress, "cannot record that the segment has finished: %v", err)
	}
}

func (b *deletionBudget) addDeletions(deletions []kvclient.Mutation) (count int64, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var newHashes []uint64
	for _, deletion := range deletions {
		if hash := xxh3.Hash(deletion.Key); !b.unacknowledged[hash] {
			newHashes = append(newHashes, hash)
		}
	}
	if b.count+int64(len(newHashes)) > b.limit {
		return 0, job.NewInputError("the pass would exceed its limit of %d deletions: check the source, or resume with a higher --max-deletes", b.limit)
	}
	for _, hash := range newHashes {
		b.unacknowledged[hash] = true
	}
	b.count += int64(len(newHashes))
	return b.count, nil
}

// markAcknowledged records that the destination has applied deletions.
func (b *deletionBudget) markAcknowledged(deletions []kvclient.Mutation) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, deletion := range deletions {
		delete(b.unacknowledged, xxh3.Hash(deletion.Key))
	}
}

// resetCount is for a destination that has lost writes, and so may have the deleted keys again.
// No call of reserve may be in progress.
func (b *deletionBudget) resetCount() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.count, b.savedCount, b.sharedCount = 0, 0, 0
	clear(b.unacknowledged)
}

func (b *deletionBudget) getCount() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.count
}

func (b *deletionBudget) getState() *deletionState {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	state := &deletionState{RunID: b.runID, Limit: b.limit, PassLimit: b.passLimit, IsExplicit: b.isExplicit, PlannedCount: b.plannedCount, Count: b.count}
	for _, hash := range slices.Sorted(maps.Keys(b.unacknowledged)) {
		state.Unacknowledged = binary.BigEndian.AppendUint64(state.Unacknowledged, hash)
	}
	return state
}
