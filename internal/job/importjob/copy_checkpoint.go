package importjob

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/job"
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
	Lock      *lockState     `json:"lock,omitempty"`
	Deletions *deletionState `json:"deletions,omitempty"`
	Follow    *followState   `json:"follow,omitempty"`
}

// followState is the part of a checkpoint that only `copy --follow` has.
type followState struct {
	// Since is what the destination has of the source, in the intervals that a pass has copied.
	Since watermark.Marks `json:"since"`
	// HasFinishedPass ends the limit on deletions.
	HasFinishedPass bool `json:"has_finished_pass,omitempty"`
}

// claimCopyCheckpoint takes the checkpoint over from any other process. The caller must release the claim.
func claimCopyCheckpoint(scan kvclient.ParallelOptions, destinationID string, options CopyOptions) (*checkpointFile, error) {
	// A process that is refused must leave the running one alone.
	claimed, err := readCopyCheckpoint(scan, destinationID, options)
	if err != nil {
		return nil, err
	}
	if err := claimed.claim(); err != nil {
		claimed.releaseClaim()
		return nil, job.NewInputError("cannot write the checkpoint %s: %v", options.CheckpointPath, err)
	}
	checkpoint, err := readCopyCheckpoint(scan, destinationID, options)
	if err != nil {
		claimed.releaseClaim()
		return nil, err
	}
	checkpoint.stagingDirectory = claimed.stagingDirectory
	return checkpoint, nil
}

func readCopyCheckpoint(scan kvclient.ParallelOptions, destinationID string, options CopyOptions) (*checkpointFile, error) {
	checkpoint := &checkpointFile{Scan: new(*scan.Checkpoint), path: options.CheckpointPath}
	checkpoint.Job = fmt.Sprintf("copy(to=%s, delete=%t)", destinationID, options.Delete)
	if options.Follow {
		checkpoint.Job += " with --follow"
	}
	if err := checkpoint.resume(scan.ScanOptions, options.MaxCheckpointAge); err != nil {
		return nil, err
	}
	state := cmp.Or(checkpoint.Copy, &copyState{IsFinished: checkpoint.Scan.IsDone()})
	if state.IsFinished {
		return nil, job.NewInputError("the copy of checkpoint %s has finished: name a new --checkpoint for another pass", options.CheckpointPath)
	}
	if options.Follow {
		state.Follow = cmp.Or(state.Follow, &followState{})
		state.Follow.HasFinishedPass = state.Follow.HasFinishedPass || checkpoint.Scan.IsDone()
	}
	state.Lock = cmp.Or(state.Lock, &lockState{PrecedesLocks: checkpoint.isResumed})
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

func newCopyProgress(checkpoint *checkpointFile) *copyProgress {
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
func (p *copyProgress) updateCheckpoint(checkpoint *checkpointFile) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	checkpoint.Scan.Unread, checkpoint.Scan.StartTime = p.remaining.Intervals(), p.syncTime.UTC()
	if checkpoint.Copy.Follow != nil {
		checkpoint.Copy.Follow = &followState{Since: p.since.Replace(p.passMarks.ListMarks()), HasFinishedPass: p.hasFinishedPass}
	}
}
