package importjob

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"github.com/telwick/telwick/internal/base/chanlock"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/job/writejob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// storedCheckpoint is the content of an import's checkpoint file.
type storedCheckpoint struct {
	writejob.Checkpoint
	// RecordCount is the number of leading records of a text file that are imported.
	RecordCount int64        `json:"record_count,omitempty"`
	Import      *importState `json:"import,omitempty"`
	// HasSeenRestore tells the next process of a restore that Watermarks leaves out.
	HasSeenRestore bool `json:"has_seen_restore,omitempty"`
}

// importCheckpoint is the checkpoint of one input, one cluster and one selection.
type importCheckpoint struct {
	storedCheckpoint
	file   writejob.CheckpointFile
	record *writejob.Record
	// resumed is the content of the file if the run resumes it, or would unless it were a dry run. It is valid until the mode is prepared.
	resumed storedCheckpoint
	// formerRecord is nil unless release 0.4.0 gives the job another identity.
	formerRecord *writejob.Record
	// destination is set by run.
	destination *continuity.Monitor
	saveLock    chanlock.Lock
	// updateProgress brings storedCheckpoint up to date for a save.
	updateProgress func()
}

// inputIdentity tells the inputs of imports apart.
type inputIdentity struct {
	// id selects the default checkpoint. Checkpoints store it.
	id string
	// jobID selects the job without --job-id. It is equal for all states of a continuous backup, and for a chain and its merge.
	jobID string
	// isGrowing is set for the latest state of a continuous backup, in place of which a checkpoint selects its own.
	isGrowing bool
	// describeRecords determines the records that a process reads, which resumes state unless that is nil.
	// All processes of a named job must agree on it.
	describeRecords func(state *importState) string
}

func describeImport(inputID string, options ImportOptions) string {
	return fmt.Sprintf("import of %s, key=%q, prefix=%q", inputID, options.Key, options.Prefix)
}

// inspectJob selects and inspects the record of an import with the checkpoint stored. Without --job-id, the imports
// of one input and selection are one job, whatever their mode, host and checkpoint.
func inspectJob(ctx context.Context, input inputIdentity, stored storedCheckpoint, options ImportOptions) (writejob.Identity, error) {
	identity := writejob.ChooseIdentity(options.JobID, describeImport(input.jobID, options))
	parameters := fmt.Sprintf("%s, mode=%s", describeImport(input.describeRecords(stored.Import), options), options.Mode)
	options.record.Identify(identity, parameters, &pb.JobTakeover{CheckpointGeneration: stored.Generation})
	return identity, options.applyRefusal(options.record.Inspect(ctx))
}

// openImportCheckpoint starts or resumes the import of input, and inspects its record.
func openImportCheckpoint(ctx context.Context, cluster *kvclient.Client, input inputIdentity, options ImportOptions) (*importCheckpoint, error) {
	scan := kvclient.ScanOptions{Interval: new(options.getInterval())}
	start, err := cluster.NewCheckpoint(ctx, scan)
	if err != nil {
		return nil, err
	}
	c := &importCheckpoint{record: options.record, saveLock: chanlock.New()}
	c.Scan, c.Job = start, fmt.Sprintf("import(%s, key=%q, prefix=%q, if-absent=%t)", input.id, options.Key, options.Prefix, options.Mode == ImportIfAbsent)
	if !options.Segment.IsWhole() {
		c.Job += " in segment " + options.Segment.String()
	}
	if !options.DryRun || input.isGrowing {
		c.file = writejob.CheckpointFile{Path: chooseCheckpointPath(start.ClusterID+c.Job, options), Identities: options.Identities}
	}
	stored, err := readStoredCheckpoint(&c.file, &c.Checkpoint, scan, options)
	if err != nil {
		if err := options.applyRefusal(err); err != nil {
			return nil, err
		}
		stored = storedCheckpoint{}
	}
	if stored.HasSeenRestore {
		c.record.ReportRestore()
	}
	isObsolete, err := c.inspectFormerJob(ctx, cluster, input, stored, options)
	if err != nil {
		return nil, err
	}
	identity, err := inspectJob(ctx, input, stored, options)
	switch {
	case err != nil || !stored.IsResumed:
	case isObsolete || c.record.IsObsolete(stored.Generation):
		job.PrintNotice(options.Progress, "ignoring %s, since this import has finished or started again after it was saved", c.file.Path)
		identity, err = inspectJob(ctx, input, storedCheckpoint{}, options)
	case options.DryRun:
		c.resumed = stored
	default:
		job.PrintNotice(options.Progress, "resuming from %s", c.file.Path)
		c.storedCheckpoint, c.resumed = stored, stored
	}
	c.Identity = identity
	return c, err
}

// chooseCheckpointPath returns "" if the import has no checkpoint. description determines the default.
func chooseCheckpointPath(description string, options ImportOptions) string {
	if options.CheckpointPath != "" {
		return options.CheckpointPath
	}
	directory, err := job.PrepareCacheDirectory()
	if err != nil {
		job.PrintNotice(options.Progress, "import cannot be resumed unless --checkpoint is given: %v", err)
		return ""
	}
	digest := sha256.Sum256([]byte(description))
	return filepath.Join(directory, fmt.Sprintf("import-%x.json", digest[:16]))
}

// readStoredCheckpoint returns the zero value if file is absent, or is a default checkpoint that another job has left.
func readStoredCheckpoint(file *writejob.CheckpointFile, expected *writejob.Checkpoint, scan kvclient.ScanOptions,
	options ImportOptions) (stored storedCheckpoint, err error) {
	err = file.Read(&stored, expected, scan, options.MaxCheckpointAge)
	switch {
	case options.CheckpointPath == "" && !stored.BelongsTo(options.JobID):
		return storedCheckpoint{}, nil
	case err != nil:
		return stored, err
	case stored.RecordCount < 0:
		return stored, file.NewRefusal(errors.New("its record count is negative"))
	}
	return stored, file.CheckIdentity(&stored.Checkpoint, options.JobID)
}

// getCompleted returns the positions that the checkpoint lets a run skip.
func (c *storedCheckpoint) getCompleted() *position.Set {
	return position.NewSet(c.Scan.Unread...).Complement(c.Scan.Interval)
}

// run takes the job over with budget, which may be nil, and runs work with periodic saves. If work succeeds,
// it finishes the job and removes the checkpoint, so that the same command is then a new import.
func (c *importCheckpoint) run(ctx context.Context, writers importWriters, budget *writejob.DeletionBudget, work func(context.Context) error) (err error) {
	options := continuity.Options{Interval: c.Scan.Interval, CanRedo: true, Advice: writejob.DestinationRollbackAdvice}
	if c.IsResumed {
		options.Saved = continuity.GetSavedWatermarks(c.Watermarks)
	}
	c.destination = continuity.Start(ctx, writers.direct.Cluster.Client, options)
	defer c.destination.Stop()
	if writers.reconciler.IsDryRun {
		defer writers.reconciler.Forecast.Report()
		return work(ctx)
	}
	if err := c.file.CheckWritable(); err != nil {
		return err
	}
	hasPredecessor := c.IsResumed || c.record.GetUnfinishedState() != nil
	save := func() error { return c.save(ctx) }
	if budget != nil {
		budget.SaveCheckpoint = save
	}
	defer func() { err = writers.stopOwnWrites(ctx, err) }()
	if c.Generation, err = c.record.TakeOver(ctx, &pb.SegmentState{}, budget); err != nil {
		return err
	}
	if err := c.file.Prepare(); err != nil {
		return err
	}
	if err := save(); err != nil {
		return err
	}
	if err := writers.stopPredecessors(ctx, c.Scan.Interval, hasPredecessor); err != nil {
		return err
	}
	if err := c.stopFormerJob(ctx); err != nil {
		return err
	}
	workErr, saveErr := job.RunWithCheckpoints(ctx, work, save)
	if workErr == nil && saveErr == nil {
		workErr = c.record.Finish(ctx, c.destination, nil)
	}
	if errors.Is(workErr, writejob.ErrForgotten) { // Only a save that knows of a restore lets the next run repair it.
		workErr = cmp.Or(c.destination.Check(ctx), workErr)
	}
	switch {
	case saveErr != nil:
		return saveErr
	case errors.Is(workErr, job.ErrSuperseded):
		return workErr
	case workErr != nil:
		return errors.Join(workErr, save())
	}
	return c.file.Remove()
}

// save is safe for concurrent use. It reads the progress first, so that the saved heads of the destination follow every write that it covers.
func (c *importCheckpoint) save(ctx context.Context) error {
	c.saveLock.Lock()
	defer c.saveLock.Unlock()
	c.updateProgress()
	c.Watermarks = c.destination.Summarize()
	c.HasSeenRestore = c.destination.HasSeenRestore()
	return c.file.Save(ctx, &c.storedCheckpoint, c.record)
}

// remainingSet tracks the intervals whose writes are not yet acknowledged. It is safe for
// concurrent use.
type remainingSet struct {
	mutex     sync.Mutex
	intervals position.Set
}

func (s *remainingSet) add(intervals []position.Interval) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, interval := range intervals {
		s.intervals.Add(interval)
	}
}

func (s *remainingSet) remove(interval position.Interval) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.intervals.Remove(interval)
}

func (s *remainingSet) listIntervals() []position.Interval {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.intervals.Intervals()
}
