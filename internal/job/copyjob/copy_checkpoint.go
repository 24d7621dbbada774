package copyjob

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/writejob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// copyState is the part of a checkpoint that only a copy has.
type copyState struct {
	// IsFinished is set once every interval is copied, and the lock is released.
	IsFinished       bool           `json:"finished"`
	SourceWatermarks *watermark.Set `json:"source_watermarks"`
	// Lock is nil in a checkpoint of a release without locks.
	Lock      *lockState              `json:"lock,omitempty"`
	Deletions *writejob.DeletionState `json:"deletions,omitempty"`
	Follow    *followState            `json:"follow,omitempty"`
}

// followState is the part of a checkpoint that only `copy --follow` has.
type followState struct {
	// Since is what the destination has of the source, in the intervals that a pass has copied.
	Since watermark.Marks `json:"since"`
	// HasFinishedPass ends the limit on deletions.
	HasFinishedPass bool `json:"has_finished_pass,omitempty"`
}

// copyCheckpoint is the content of a copy's checkpoint file.
type copyCheckpoint struct {
	writejob.Checkpoint
	Copy *copyState `json:"copy,omitempty"`
	file writejob.CheckpointFile
}

func (c *copyCheckpoint) newFinishedError() error {
	return job.NewInputError("the copy of checkpoint %s has finished: name a new --checkpoint for another pass", c.file.Path)
}

func describeCopy(destinationID string, options CopyOptions) string {
	description := fmt.Sprintf("copy(to=%s, delete=%t)", destinationID, options.Delete)
	if options.Follow {
		description += " with --follow"
	}
	return description
}

// chooseIdentity returns the identity of a checkpoint that has none yet. Without --job-id, the processes that start with
// one checkpoint path on one host are one job. The checkpoint then carries the identity to any other path or host.
func chooseIdentity(checkpoint *copyCheckpoint, options CopyOptions) writejob.Identity {
	// Without the host or the absolute path, the identity is merely less specific: the lock still tells two copies apart.
	hostName, _ := os.Hostname()
	path, _ := filepath.Abs(options.CheckpointPath)
	return writejob.ChooseIdentity(options.JobID, fmt.Sprintf("%s from %s with %q on %q", checkpoint.Job, checkpoint.Scan.ClusterID, path, hostName))
}

func readCopyCheckpoint(scan kvclient.ParallelOptions, destinationID string, options CopyOptions) (*copyCheckpoint, error) {
	checkpoint := &copyCheckpoint{file: writejob.CheckpointFile{Path: options.CheckpointPath}}
	initial := writejob.Checkpoint{Job: describeCopy(destinationID, options), Scan: new(*scan.Checkpoint)}
	if err := checkpoint.file.Read(checkpoint, &initial, scan.ScanOptions, options.MaxCheckpointAge); err != nil {
		return nil, err
	}
	if !checkpoint.IsResumed {
		checkpoint.Checkpoint = initial
	}
	state := cmp.Or(checkpoint.Copy, &copyState{IsFinished: checkpoint.Scan.IsDone()})
	if state.IsFinished && options.Segment.IsWhole() { // The record decides about a segment, which may have to run again.
		return nil, checkpoint.newFinishedError()
	}
	if err := checkpoint.file.CheckIdentity(&checkpoint.Checkpoint, options.JobID); err != nil {
		return nil, err
	}
	checkpoint.Identity = cmp.Or(checkpoint.Identity, chooseIdentity(checkpoint, options))
	if options.Follow {
		state.Follow = cmp.Or(state.Follow, &followState{})
		state.Follow.HasFinishedPass = state.Follow.HasFinishedPass || checkpoint.Scan.IsDone()
	}
	state.Lock = cmp.Or(state.Lock, &lockState{PrecedesLocks: checkpoint.IsResumed})
	checkpoint.Copy = state
	return checkpoint, nil
}

// copyProgress is what the destination has acknowledged. It is safe for concurrent use.
type copyProgress struct {
	mutex sync.Mutex
	// remaining holds the intervals that need a pass.
	remaining *position.Set
	// since is what the destination has of the source elsewhere, except where passMarks is newer.
	since     watermark.Marks
	passMarks watermark.Collector
	// syncTime is the start of the first pass, or of the last whole round. Outside remaining, the destination
	// has every write that was acknowledged before it.
	syncTime        time.Time
	hasFinishedPass bool
}

func newCopyProgress(checkpoint *copyCheckpoint) *copyProgress {
	p := &copyProgress{remaining: position.NewSet(checkpoint.Scan.Unread...), syncTime: checkpoint.Scan.StartTime}
	if follow := checkpoint.Copy.Follow; follow != nil {
		// An earlier process may have applied changes after its last checkpoint.
		p.since, p.hasFinishedPass = follow.Since.ExtendHeads(), follow.HasFinishedPass
	}
	return p
}

// startPass returns the intervals of the next pass.
func (p *copyProgress) startPass() []position.Interval {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.since, p.passMarks = p.since.Replace(p.passMarks.ListMarks()), watermark.Collector{}
	return p.remaining.Intervals()
}

func (p *copyProgress) repeatIntervals(intervals []position.Interval) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, interval := range intervals {
		p.remaining.Add(interval)
	}
}

// selectFinished returns the parts of intervals within segment that need no pass.
func (p *copyProgress) selectFinished(intervals *position.Set, segment position.Interval) (finished []position.Interval) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, interval := range intervals.Intervals() {
		finished = append(finished, p.remaining.Complement(interval.Intersect(segment)).Intervals()...)
	}
	return finished
}

// finishPage records that the destination equals a page of the pass.
func (p *copyProgress) finishPage(interval position.Interval, w watermark.Watermark) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.remaining.Remove(interval)
	p.passMarks.Add(interval, w)
}

// startRound requires that no interval remains.
func (p *copyProgress) startRound() (since watermark.Marks, syncTime time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.since, p.passMarks, p.hasFinishedPass = p.since.Replace(p.passMarks.ListMarks()), watermark.Collector{}, true
	return p.since, p.syncTime
}

// finishRound takes a zero startTime for a round that has failed.
func (p *copyProgress) finishRound(since watermark.Marks, startTime time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.since, p.syncTime = since, cmp.Or(startTime, p.syncTime)
}

// updateCheckpoint also makes the checkpoint as young as the last round.
func (p *copyProgress) updateCheckpoint(checkpoint *copyCheckpoint) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	checkpoint.Scan.Unread, checkpoint.Scan.StartTime = p.remaining.Intervals(), p.syncTime.UTC()
	if checkpoint.Copy.Follow != nil {
		checkpoint.Copy.Follow = &followState{Since: p.since.Replace(p.passMarks.ListMarks()), HasFinishedPass: p.hasFinishedPass}
	}
}
