package client

import (
	"context"
	"time"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// Checkpoint is the progress of a parallel scan. It does not depend on partitions or on the number
// of workers. Store it with encoding/json.
type Checkpoint struct {
	// ClusterID is the ID of the only cluster on which the scan can resume.
	ClusterID string
	// Interval, Prefix, Contains, KeysOnly, ValueDigests and Cut are the options that a resumed scan must repeat.
	Interval     position.Interval
	Prefix       []byte
	Contains     []byte
	KeysOnly     bool
	ValueDigests bool
	Cut          string
	// StartTime is when the scan first started.
	StartTime time.Time
	// Unread holds the positions that remain.
	Unread []position.Interval

	issuedUnread []position.Interval
	unanswered   []position.Interval
	watermarks   watermark.Set
}

// convertCheckpoint returns nil for nil.
func convertCheckpoint(inner *kvclient.Checkpoint) *Checkpoint {
	if inner == nil {
		return nil
	}
	return &Checkpoint{
		ClusterID: inner.ClusterID, Interval: inner.Interval, Prefix: inner.Prefix, Contains: inner.Contains, KeysOnly: inner.KeysOnly,
		ValueDigests: inner.ValueDigests, Cut: inner.Cut, StartTime: inner.StartTime, Unread: inner.Unread,
		issuedUnread: inner.IssuedUnread, unanswered: inner.Unanswered, watermarks: inner.Watermarks,
	}
}

// convert returns nil for nil.
func (c *Checkpoint) convert() *kvclient.Checkpoint {
	if c == nil {
		return nil
	}
	return &kvclient.Checkpoint{
		ClusterID: c.ClusterID, Interval: c.Interval, Prefix: c.Prefix, Contains: c.Contains, KeysOnly: c.KeysOnly,
		ValueDigests: c.ValueDigests, Cut: c.Cut, StartTime: c.StartTime, Unread: c.Unread, IssuedUnread: c.issuedUnread, Watermarks: c.watermarks,
		Unanswered: c.unanswered,
	}
}

// Checkpoint returns the checkpoint that covers p and every page whose handler has returned nil.
// It is nil unless p comes from ScanParallel. Store it only after the work for those pages is
// durable.
func (p *Page) Checkpoint() *Checkpoint {
	if p.inner == nil {
		return nil
	}
	return convertCheckpoint(p.inner.Checkpoint())
}

// IsDone reports whether the scan has covered its whole range.
func (c *Checkpoint) IsDone() bool { return c.convert().IsDone() }

// Progress returns the share of the range that has been read, from 0 to 1.
func (c *Checkpoint) Progress() float64 { return c.convert().Progress() }

// FindRollbacks returns the intervals that may have lost writes since the scan of checkpoint started,
// whether or not it has read them: those that an operator has recovered, and those that a restore of
// every disk has set back. To read them again, append them to checkpoint.Unread and resume the scan.
//
// It also names a partition that first answered the scan after most of its voters had rebooted, since that looks like a restore.
// It sends one or a few small requests to each partition in the range.
func (c *Client) FindRollbacks(ctx context.Context, checkpoint *Checkpoint) ([]position.Interval, error) {
	rollbacks, err := c.inner.FindRollbacks(ctx, checkpoint.convert())
	return listRollbackIntervals(rollbacks), err
}

func listRollbackIntervals(rollbacks []watermark.Rollback) (intervals []position.Interval) {
	for _, rollback := range rollbacks {
		intervals = append(intervals, rollback.Interval)
	}
	return intervals
}

// MarshalJSON encodes c with its format version.
func (c Checkpoint) MarshalJSON() ([]byte, error) { return c.convert().MarshalJSON() }

// UnmarshalJSON decodes the result of MarshalJSON. It refuses an unknown format version, and a
// checkpoint without its unread intervals, which would pass for a finished scan.
func (c *Checkpoint) UnmarshalJSON(data []byte) error {
	var inner kvclient.Checkpoint
	if err := inner.UnmarshalJSON(data); err != nil {
		return err
	}
	*c = *convertCheckpoint(&inner)
	return nil
}
