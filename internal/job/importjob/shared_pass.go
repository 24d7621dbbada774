package importjob

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// sharedPass is one segment's access to the pb.JobPass of its job. It is nil for a job without segments,
// and its methods then do nothing. It is safe for concurrent use.
type sharedPass struct {
	destination *kvclient.Client
	jobID       uint64
	lifetime    time.Duration
	process     job.Process
	noticeOnce  sync.Once
}

// newSharedPass takes a description that is equal for all segments of the job.
func newSharedPass(destination *kvclient.Client, description string, lifetime time.Duration, process job.Process) *sharedPass {
	if process.Segment.GetProcessCount() == 1 {
		return nil
	}
	return &sharedPass{destination: destination, jobID: xxh3.HashStringSeed(description, uint64(process.Segment.Count)), lifetime: lifetime, process: process}
}

// sendUpdate completes update. It returns kvclient.ErrNoJobPasses if the destination cannot store the pass.
func (p *sharedPass) sendUpdate(ctx context.Context, update *pb.JobPassUpdate) (*pb.JobPass, error) {
	if p == nil {
		return nil, nil
	}
	update.JobId, update.LifetimeMs = p.jobID, p.lifetime.Milliseconds()
	update.SegmentIndex, update.SegmentCount = uint32(p.process.Segment.Index), uint32(p.process.Segment.Count)
	pass, err := p.destination.UpdateJobPass(ctx, update)
	if err != nil && !errors.Is(err, kvclient.ErrNoJobPasses) && !pb.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT) {
		return nil, fmt.Errorf("reach the system partition of the destination, which --segment needs: %w", err)
	}
	return pass, err
}

// sendOptionalUpdate is sendUpdate for a job that deletes nothing. It returns a nil pass if the segments share no state.
func (p *sharedPass) sendOptionalUpdate(ctx context.Context, update *pb.JobPassUpdate) (*pb.JobPass, error) {
	pass, err := p.sendUpdate(ctx, update)
	if errors.Is(err, kvclient.ErrNoJobPasses) {
		p.noticeOnce.Do(func() {
			job.PrintNotice(p.process.Progress, "this segment cannot see what the others have written: %v", err)
		})
		return nil, nil
	}
	return pass, err
}

// recordStart must precede the first write of a segment that deletes nothing. Such a segment
// records no finish, so it counts as started until the pass expires.
func (p *sharedPass) recordStart(ctx context.Context) error {
	_, err := p.sendOptionalUpdate(ctx, &pb.JobPassUpdate{})
	return err
}

// fetchUnstarted returns the positions to which no other segment of the pass had written when the call began.
func (p *sharedPass) fetchUnstarted(ctx context.Context) (*position.Set, error) {
	pass, err := p.sendOptionalUpdate(ctx, &pb.JobPassUpdate{IsDryRun: true})
	if pass == nil || err != nil {
		return &position.Set{}, err
	}
	unstarted := position.NewSet(position.All())
	for index := range pass.Segments {
		unstarted.Remove(position.Segment(uint64(index), uint64(p.process.Segment.Count)))
	}
	return unstarted, nil
}
