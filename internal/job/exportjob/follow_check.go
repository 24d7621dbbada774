package exportjob

import (
	"context"
	"errors"
	"time"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
)

const (
	// The checks of a segment list about namesPerListing names in minCheckInterval, which is one request to a bucket.
	minCheckInterval = 30 * time.Second
	namesPerListing  = 1000
	// checkIntervalFactor keeps the checks of a large chain to a small share of the follower's time.
	checkIntervalFactor = 50
	maxCheckInterval    = time.Hour
)

// backupChecker ends a follower whose new states could not be restored, because a file of its segment or of the base's chain is gone.
type backupChecker struct {
	follower *backupFollower
	dueTime  time.Time
	// isSuspect is true if the last check has found damage. A server that is shutting down can list too few files.
	isSuspect bool
}

func newBackupChecker(f *backupFollower) *backupChecker {
	return &backupChecker{follower: f, dueTime: time.Now().Add(minCheckInterval)}
}

// checkIfDue fails once two checks in a row have found damage.
func (c *backupChecker) checkIfDue(ctx context.Context) error {
	f, startTime := c.follower, time.Now()
	if startTime.Before(c.dueTime) {
		return nil
	}
	nameCount, err := f.writer.CheckFiles(ctx)
	if err == nil {
		err = f.options.CheckBaseLink(f.backup.Base)
	}
	interval := max(minCheckInterval*time.Duration(1+nameCount/namesPerListing), checkIntervalFactor*time.Since(startTime))
	isDamaged := errors.Is(err, archive.ErrCorrupt)
	switch {
	case isDamaged && c.isSuspect:
		return archive.DescribeUnrestorable(err)
	case isDamaged:
		interval = backupInterval
	case err != nil && ctx.Err() == nil:
		job.PrintNotice(f.options.Progress, "follow: the files of the backup could not be checked: %v", err)
	}
	c.isSuspect, c.dueTime = isDamaged, time.Now().Add(min(interval, maxCheckInterval))
	return nil
}
