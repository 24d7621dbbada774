package statemachine

import (
	"slices"
	"sort"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// maxLockCount is part of the state machine. It is twice the most segments of one job.
const maxLockCount = 8192

// lockTable holds what a partition knows of the copies that write, or have written, to it.
type lockTable struct {
	// list is immutable, sorted and disjoint. intervals holds its decoded bounds.
	list      []*pb.WriteLock
	intervals []position.Interval
	// While both are false, a write does not search the table.
	hasHeld, hasFinished bool
	// isChanged is true until list is stored.
	isChanged bool
	holder    atomic.Pointer[pb.WriteLock]
}

func (t *lockTable) set(list []*pb.WriteLock) {
	t.isChanged = t.isChanged || len(t.list)+len(list) > 0
	t.list, t.intervals, t.hasFinished = list, make([]position.Interval, len(list)), false
	var holder *pb.WriteLock
	for i, lock := range list {
		t.intervals[i] = lock.Interval()
		t.hasFinished = t.hasFinished || lock.State == pb.LockState_LOCK_STATE_FINISHED
		if lock.IsHeld() {
			holder = lock
		}
	}
	t.hasHeld = holder != nil
	t.holder.Store(holder)
}

func (t *lockTable) getHolder() string { return t.holder.Load().GetJobName() }

// findLock returns the lock of key, or nil.
func (t *lockTable) findLock(key []byte) *pb.WriteLock {
	hash := position.HashKey(key)
	index := sort.Search(len(t.intervals), func(i int) bool { return t.intervals[i].End.CompareKey(hash, key) > 0 })
	if index == len(t.list) || !t.intervals[index].ContainsKey(hash, key) {
		return nil
	}
	return t.list[index]
}

// checkHolder rejects a request that reaches outside the lock of its generation.
func (t *lockTable) checkHolder(request *pb.WriteRequest) *pb.Error {
	isForeign := func(lock *pb.WriteLock) bool {
		return lock == nil || !lock.IsHeld() || lock.Generation != request.LockGeneration
	}
	hasForeignKey := slices.ContainsFunc(request.Mutations, func(mutation *pb.Mutation) bool { return isForeign(t.findLock(mutation.Key)) })
	if hasForeignKey || (len(request.Mutations) == 0 && slices.ContainsFunc(pb.CoverWithLocks(t.list, request.Interval()), isForeign)) {
		return pb.Errorf(pb.Code_CODE_PERMISSION_DENIED, "the write has the generation %d, which does not hold the lock", request.LockGeneration)
	}
	return nil
}

// renewsHolds reports whether request, which has passed checkHolder, is under a lock with RenewsHolds.
func (t *lockTable) renewsHolds(request *pb.WriteRequest) bool {
	return request.LockGeneration != 0 &&
		slices.ContainsFunc(t.list, func(lock *pb.WriteLock) bool { return lock.Generation == request.LockGeneration && lock.RenewsHolds })
}

// checkUnlocked rejects a request that reaches into a held lock.
func (t *lockTable) checkUnlocked(request *pb.WriteRequest) *pb.Error {
	if !t.hasHeld {
		return nil
	}
	if request.Run != nil {
		locks := pb.ClipLocks(t.list, request.Run.Interval())
		if index := slices.IndexFunc(locks, (*pb.WriteLock).IsHeld); index >= 0 {
			return newLockedError(locks[index])
		}
	}
	var rejection *pb.Error
	for _, mutation := range request.Mutations {
		if lock := t.findLock(mutation.Key); lock != nil && lock.IsHeld() {
			if rejection == nil {
				rejection = newLockedError(lock)
			}
			rejection.LockedOrdinals = append(rejection.LockedOrdinals, mutation.Ordinal)
		}
	}
	return rejection
}

func newLockedError(lock *pb.WriteLock) *pb.Error {
	return pb.Errorf(pb.Code_CODE_PERMISSION_DENIED,
		"the cluster is locked by the job %q, which copies cluster %s to it; `telwick cluster unlock` ends an abandoned copy", lock.JobName, lock.SourceClusterId)
}

// recordWrite marks the finished locks in which an applied request has had an effect.
func (t *lockTable) recordWrite(request *pb.WriteRequest, unwrittenOrdinals []uint32) {
	if !t.hasFinished || len(unwrittenOrdinals) >= request.CountRecords() {
		return
	}
	for _, mutation := range request.Mutations {
		if _, isUnwritten := slices.BinarySearch(unwrittenOrdinals, mutation.Ordinal); !isUnwritten {
			t.markModified(t.findLock(mutation.Key))
		}
	}
	if request.Run != nil {
		written := request.Run.Interval()
		for i, interval := range t.intervals {
			if interval.Overlaps(written) {
				t.markModified(t.list[i])
			}
		}
	}
}

// markModified accepts nil.
func (t *lockTable) markModified(lock *pb.WriteLock) {
	if lock.GetState() == pb.LockState_LOCK_STATE_FINISHED {
		list := slices.Clone(t.list)
		list[slices.Index(list, lock)] = lock.WithState(pb.LockState_LOCK_STATE_MODIFIED)
		t.set(list)
	}
}

func (t *lockTable) checkCapacity(change *pb.LockChange) *pb.Error {
	if len(t.list)+2 > maxLockCount && len(t.listWith(change.Next)) > maxLockCount {
		return pb.Errorf(pb.Code_CODE_TOO_LARGE, "the partition has %d locks, which is the limit; copy with fewer segments", len(t.list))
	}
	return nil
}

// listWith returns the locks after next has replaced those of its interval, and has joined its equal neighbours.
func (t *lockTable) listWith(next *pb.WriteLock) []*pb.WriteLock {
	interval := next.Interval()
	before := pb.ClipLocks(t.list, position.Interval{End: interval.Start})
	after := pb.ClipLocks(t.list, position.Interval{Start: interval.End, End: position.End()})
	if next.State == pb.LockState_LOCK_STATE_NONE {
		return append(before, after...)
	}
	isEqual := func(neighbour *pb.WriteLock) bool {
		return proto.Equal(neighbour, next.WithInterval(neighbour.Interval()))
	}
	if last := len(before) - 1; last >= 0 && before[last].Interval().End == interval.Start && isEqual(before[last]) {
		interval.Start, before = before[last].Interval().Start, before[:last]
	}
	if len(after) > 0 && after[0].Interval().Start == interval.End && isEqual(after[0]) {
		interval.End, after = after[0].Interval().End, after[1:]
	}
	return slices.Concat(before, []*pb.WriteLock{next.WithInterval(interval)}, after)
}

// applyLockChange uses a version, so that the history shows whether a restore has undone the change.
func (s *State) applyLockChange(request *pb.WriteRequest) (failedOrdinals []uint32) {
	change := request.LockChange
	s.applied.NextVersion++
	replaced := pb.CoverWithLocks(s.locks.list, change.Next.Interval())
	for _, lock := range replaced {
		isExpected := lock.State == change.ExpectedState && lock.Generation == change.ExpectedGeneration
		if !isExpected && (lock.State != change.Next.State || lock.Generation != change.Next.Generation) {
			return []uint32{0}
		}
	}
	s.endSuspensions(change)
	if !change.ChangesOnlyGeneration {
		s.locks.set(s.locks.listWith(change.Next))
		return nil
	}
	for _, lock := range replaced {
		next := proto.CloneOf(lock)
		next.Generation = change.Next.Generation
		s.locks.set(s.locks.listWith(next))
	}
	return nil
}

// ListLocks returns the partition's locks, which are immutable.
func (s *State) ListLocks() []*pb.WriteLock { return s.locks.list }
