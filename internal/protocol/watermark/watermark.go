// Package watermark detects that a partition has lost writes which preceded a scan or a job, or which that has seen.
//
// Each reply carries the history value of its partition: a recovery epoch and a Head. The epoch changes when an
// operator accepts a loss. A later request presents the head, and the partition answers whether it continues it.
// A partition that first answers late has no earlier head, so a majority of its voters, as witnesses, must rule out a restore.
//
// Set tracks those values without I/O, and Monitor sends the requests that a Set calls for.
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
	// MaxRecoveryTime and MaxBootTime are local times at or after that recovery, and the moment since which the answering
	// replica alone rules out a restore. Each is zero if it is unknown.
	MaxRecoveryTime, MaxBootTime time.Time
	// MinVersion is the version counter at a moment after SendTime and before the request was served. NextVersion
	// is also above every version in a page. Both are 0 in the watermark of a cached route.
	MinVersion, NextVersion uint64
	// SendTime is when the attempt that got the reply was sent.
	SendTime time.Time
	// IsReadOnly reports that the partition rejected all writes when its counter was MinVersion.
	IsReadOnly bool
	// WriteDigest identifies the applied writes of a read-only partition. It is 0 if it is unknown.
	WriteDigest uint64
	// Head follows every write that a page or a write reply reflects. Gets of keys have none.
	Head Head
	// IsHeadShared reports that any replica of the owner of HeadPosition can verify Head. That is the start
	// of the partition: the head of a page may follow a split, and then is not in the history of the right side.
	IsHeadShared bool
	HeadPosition position.Position
}

// Cause says why an interval may have lost writes.
type Cause int

// The values of Cause.
const (
	// CauseRestore is a head that the partition does not continue.
	CauseRestore Cause = iota
	// CauseRecovery is a change of the recovery epoch.
	CauseRecovery
	// CauseReboot is a first answer without enough witnesses. The partition may be intact.
	CauseReboot
)

// String describes the cause for "it", an interval.
func (c Cause) String() string {
	return [...]string{
		CauseRestore:  "its versions went back, as after a restore of every disk",
		CauseRecovery: "it was recovered after a loss of replicas",
		CauseReboot:   "it first answered after a reboot of the cluster or of most of its voters, which cannot be told from a restore of every disk that held a write",
	}[c]
}

// Rollback is an interval that may have lost writes.
type Rollback struct {
	Interval position.Interval
	Cause    Cause
}

// IsRestore reports whether the loss is certain, and no recovery explains it.
func (r Rollback) IsRestore() bool { return r.Cause == CauseRestore }

// String names the interval and the cause.
func (r Rollback) String() string { return fmt.Sprintf("interval %v: %v", r.Interval, r.Cause) }
