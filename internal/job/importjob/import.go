// Package importjob writes the records of an export or of text files into a cluster.
package importjob

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/encryption"
	"github.com/telwick/telwick/internal/job/textfile"
	"github.com/telwick/telwick/internal/job/writejob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

const revocationNoticeDelay = 2 * time.Second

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
	// AllowInconsistent accepts a state of a continuous backup that is not a cut.
	AllowInconsistent bool
	// DryRun only compares the records with the cluster. It writes no checkpoint, and takes only the state of a continuous backup from one.
	DryRun  bool
	Workers int
	// CheckpointPath defaults to a file in the user's cache directory. A finished import removes it.
	CheckpointPath   string
	MaxCheckpointAge time.Duration
	// Identities encrypt the checkpoint, whose bounds can contain keys.
	Identities encryption.Identities
	// JobID may be empty unless the job has segments.
	JobID string
	job.Process
	// record is set by startProcess.
	record *writejob.Record
	// latestStateErr, unless it is nil, refuses an import that resumes no earlier state of its continuous backup.
	latestStateErr error
}

// startProcess must precede every read of the input, so that a process which is overtaken during its checks changes nothing.
func (o *ImportOptions) startProcess(ctx context.Context, cluster *kvclient.Client) (err error) {
	if o.record == nil {
		o.record, err = writejob.NewRecord(ctx, cluster, writejob.RecordOptions{
			JobID: o.JobID, Segment: o.Segment, MaxCheckpointAge: o.MaxCheckpointAge, IsDryRun: o.DryRun, Notices: o.Progress,
		})
	}
	return err
}

// applyRefusal returns err, except that a dry run only prints a refusal.
func (o *ImportOptions) applyRefusal(err error) error {
	if o.DryRun && writejob.IsRefusal(err) {
		job.PrintNotice(o.Progress, "the import would be refused: %v", err)
		return nil
	}
	return err
}

// ImportResult describes one run of an import.
type ImportResult struct {
	// writejob.WriteCounts leaves out the records that were compared, but has every deletion.
	writejob.WriteCounts
	// Compared counts the records of a dry run, or those that were checked after a resume or a recovery.
	Compared writejob.DifferenceCounts
	// ConflictCount counts the records that ImportDefault left with the value of another client.
	ConflictCount int64
	// HoldCount counts the legal holds of the input that the cluster now enforces.
	HoldCount int64
	// Held is nil unless a hold has refused a key.
	Held      *writejob.HeldError
	IsResumed bool
	// HasRecordsElsewhere reports that another segment is known to have a selected record.
	HasRecordsElsewhere bool
	// Missing holds the selected intervals that AllowPartial left out.
	Missing []position.Interval
}

// IsEmpty reports whether the input had no selected record.
func (r ImportResult) IsEmpty() bool {
	return !r.HasRecordsElsewhere && r.Held == nil && r.Written+r.Deleted+r.Skipped+r.Compared.Created+r.Compared.Changed+r.Compared.Unchanged == 0
}

// importWriters holds the two ways in which an import stores records, which share one rate limit.
type importWriters struct {
	direct     *writejob.BatchWriter
	reconciler *writejob.Reconciler
	// hasRecordsElsewhere is set by a reader that leaves a selected record to another segment.
	hasRecordsElsewhere *atomic.Bool
	notices             io.Writer
}

// newImportWriters requires that options.record is identified.
func newImportWriters(cluster *kvclient.Client, options ImportOptions, isIfAbsent bool) importWriters {
	direct := writejob.NewBatchWriter(cluster, options.Limiter)
	direct.IsIfAbsent = isIfAbsent
	direct.Cluster.Grant = options.record.NewGrant()
	reconciler := &writejob.Reconciler{Writer: direct.Fork(), IsDryRun: options.DryRun}
	if options.DryRun {
		reconciler.Forecast = &writejob.HoldForecast{
			Cluster: cluster, Interval: options.getInterval(), DeletesExtraKeys: options.Mode == ImportDelete, Notices: options.Progress,
		}
	}
	return importWriters{direct: direct, hasRecordsElsewhere: new(atomic.Bool), reconciler: reconciler, notices: options.Progress}
}

// stopPredecessors must follow the takeover. Afterwards no write of an earlier process applies in interval, however late
// it arrives. Without a predecessor it sends nothing, so that a small import needs only the partitions that it writes to.
func (w importWriters) stopPredecessors(ctx context.Context, interval position.Interval, hasPredecessor bool) error {
	if !hasPredecessor {
		return nil
	}
	if err := w.direct.Cluster.Grant.Open(ctx, interval); err != nil {
		return fmt.Errorf("stop the earlier processes of the import: %w", err)
	}
	return nil
}

// stopOwnWrites must follow the last write of the process, even if ctx has ended. It returns failure once no write of the process can apply.
func (w importWriters) stopOwnWrites(ctx context.Context, failure error) error {
	if failure == nil {
		return nil
	}
	notice := time.AfterFunc(revocationNoticeDelay, func() {
		job.PrintNotice(w.notices, "waiting up to %v, until no request of this import can apply; a further signal ends the wait", pb.GrantLifetime)
	})
	defer notice.Stop()
	if err := w.direct.Cluster.Grant.RevokeUnknownWrites(context.WithoutCancel(ctx)); err != nil {
		return fmt.Errorf("%w\nA request of this import may still apply, so run it again before other clients write its keys: %s", failure, err.Error())
	}
	return failure
}

// getFirstWriter returns the writer for the records that no run has written yet.
func (w importWriters) getFirstWriter() writejob.RecordWriter {
	if w.reconciler.IsDryRun {
		return w.reconciler
	}
	return w.direct
}

func (w importWriters) getResult() ImportResult {
	result := ImportResult{WriteCounts: w.direct.GetCounts(), Compared: w.reconciler.GetCounts(), HasRecordsElsewhere: w.hasRecordsElsewhere.Load()}
	result.Deleted, result.Held = result.Deleted+w.reconciler.Writer.GetCounts().Deleted, w.direct.Held.Take()
	return result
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
