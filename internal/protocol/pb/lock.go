package pb

import (
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/position"
)

// maxLockTextSize bounds the job name and the cluster ID of a lock together.
const maxLockTextSize = 256

// MaxLockWatermarksSize bounds WriteLock.SourceWatermarks.
const MaxLockWatermarksSize = 128 << 10

// Interval returns the interval of the lock, which is empty if its bounds are malformed.
func (l *WriteLock) Interval() position.Interval {
	interval, _ := DecodeInterval(l.GetStart(), l.GetEnd())
	return interval
}

// Interval returns the segment of the copy, which is empty if its bounds are malformed.
func (c *CutOver) Interval() position.Interval {
	interval, _ := DecodeInterval(c.GetStart(), c.GetEnd())
	return interval
}

// WithInterval returns a copy of l with other bounds.
func (l *WriteLock) WithInterval(interval position.Interval) *WriteLock {
	changed := proto.CloneOf(l)
	changed.Start, changed.End = interval.Start.Encode(), interval.End.Encode()
	return changed
}

// WithState returns a copy of l in another state.
func (l *WriteLock) WithState(state LockState) *WriteLock {
	changed := proto.CloneOf(l)
	changed.State = state
	return changed
}

// IsHeld reports whether the lock refuses other writers.
func (l *WriteLock) IsHeld() bool { return l.State == LockState_LOCK_STATE_HELD }

// ClipLocks returns the parts of the sorted locks that are in interval.
func ClipLocks(locks []*WriteLock, interval position.Interval) (clipped []*WriteLock) {
	for _, lock := range locks {
		switch part := lock.Interval().Intersect(interval); {
		case part.IsEmpty():
		case part == lock.Interval():
			clipped = append(clipped, lock)
		default:
			clipped = append(clipped, lock.WithInterval(part))
		}
	}
	return clipped
}

// CoverWithLocks is ClipLocks, with a lock in the state NONE for each gap.
func CoverWithLocks(locks []*WriteLock, interval position.Interval) (covering []*WriteLock) {
	gap := interval
	appendGap := func() {
		if !gap.IsEmpty() {
			covering = append(covering, new(WriteLock).WithInterval(gap))
		}
	}
	for _, lock := range ClipLocks(locks, interval) {
		gap.End = lock.Interval().Start
		appendGap()
		covering, gap = append(covering, lock), position.Interval{Start: lock.Interval().End, End: interval.End}
	}
	appendGap()
	return covering
}

// IsUnlock reports whether c, which may be nil, abandons the lock that it expects.
func (c *LockChange) IsUnlock() bool {
	return c.GetNext().GetState() == LockState_LOCK_STATE_ABANDONED && c.Next.Generation == c.ExpectedGeneration
}

func (c *LockChange) validate() error {
	switch next := c.Next; {
	case next.Interval().IsEmpty():
		return Errorf(Code_CODE_INVALID_ARGUMENT, "the interval of the lock is empty or malformed")
	case next.State < LockState_LOCK_STATE_NONE || next.State > LockState_LOCK_STATE_ABANDONED:
		return Errorf(Code_CODE_INVALID_ARGUMENT, "the lock has the unknown state %d", next.State)
	case next.IsHeld() && (next.Generation == 0 || next.JobName == ""):
		return Errorf(Code_CODE_INVALID_ARGUMENT, "a held lock needs a generation and a job name")
	case len(next.JobName)+len(next.SourceClusterId) > maxLockTextSize:
		return Errorf(Code_CODE_TOO_LARGE, "the job name and the cluster ID of the lock exceed %d bytes", maxLockTextSize)
	case len(next.SourceWatermarks) > MaxLockWatermarksSize:
		return Errorf(Code_CODE_TOO_LARGE, "the source watermarks of the lock exceed %d bytes", MaxLockWatermarksSize)
	}
	return nil
}

// FenceSequence marks a request as a fence: the partition refuses every request of its ClientId that it has not yet applied.
// A fence carries a lock change without effect, which gives it an interval.
const FenceSequence = math.MaxUint64

// Interval returns the interval of a run, a grant request, a hold change or a lock change.
func (r *WriteRequest) Interval() position.Interval {
	if r.Run != nil {
		return r.Run.Interval()
	}
	if r.GrantRequest != nil {
		return r.GrantRequest.Interval()
	}
	if r.HoldChange != nil {
		return r.HoldChange.Interval()
	}
	return r.LockChange.GetNext().Interval()
}
