package client

import (
	"context"
	"time"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

// The defaults and limits of ParallelOptions.
const (
	DefaultWorkers = 8
	MaxWorkers     = 1024
	// DefaultMaxCheckpointAge keeps last night's checkpoint from passing for tonight's.
	DefaultMaxCheckpointAge = 20 * time.Hour
)

// ParallelOptions configures ScanParallel.
type ParallelOptions struct {
	ScanOptions
	// Workers is the number of concurrent handlers, and of pages that are read ahead. Zero means
	// DefaultWorkers handlers and 2 to 64 pages, by the node count, the round trip and the throughput.
	Workers int
	// Checkpoint, if not nil, resumes an earlier scan. ScanParallel does not modify it.
	Checkpoint *Checkpoint
	// MaxCheckpointAge limits the time since the resumed scan first started. Zero means
	// DefaultMaxCheckpointAge.
	MaxCheckpointAge time.Duration
	// MaxRate limits the whole job, in records per second, with a burst of at most one second.
	// Zero means no limit.
	MaxRate float64
}

// RollbackError is the ErrRolledBack of ScanParallel, whose pages may lack records in Intervals.
type RollbackError struct {
	// Intervals is the result of FindRollbacks.
	Intervals []position.Interval
	// Checkpoint resumes the scan, and reads Intervals again. Discard any output inside its Unread first.
	Checkpoint *Checkpoint

	message string
}

func (e *RollbackError) Error() string { return e.message }

// Unwrap returns ErrRolledBack.
func (e *RollbackError) Unwrap() error { return ErrRolledBack }

// ScanParallel calls handle with pages that together cover the range exactly once, in no
// particular order, and returns nil only after all of them. Calls with different Page.Worker
// indexes are concurrent. The memory of a page is reused after its handler returns.
//
// An error of handle ends the scan and is returned. While a partition is unavailable the workers
// read other intervals; the scan fails once no page has arrived for Config.Timeout.
//
// Unless options has a Cut, it calls FindRollbacks before it delivers the last page, and fails with a
// *RollbackError if any part of the range may have lost writes since the scan first started.
func (c *Client) ScanParallel(ctx context.Context, options ParallelOptions, handle func(context.Context, *Page) error) error {
	converted := kvclient.ParallelOptions{
		ScanOptions:      options.convert(),
		Workers:          options.Workers,
		Checkpoint:       options.Checkpoint.convert(),
		MaxCheckpointAge: options.MaxCheckpointAge,
		MaxRate:          options.MaxRate,
	}
	err := c.inner.ScanParallel(ctx, converted, func(ctx context.Context, inner *kvclient.Page) error {
		page := convertPage(inner)
		defer page.Release()
		return handle(ctx, page)
	})
	if inner, isRollback := err.(*kvclient.RollbackError); isRollback { //nolint:errorlint // An error of handle stays as it is.
		return &RollbackError{Intervals: listRollbackIntervals(inner.Rollbacks), Checkpoint: convertCheckpoint(inner.Checkpoint), message: inner.Error()}
	}
	return err
}
