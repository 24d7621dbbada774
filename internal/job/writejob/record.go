// Package writejob holds what the jobs that write, import and copy, have in common: their record in
// the destination, their checkpoint file, their limit on deletions, and their writers.
package writejob

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/chanlock"
	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// ErrForgotten reports that the record may lack a takeover, so that the process must take its segment over again.
var ErrForgotten = errors.New("the destination no longer knows this process of the job, as after a recovery or a restore")

// maxCheckCount bounds the repetitions of a check that other processes of the job keep outdating.
const maxCheckCount = 3

// Identity names a job.
type Identity struct {
	// ID is from --job-id if IsNamed is true, and otherwise a digest.
	ID      string `json:"id"`
	IsNamed bool   `json:"named,omitempty"`
}

// ChooseIdentity returns the identity of jobID. If that is empty, processes with an equal description take over from each other.
func ChooseIdentity(jobID, description string) Identity {
	if jobID != "" {
		return Identity{ID: jobID, IsNamed: true}
	}
	digest := sha256.Sum256([]byte(description))
	return Identity{ID: fmt.Sprintf("%x", digest[:16])}
}

// RecordOptions configures NewRecord.
type RecordOptions struct {
	// JobID is empty unless the user has chosen it.
	JobID            string
	Segment          segment.Segment
	MaxCheckpointAge time.Duration
	IsDryRun         bool
	// Notices may be nil.
	Notices io.Writer
}

// Record is one process's access to the record of its job. The order of its calls is Identify, Inspect,
// TakeOver and Finish. Between the last two, it is safe for concurrent use.
type Record struct {
	cluster *kvclient.Client
	options RecordOptions
	// levelErr and hasRefused are set only in a dry run, which goes on without the record after its refusal.
	levelErr   error
	hasRefused bool
	// status is that of the last Inspect, and nil in a dry run that needs no record.
	status *pb.JobStatus

	// updateLock orders the updates, and guards the rest.
	updateLock chanlock.Lock
	// last is the last update that was sent, with the last state that was accepted.
	last     *pb.JobUpdate
	takeover *pb.JobTakeover
	// hasSeenLoss is true from a sign that the record may have lost updates until a takeover has reported it.
	hasSeenLoss atomic.Bool
}

// NewRecord must precede the long checks of a process. If another one takes the job over or finishes it meanwhile, this one is superseded.
func NewRecord(ctx context.Context, cluster *kvclient.Client, options RecordOptions) (*Record, error) {
	if options.JobID == "" && options.Segment.GetProcessCount() > 1 {
		return nil, job.NewInputError("--segment requires --job-id")
	}
	if _, err := cluster.GetClusterID(ctx); err != nil {
		return nil, err
	}
	r := &Record{cluster: cluster, options: options, updateLock: chanlock.New(), last: &pb.JobUpdate{
		SegmentIndex: uint32(options.Segment.Index), ProcessId: rand.Uint64(), MaxCheckpointAgeMs: options.MaxCheckpointAge.Milliseconds(),
	}}
	r.levelErr = cluster.GetFeatureLevel().Require(feature.Level2, "an import or a copy of this release")
	if options.Segment.GetProcessCount() > 1 {
		r.last.VerifiesSegments = true
		r.levelErr = cluster.GetFeatureLevel().Require(feature.Level3, "an import or a copy with --segment")
	}
	if options.IsDryRun {
		r.last.KnownGeneration = math.MaxUint64
		return r, nil
	} else if r.levelErr != nil {
		return nil, r.levelErr
	}
	status, err := cluster.PreviewJob(ctx, &pb.JobUpdate{})
	r.last.KnownGeneration = status.GetLastGeneration()
	return r, describeRecordError(err)
}

func describeRecordError(err error) error {
	if err == nil || IsRefusal(err) || pb.HasCode(err, pb.Code_CODE_PERMISSION_DENIED) {
		return err
	}
	return fmt.Errorf("reach the job's record in the system partition of the destination: %w", err)
}

// IsRefusal reports whether err refuses the command, as opposed to interrupting it.
func IsRefusal(err error) bool { return pb.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT) }

// Identify selects the record. parameters must be equal for all processes of a named job. takeover describes the checkpoint.
func (r *Record) Identify(identity Identity, parameters string, takeover *pb.JobTakeover) {
	digest := sha256.Sum256([]byte(parameters))
	r.takeover, r.last.Identity = takeover, &pb.JobIdentity{
		Id: identity.ID, IsNamed: identity.IsNamed, ParameterDigest: digest[:], SegmentCount: uint32(r.options.Segment.GetProcessCount()),
	}
}

// Inspect reads the record, and returns the error that a takeover would get.
func (r *Record) Inspect(ctx context.Context) (err error) {
	r.status, err = r.preview(ctx, &pb.JobUpdate{Takeover: r.takeover})
	if generation := r.takeover.GetCheckpointGeneration(); r.status != nil && generation != 0 &&
		(r.status.Segment.GetGeneration() < generation || r.status.FirstGeneration > generation) {
		r.ReportRestore()
	}
	r.hasRefused = r.hasRefused || (r.options.IsDryRun && IsRefusal(err))
	return err
}

// ReportRestore must precede the takeover of a process that knows of a restore of the destination since an earlier takeover of
// its segment. That restore may have erased the finish of another segment, so Finish then requires that each has run since.
func (r *Record) ReportRestore() { r.hasSeenLoss.Store(true) }

// preview sends the state, the takeover and the limit of change. A dry run without an ID or a checkpoint needs no system partition.
func (r *Record) preview(ctx context.Context, change *pb.JobUpdate) (*pb.JobStatus, error) {
	if r.levelErr != nil && !r.hasRefused {
		return nil, job.NewInputError("%v", r.levelErr)
	} else if r.hasRefused || (r.options.IsDryRun && r.options.JobID == "" && r.takeover.GetCheckpointGeneration() == 0) {
		return nil, nil
	}
	if err := r.updateLock.LockContext(ctx); err != nil {
		return nil, err
	}
	update := proto.CloneOf(r.last)
	r.updateLock.Unlock()
	update.State, update.Takeover, update.DeletionLimit = change.State, change.Takeover, change.DeletionLimit
	return checkVerdict(r.cluster.PreviewJob(ctx, update))
}

func checkVerdict(status *pb.JobStatus, err error) (*pb.JobStatus, error) {
	switch {
	case err != nil:
		return nil, describeRecordError(err)
	case status.Verdict == pb.JobVerdict_JOB_VERDICT_SUPERSEDED:
		return nil, fmt.Errorf("%w: another process has taken it over", job.ErrSuperseded)
	case status.Verdict != pb.JobVerdict_JOB_VERDICT_ACCEPTED:
		return nil, ErrForgotten
	}
	return status, nil
}

// IsAdmitted reports whether an earlier process of the named job has passed the checks of the whole destination.
func (r *Record) IsAdmitted() bool {
	return r.options.JobID != "" && r.status.GetFirstGeneration() != 0
}

// HasCountedAllSegments reports whether an earlier process of the named job has derived the default limit on deletions.
func (r *Record) HasCountedAllSegments() bool {
	return r.IsAdmitted() && r.status.HasDefaultDeletionLimit
}

// GetUnfinishedState returns the state that an earlier process has left the segment in, or nil if it has not started or has finished.
func (r *Record) GetUnfinishedState() *pb.SegmentState {
	if state := r.status.GetSegment().GetState(); !state.GetIsFinished() {
		return state
	}
	return nil
}

// IsObsolete reports whether the segment has finished, or the job has started again, since the process of generation saved its checkpoint.
func (r *Record) IsObsolete(generation uint64) bool {
	return r.status.GetSegment().GetFinishGeneration() > generation || (generation != 0 && r.status.GetFirstGeneration() > generation)
}

// isContinued reports whether a takeover keeps the record. A job with a derived ID starts again unless a checkpoint resumes it.
func (r *Record) isContinued() bool {
	return r.options.JobID != "" || (r.GetUnfinishedState() != nil && r.takeover.CheckpointGeneration >= r.status.FirstGeneration)
}

// HasReservation reports whether a takeover inherits the deletions that an earlier process has counted and reserved, and their default limit.
func (r *Record) HasReservation() bool {
	return r.isContinued() && r.GetUnfinishedState() != nil && r.status.HasDefaultDeletionLimit
}

// getInheritedState returns the state with the deletions of earlier processes that a takeover inherits, or nil.
func (r *Record) getInheritedState() *pb.SegmentState {
	if !r.isContinued() {
		return nil
	}
	return r.status.GetSegment().GetState()
}

// getMaxUnacknowledgedCount returns how many key hashes the record has room for in this segment.
func (r *Record) getMaxUnacknowledgedCount() int {
	return limits.MaxUnacknowledgedDeletionCount / r.options.Segment.GetProcessCount()
}

// RunCheck returns the result of check, which decides from the last Inspect. A refusal holds only if the record
// is unchanged afterwards: otherwise check may have seen the writes of a process that was admitted meanwhile.
func (r *Record) RunCheck(ctx context.Context, check func() error) error {
	for checkCount := 1; ; checkCount++ {
		previous := r.status
		refusal := check()
		if !IsRefusal(refusal) || checkCount == maxCheckCount {
			return refusal
		}
		if err := r.Inspect(ctx); err != nil {
			return err
		}
		if previous.GetFirstGeneration() == r.status.GetFirstGeneration() && proto.Equal(previous.GetSegment(), r.status.GetSegment()) {
			return refusal
		}
	}
}

// TakeOver makes this process the holder of its segment, with state and the reservation of budget, which may be nil. It admits
// a job that has no record. A refusal leaves the present holder alone. It returns the generation of the process.
func (r *Record) TakeOver(ctx context.Context, state *pb.SegmentState, budget *DeletionBudget) (generation uint64, err error) {
	status, err := r.update(ctx, func(update *pb.JobUpdate) {
		update.State, update.Takeover = state, proto.CloneOf(r.takeover)
		update.Takeover.FollowsLoss = r.hasSeenLoss.Load()
		budget.fillTakeover(update)
	})
	if err != nil {
		return 0, err
	}
	r.hasSeenLoss.Store(false)
	return status.Segment.Generation, budget.adoptTakeover(ctx, status.Segment.State)
}

// Update changes the state of the segment, if this process still holds it.
func (r *Record) Update(ctx context.Context, change func(*pb.SegmentState)) error {
	_, err := r.update(ctx, func(update *pb.JobUpdate) { change(update.State) })
	return err
}

func (r *Record) update(ctx context.Context, change func(*pb.JobUpdate)) (*pb.JobStatus, error) {
	if err := r.updateLock.LockContext(ctx); err != nil {
		return nil, err
	}
	defer r.updateLock.Unlock()
	r.last.Sequence++
	update := proto.CloneOf(r.last)
	change(update)
	status, err := checkVerdict(r.cluster.UpdateJob(ctx, update))
	if err == nil {
		r.last.State, r.last.DeletionLimit, r.last.KnownGeneration = status.Segment.State, update.DeletionLimit, status.Segment.Generation
		r.takeover.CheckpointGeneration = status.Segment.Generation
	}
	return status, err
}

// Confirm returns job.ErrSuperseded or ErrForgotten unless this process holds its segment.
func (r *Record) Confirm(ctx context.Context) error {
	_, err := r.preview(ctx, &pb.JobUpdate{})
	return err
}

// NewGrant returns the grant under which only the holder of the segment writes.
func (r *Record) NewGrant() *kvclient.Grant {
	scope := xxh3.HashString(fmt.Sprint(r.last.Identity.IsNamed, r.last.SegmentIndex, "/", r.last.Identity.Id))
	return r.cluster.NewGrant(scope, r.last.ProcessId, r.Confirm)
}

// WaitForRelease returns once the controller has released the lock of the finished segment.
func (r *Record) WaitForRelease(ctx context.Context) error {
	status, err := checkVerdict(r.cluster.WaitForJob(ctx, proto.CloneOf(r.last), func(status *pb.JobStatus) error {
		if segment := status.Segment; segment.GetProcessId() == r.last.ProcessId && segment.GetState().GetIsFinished() && !segment.IsLockReleased {
			return errors.New("the copy is complete, but the controller has not yet unlocked every partition")
		}
		return nil
	}))
	if err == nil && !status.Segment.IsLockReleased {
		return ErrForgotten
	}
	return err
}
