package storage

import (
	"context"
	"errors"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/storage/deltastore"
)

// sliceRunner runs background work in short slices, between which foreground work runs.
type sliceRunner struct {
	// scheduler is nil if all work runs at once.
	scheduler *admission.Scheduler
	deltas    *deltastore.Store
}

// runSlice runs one slice, unless the store has failed. The control plane never waits for scans.
func (r sliceRunner) runSlice(ctx context.Context, keyspace Keyspace, class admission.Class, work func() error) error {
	if err := errors.Join(ctx.Err(), r.deltas.Err()); err != nil {
		return err
	}
	if r.scheduler == nil || keyspace == KeyspaceSystem {
		return work()
	}
	var workErr error
	if err := r.scheduler.Run(ctx, class, func() { workErr = work() }); err != nil {
		return err
	}
	return workErr
}

// yieldIfDue lets foreground work run during a slice.
func (r sliceRunner) yieldIfDue() {
	if r.scheduler != nil {
		r.scheduler.YieldIfDue()
	}
}

// waitForDisk calls wait during the slice of a page, and lets other work run meanwhile.
func (r sliceRunner) waitForDisk(wait func()) {
	if r.scheduler == nil {
		wait()
		return
	}
	r.scheduler.YieldIfDue()
	r.scheduler.WaitForDisk(admission.ClassPage, wait)
}
