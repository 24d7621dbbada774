package job

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"

	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/kvclient"
)

// An import checks its input for a long time before its first write, and may then be refused. So it only registers at
// its start, and stops the other processes before its first write and again before it succeeds.

// RegisterStart lets another process of the same command stop this one before it has read the input at location, which
// may determine its checkpoint. endpoints identifies the cluster. The caller must call release.
func (o *ImportOptions) RegisterStart(location, endpoints string) (release func()) {
	if o.DryRun {
		return func() {}
	}
	if o.CheckpointPath == "" {
		o.takeovers = readTakeoverRecords()
	}
	o.start = checkpointFile{path: o.findStartPath(location, endpoints)}
	if o.start.path != "" {
		_ = o.start.registerProcess() // openImportCheckpoint reports an unusable directory.
	}
	return o.start.releaseClaim
}

// findStartPath returns "" if the import cannot have a checkpoint.
func (o *ImportOptions) findStartPath(location, endpoints string) string {
	if location == "-" && o.CheckpointPath != "" {
		location = "/dev/stdin" // A redirected file has a checkpoint.
	}
	if !blob.IsURL(location) {
		info, statErr := os.Stat(location)
		path, err := filepath.Abs(location)
		if location == "-" || cmp.Or(statErr, err) != nil || (!info.IsDir() && !info.Mode().IsRegular()) {
			return ""
		}
		location = path
		if !info.IsDir() { // A later file of that name is another input.
			location = fmt.Sprint(path, " ", info.Size(), " ", info.ModTime().UnixNano())
		}
	}
	if o.CheckpointPath != "" {
		if info, err := os.Stat(o.CheckpointPath); err == nil && !info.Mode().IsRegular() {
			return ""
		}
		return o.CheckpointPath
	}
	path, err := prepareCachePath("import-%x.start",
		fmt.Sprintf("%q %q %q %q %q %v %t", location, endpoints, o.Key, o.Prefix, o.KeySpec, o.Segment, o.Mode == ImportIfAbsent))
	if err != nil {
		return ""
	}
	return path
}

// registerImport continues the registration of the start, if that is for the same file.
func (c *importCheckpoint) registerImport() error {
	if c.start.path == c.path && c.start.stagingDirectory != "" {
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

func (c *importCheckpoint) checkBothClaims() error {
	return cmp.Or(c.checkClaim(), c.start.checkClaim())
}

// stopOtherProcesses returns ErrSuperseded if another process has done so since this one registered.
func (c *importCheckpoint) stopOtherProcesses() error {
	if err := c.checkBothClaims(); err != nil {
		return err
	}
	// The record comes first, so a process that registers too late to be removed finds it.
	if err := c.takeovers.addRecord(c.path); err != nil {
		return c.describeWriteError(err)
	}
	return c.describeWriteError(errors.Join(c.removeOtherClaims(), c.start.removeOtherClaims()))
}

// readLatest returns what the checkpoint file holds now, which stopOtherProcesses makes final.
func (c *importCheckpoint) readLatest() (*checkpointFile, error) {
	latest := &checkpointFile{Job: c.Job, Scan: c.Scan, path: c.path, identities: c.identities}
	return latest, latest.resume(kvclient.ScanOptions{Interval: new(c.Scan.Interval)}, math.MaxInt64)
}

// fenceEarlierWriter makes cluster refuse the requests that the previous process still has in flight. It must follow
// stopOtherProcesses and precede the first save, so the checkpoint always names the only process that is not fenced.
func (c *importCheckpoint) fenceEarlierWriter(ctx context.Context, cluster *kvclient.Client) error {
	if c.path == "" {
		return nil
	}
	latest, err := c.readLatest()
	if err != nil {
		return err
	}
	c.WriterID = cluster.GetClientID()
	if latest.WriterID == 0 || latest.WriterID == c.WriterID {
		return nil
	}
	if err := cluster.FenceClient(ctx, latest.WriterID, c.Scan.Interval); err != nil {
		return cmp.Or(c.checkClaim(), fmt.Errorf("fence the previous process of the import: %w", err))
	}
	return nil
}

func (c *importCheckpoint) describeWriteError(err error) error {
	if err == nil || errors.Is(err, ErrSuperseded) {
		return err
	}
	return newInputError("cannot write the checkpoint %s: %v", c.path, err)
}
