package writejob

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// maxFinishAttempts bounds the verifications that other segments outdate by finishing again.
	maxFinishAttempts = 10
	// maxConcurrentVerifications counts segments, each of which queries many partitions at once.
	maxConcurrentVerifications = 8
)

// LostSegmentsError reports other segments that must run again before this one can finish.
type LostSegmentsError struct {
	// Indexes is sorted.
	Indexes      []uint32
	SegmentCount int
	Cause        string
}

func (e *LostSegmentsError) Error() string {
	names := make([]string, len(e.Indexes))
	for i, index := range e.Indexes {
		names[i] = fmt.Sprintf("%d/%d", index, e.SegmentCount)
	}
	return fmt.Sprintf("the job is incomplete: %s.\nRun it with each of these values of --segment, even if that has succeeded before, "+
		"and then repeat this command: %s", e.Cause, strings.Join(names, " "))
}

// Finish records that the segment is complete. It returns ErrForgotten if the destination has lost the previous update.
//
// In a job with segments, the record keeps the heads of the partitions that destination has used. The segment that would
// complete the job first verifies the heads of all others, and then calls checkJob unless that is nil. If either fails, the segment
// stays unfinished, so the others can run again.
func (r *Record) Finish(ctx context.Context, destination *continuity.Monitor, checkJob func(context.Context) error) error {
	segmentCount := r.options.Segment.GetProcessCount()
	if segmentCount == 1 {
		return r.Update(ctx, func(state *pb.SegmentState) { state.IsFinished = true })
	}
	var verifiedGeneration uint64
	for range maxFinishAttempts {
		packedHeads, err := destination.FetchHeads(ctx)
		if err != nil {
			return err
		}
		status, err := r.update(ctx, func(update *pb.JobUpdate) {
			update.State.IsFinished, update.PackedHeads, update.VerifiedGeneration = true, packedHeads, verifiedGeneration
		})
		if err != nil {
			return err
		} else if status.Segment.State.IsFinished {
			if count := status.UnfinishedSegmentCount; count > 0 {
				job.PrintNotice(r.options.Notices, "%d of the job's %d segments have not finished yet", count, segmentCount)
			}
			return nil
		}
		if err := r.verifyOtherSegments(ctx, status); err != nil {
			return err
		}
		if checkJob != nil {
			if err := checkJob(ctx); err != nil {
				return err
			}
		}
		verifiedGeneration = status.LastGeneration
	}
	return fmt.Errorf("another segment finished again during each of %d verifications of the job", maxFinishAttempts)
}

// verifyOtherSegments takes the answer to a deferred finish.
func (r *Record) verifyOtherSegments(ctx context.Context, status *pb.JobStatus) error {
	lost := &LostSegmentsError{SegmentCount: r.options.Segment.GetProcessCount()}
	var mutex sync.Mutex
	err := job.ProcessConcurrently(ctx, maxConcurrentVerifications, slices.Sorted(maps.Keys(status.SegmentHeads)), func(ctx context.Context, index uint32) error {
		rollbacks, err := continuity.VerifyHeads(ctx, r.cluster, status.SegmentHeads[index])
		if err != nil {
			return fmt.Errorf("verify the finished segment %d/%d: %w", index, lost.SegmentCount, err)
		} else if len(rollbacks) > 0 {
			mutex.Lock()
			defer mutex.Unlock()
			lost.Indexes = append(lost.Indexes, index)
			lost.Cause = fmt.Sprintf("the destination may have lost writes of finished segments, as in the interval %s: %v",
				archive.FormatInterval(rollbacks[0].Interval), rollbacks[0].Cause)
		}
		return nil
	})
	switch {
	case err != nil:
		return err
	case len(lost.Indexes) > 0:
		_, err = r.update(ctx, func(update *pb.JobUpdate) {
			update.LostSegmentIndexes, update.VerifiedGeneration = lost.Indexes, status.LastGeneration
		})
	case len(status.UnverifiableSegmentIndexes) == 0:
		return nil
	default:
		lost.Cause = "the destination has lost writes, or was upgraded, during the job, and nothing shows that it has those of some other segments"
	}
	lost.Indexes = slices.Sorted(slices.Values(slices.Concat(lost.Indexes, status.UnverifiableSegmentIndexes)))
	return errors.Join(lost, err)
}
