// Package watermark detects that a partition has lost writes which a client has seen.
//
// A partition's version counter only grows, also across splits and moves, and its recovery epoch
// changes only when an operator accepts a loss. So an interval has been rolled back if its recovery
// epoch has changed, or if its counter is below an earlier value, as after a restore of every disk.
// The second sign lasts only until new writes have raised the counter again, so a Mark also has a Head.
package watermark

import (
	"fmt"
	"time"

	"github.com/telwick/telwick/position"
)

// Watermark is the state of one partition, as one reply showed it.
type Watermark struct {
	// Interval holds positions that the partition owned.
	Interval position.Interval
	// RecoveryEpoch is 0, or the partition's epoch at the last recovery that may have lost writes.
	RecoveryEpoch uint64
	// MaxRecoveryTime is a local time at or after that recovery, or zero if the reply has none.
	MaxRecoveryTime time.Time
	// MinVersion is the version counter at a moment after SendTime and before the request was
	// served. NextVersion is a later value, above every version that the request wrote or read. Both
	// are 0 in the watermark of a cached route.
	MinVersion, NextVersion uint64
	// PageEnd is the end of a page, and the zero value in any other reply. From there on only MinVersion
	// holds: the page may follow a split, whose right side has its own counter.
	PageEnd position.Position
	// SendTime is when the attempt that got the reply was sent.
	SendTime time.Time
	// IsReadOnly reports that the partition rejected all writes when its counter was MinVersion.
	IsReadOnly bool
	// Head follows every write that a page or a write reply reflects. Gets of keys have none.
	Head Head
	// IsHeadShared reports that any replica of the owner of HeadPosition can verify Head. That is the start
	// of the partition: the head of a page may follow a split, and then is not in the history of the right side.
	IsHeadShared bool
	HeadPosition position.Position
}

// HasLocalHead reports whether w has a head that other replicas may not know.
func (w Watermark) HasLocalHead() bool { return w.Head.BranchID != 0 && !w.IsHeadShared }

// Rollback is an interval that may have lost writes.
type Rollback struct {
	Interval position.Interval
	// IsRecovery is false if only the version counter shows the loss.
	IsRecovery bool
}

// String names the interval and the cause.
func (r Rollback) String() string {
	if r.IsRecovery {
		return fmt.Sprintf("the interval %v was recovered after a loss of replicas", r.Interval)
	}
	return fmt.Sprintf("the versions of the interval %v went back, as after a restore of its disks", r.Interval)
}
