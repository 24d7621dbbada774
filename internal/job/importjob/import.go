// Package importjob writes the records of an export, a text file or another cluster into a cluster.
package importjob

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/encryption"
	"github.com/telwick/telwick/internal/job/textfile"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

// ImportOptions configures ImportExport and ImportText.
type ImportOptions struct {
	// Key, unless it is empty, and Prefix select the records to import.
	Key, Prefix []byte
	// KeySpec, if it has fields, gives the key of a text row. The row is the value.
	KeySpec textfile.KeySpec
	// Dialect applies to CSV. The import sets its OnTitle.
	Dialect textfile.Dialect
	Mode    ImportMode
	// MaxDeletes, unless it is nil, replaces the default limit on the deletions of ImportDelete.
	MaxDeletes *int64
	// AllowPartial imports the intact files of an unfinished or damaged export or directory.
	AllowPartial bool
	// AllowStale lets ImportOverwrite and ImportDelete use a state for which archive.Export.IsStale is true.
	AllowStale bool
	// DryRun only compares the records with the cluster. It neither reads nor writes a checkpoint.
	DryRun  bool
	Workers int
	// CheckpointPath defaults to a file in the user's cache directory. A finished import removes it.
	CheckpointPath   string
	MaxCheckpointAge time.Duration
	// Identities encrypt the checkpoint, whose bounds can contain keys.
	Identities encryption.Identities
	job.Process
	// start, which holds only a claim, and takeovers are set by RegisterStart.
	start     checkpointFile
	takeovers *takeoverRecords
}

// ImportResult describes one run of an import.
type ImportResult struct {
	// WriteCounts leaves out the records that were compared, but has every deletion.
	WriteCounts
	// Compared counts the records of a dry run, or those that were checked after a resume or a recovery.
	Compared DifferenceCounts
	// ConflictCount counts the records that ImportDefault left with the value of another client.
	ConflictCount int64
	IsResumed     bool
	// HasRecordsElsewhere reports that another segment is known to have a selected record.
	HasRecordsElsewhere bool
	// Missing holds the selected intervals that AllowPartial left out.
	Missing []position.Interval
}

// IsEmpty reports whether the input had no selected record.
func (r ImportResult) IsEmpty() bool {
	return !r.HasRecordsElsewhere && r.Written+r.Deleted+r.Skipped+r.Compared.Created+r.Compared.Changed+r.Compared.Unchanged == 0
}

// importWriters holds the two ways in which an import stores records, which share one rate limit.
type importWriters struct {
	direct     *batchWriter
	reconciler *reconciler
	// hasRecordsElsewhere is set by a reader that leaves a selected record to another segment.
	hasRecordsElsewhere *atomic.Bool
}

func newImportWriters(cluster *kvclient.Client, options ImportOptions, isIfAbsent bool) importWriters {
	direct := newBatchWriter(cluster, options.Limiter)
	direct.isIfAbsent = isIfAbsent
	repairs := &batchWriter{cluster: cluster, isIfAbsent: isIfAbsent, limiter: direct.limiter, window: direct.window}
	return importWriters{direct: direct, hasRecordsElsewhere: new(atomic.Bool), reconciler: &reconciler{writer: repairs, isDryRun: options.DryRun}}
}

// getFirstWriter returns the writer for the records that no run has written yet.
func (w importWriters) getFirstWriter() recordWriter {
	if w.reconciler.isDryRun {
		return w.reconciler
	}
	return w.direct
}

func (w importWriters) getResult() ImportResult {
	result := ImportResult{WriteCounts: w.direct.getCounts(), Compared: w.reconciler.getCounts(), HasRecordsElsewhere: w.hasRecordsElsewhere.Load()}
	result.Deleted = w.countDeletions()
	return result
}

func (w importWriters) countDeletions() int64 {
	return w.direct.deleted.Load() + w.reconciler.writer.deleted.Load()
}

func (o *ImportOptions) getWorkerCount() int { return cmp.Or(o.Workers, kvclient.DefaultWorkers) }

func (o *ImportOptions) isSelected(key []byte) bool {
	return bytes.HasPrefix(key, o.Prefix) && (len(o.Key) == 0 || bytes.Equal(key, o.Key))
}

func (o *ImportOptions) getInterval() position.Interval {
	if interval := o.getSelectedInterval().Intersect(o.Segment.Interval()); !interval.IsEmpty() {
		return interval
	}
	return position.Interval{}
}

// getSelectedInterval returns the smallest interval known to hold the selected keys of all segments.
func (o *ImportOptions) getSelectedInterval() position.Interval {
	if len(o.Key) == 0 {
		return position.OfPrefix(o.Prefix)
	}
	start := position.OfKey(o.Key)
	return position.Interval{Start: start, End: start.Successor()}
}

// importCheckpoint is the checkpoint of one input, one cluster and one selection.
type importCheckpoint struct {
	checkpointFile
	// start and takeovers are those of ImportOptions.
	start     checkpointFile
	takeovers *takeoverRecords
}

// openImportCheckpoint starts or resumes the import of the input that inputID identifies. The caller must release the claim.
func openImportCheckpoint(ctx context.Context, cluster *kvclient.Client, inputID string, options ImportOptions) (*importCheckpoint, error) {
	scan := kvclient.ScanOptions{Interval: new(options.getInterval())}
	start, err := cluster.NewCheckpoint(ctx, scan)
	if err != nil {
		return nil, err
	}
	jobName := fmt.Sprintf("import(%s, key=%q, prefix=%q, if-absent=%t)", inputID, options.Key, options.Prefix, options.Mode == ImportIfAbsent)
	if !options.Segment.IsWhole() {
		jobName += " in segment " + options.Segment.String()
	}
	checkpoint := &importCheckpoint{checkpointFile: checkpointFile{Job: jobName, Scan: start, path: options.CheckpointPath, identities: options.Identities}}
	checkpoint.start, checkpoint.takeovers = options.start, options.takeovers
	if options.DryRun {
		checkpoint.path = ""
		return checkpoint, nil
	}
	if checkpoint.path == "" {
		checkpoint.path, err = prepareCachePath(defaultCheckpointPrefix+"%x.json", start.ClusterID+jobName)
		if err != nil {
			job.PrintNotice(options.Progress, "import cannot be resumed unless --checkpoint is given: %v", err)
			return checkpoint, nil
		}
	}
	if err := checkpoint.resume(scan, options.MaxCheckpointAge); err != nil {
		return nil, err
	}
	if checkpoint.isResumed {
		job.PrintNotice(options.Progress, "resuming from %s", checkpoint.path)
	}
	return checkpoint, checkpoint.registerImport()
}

// PrepareCacheDirectory creates the directory in which the user's jobs keep their state.
func PrepareCacheDirectory() (string, error) {
	directory, err := os.UserCacheDir()
	if err != nil { // A scheduler may set no environment.
		account, err := user.Current()
		if err != nil {
			return "", err
		}
		directory = filepath.Join(account.HomeDir, ".cache")
	}
	directory = filepath.Join(directory, "telwick")
	return directory, os.MkdirAll(directory, 0o700)
}

// prepareCachePath returns a path in a directory that exists. nameFormat formats the digest of jobID.
func prepareCachePath(nameFormat, jobID string) (string, error) {
	directory, err := PrepareCacheDirectory()
	if err != nil {
		return "", err
	}
	digest := sha256.Sum256([]byte(jobID))
	return filepath.Join(directory, fmt.Sprintf(nameFormat, digest[:16])), nil
}

// run runs work with periodic calls of save. It removes the checkpoint if work succeeds, so that
// the same command is then a new import. A later process with the same checkpoint stops this one's writers.
// save must be safe for concurrent use.
func (c *importCheckpoint) run(ctx context.Context, writers importWriters, work func(context.Context) error, save func() error) error {
	c.monitorDestination(ctx, writers.direct.cluster)
	defer c.destination.Stop()
	c.writer = writers.direct.cluster
	writers.direct.cluster.SetWriteGuard(c.newWriteGuard(save))
	defer writers.direct.cluster.SetWriteGuard(nil)
	if err := c.stopOtherProcesses(); err != nil {
		return err
	}
	if err := c.fenceEarlierWriter(ctx, writers.direct.cluster, save); err != nil {
		return err
	}
	if err := save(); err != nil {
		return c.describeWriteError(err)
	}
	workErr, saveErr := job.RunWithCheckpoints(ctx, work, save)
	if err := cmp.Or(saveErr, c.checkClaim()); err != nil {
		return err
	}
	if workErr != nil {
		return errors.Join(workErr, save())
	}
	if err := c.stopOtherProcesses(); err != nil {
		return err
	}
	if err := os.Remove(c.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
