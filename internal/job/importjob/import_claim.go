package importjob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"sync"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/kvclient"
)

// An import checks its input for a long time before its first write, and may then be refused. So it only registers at
// its start, and stops the other processes before its first write and again before it succeeds.

// RegisterStart lets another process with the same checkpoint stop this one before it has read the input at location.
// The caller must call release.
func (o *ImportOptions) RegisterStart(location string) (release func()) {
	switch {
	case o.DryRun:
	case o.CheckpointPath == "":
		o.takeovers = readTakeoverRecords()
	case o.canHaveCheckpoint(location):
		if isDefaultCheckpointPath(o.CheckpointPath) { // A process without CheckpointPath may be about to use it.
			o.takeovers = readTakeoverRecords()
		}
		o.start = checkpointFile{path: o.CheckpointPath}
		_ = o.start.registerProcess() // openImportCheckpoint reports an unusable directory.
		return o.start.releaseClaim
	}
	return func() {}
}

// canHaveCheckpoint is false if location is missing or is a pipe that is not spooled, or if o.CheckpointPath is no regular file.
func (o *ImportOptions) canHaveCheckpoint(location string) bool {
	if location == "-" {
		location = "/dev/stdin" // It may be a redirected file.
	}
	if !blob.IsURL(location) {
		if info, err := os.Stat(location); err != nil || (!info.IsDir() && !info.Mode().IsRegular() && len(o.KeySpec.Fields) == 0) {
			return false
		}
	}
	info, err := os.Stat(o.CheckpointPath)
	return err != nil || info.Mode().IsRegular()
}

// registerImport continues the registration of the start, if there was one.
func (c *importCheckpoint) registerImport() error {
	if c.start.stagingDirectory != "" {
		c.stagingDirectory = c.start.stagingDirectory
		return nil
	}
	if err := c.registerProcess(); err != nil {
		return c.describeWriteError(err)
	}
	err := c.takeovers.checkUnchanged(c.path)
	if err != nil {
		c.releaseClaim()
	}
	return c.describeWriteError(err)
}

// stopOtherProcesses returns ErrSuperseded if another process has done so since this one registered.
func (c *importCheckpoint) stopOtherProcesses() error {
	if err := c.checkClaim(); err != nil {
		return err
	}
	// The record comes first, so a process that registers too late to be removed finds it.
	if err := c.takeovers.addRecord(c.path); err != nil {
		return c.describeWriteError(err)
	}
	return c.describeWriteError(c.removeOtherClaims())
}

// readLatest returns what the checkpoint file holds now, which stopOtherProcesses makes final.
func (c *importCheckpoint) readLatest() (*checkpointFile, error) {
	latest := &checkpointFile{Job: c.Job, Scan: c.Scan, path: c.path, identities: c.identities}
	return latest, latest.resume(kvclient.ScanOptions{Interval: new(c.Scan.Interval)}, math.MaxInt64)
}

// fenceEarlierWriter makes cluster refuse the requests that the previous process still has in flight. It must follow
// stopOtherProcesses and precede the first save, so the checkpoint always names the only process that is not fenced.
func (c *importCheckpoint) fenceEarlierWriter(ctx context.Context, cluster *kvclient.Client, save func() error) error {
	if c.path == "" {
		return nil
	}
	latest, err := c.readLatest()
	if err != nil {
		return err
	}
	c.WriterID, c.WriterHasAdoptedClock = latest.WriterID, latest.WriterHasAdoptedClock
	if c.WriterID != 0 && c.WriterID != cluster.GetClientID() {
		if err := cluster.FenceClient(ctx, c.WriterID, c.WriterHasAdoptedClock, c.Scan.Interval); err != nil {
			if c.destination.HasSeenRestore() { // Only a save drops the watermarks that would fail the next run too.
				err = errors.Join(err, save())
			}
			return cmp.Or(c.checkClaim(), fmt.Errorf("fence the previous process of the import: %w", err))
		}
	}
	c.WriterID, c.WriterHasAdoptedClock = cluster.GetClientID(), false
	return nil
}

// newWriteGuard returns a guard that permits a request only if a successor can fence it. save must be safe for concurrent use.
func (c *importCheckpoint) newWriteGuard(save func() error) func() error {
	saveOnce := sync.OnceValue(save)
	return func() error {
		if c.writer.HasAdoptedClock() {
			if err := saveOnce(); err != nil {
				return err
			}
		}
		return c.checkClaim()
	}
}

func (c *importCheckpoint) describeWriteError(err error) error {
	if err == nil || errors.Is(err, job.ErrSuperseded) {
		return err
	}
	return job.NewInputError("cannot write the checkpoint %s: %v", c.path, err)
}
