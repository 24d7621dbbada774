package controller

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// jobPassPrefix starts the key of each pb.JobPass. The directory does not include them.
	jobPassPrefix = "job-pass/"
	// maxJobPassCount bounds the unfinished passes. A further one evicts the pass that expires first.
	maxJobPassCount = 256
	// maxDeletionCount keeps the sum over all segments from overflowing.
	maxDeletionCount = math.MaxInt64 / (4 * limits.MaxSegmentCount)
)

// jobPasses holds immutable passes by their keys in the system partition. In a changeSet, nil deletes one.
type jobPasses map[string]*pb.JobPass

func decodeJobPasses(records []page.Record) (jobPasses, error) {
	passes := jobPasses{}
	for _, record := range records {
		if key := string(record.Key); strings.HasPrefix(key, jobPassPrefix) {
			passes[key] = &pb.JobPass{}
			if err := proto.Unmarshal(record.Value, passes[key]); err != nil {
				return nil, fmt.Errorf("system record %q: %w", key, err)
			}
		}
	}
	return passes, nil
}

func writeJobPasses(ctx context.Context, config Config, changes jobPasses) error {
	var mutations []*pb.Mutation
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		mutation := &pb.Mutation{Key: []byte(key), Delete: changes[key] == nil}
		if !mutation.Delete {
			mutation.Value = pb.Marshal(changes[key])
		}
		mutations = append(mutations, mutation)
	}
	return writeMutations(ctx, config, mutations)
}

// UpdateJobPass returns the pass of a segmented job once update is durable. It refuses, with INVALID_ARGUMENT,
// a reservation with which the segments together would exceed their deletion limit.
func (c *Controller) UpdateJobPass(ctx context.Context, update *pb.JobPassUpdate) (pass *pb.JobPass, err error) {
	if update.SegmentIndex >= update.SegmentCount || update.SegmentCount > limits.MaxSegmentCount || update.DeletionCount < 0 || update.DeletionCount > maxDeletionCount {
		return nil, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "the segment %d/%d or its deletion count %d is out of range",
			update.SegmentIndex, update.SegmentCount, update.DeletionCount)
	}
	var refusal error
	// A refusal commits too, so that a deposed controller gives none.
	err = c.commit(ctx, func() error {
		key, nowMs := fmt.Sprint(jobPassPrefix, update.JobId), time.Now().UnixMilli()
		for key, pass := range c.jobPasses {
			if pass.ExpiryTimeMs <= nowMs {
				c.setJobPassLocked(key, nil)
			}
		}
		pass = &pb.JobPass{ExpiryTimeMs: nowMs + update.LifetimeMs, Segments: map[uint32]*pb.JobPassSegment{}}
		proto.Merge(pass, c.jobPasses[key])
		if update.IsFinished {
			finishSegment(pass, update, nowMs)
		} else {
			refusal = reserveDeletions(pass, update)
		}
		if refusal == nil && !update.IsDryRun {
			c.setJobPassLocked(key, pass)
		}
		return nil
	})
	return pass, cmp.Or(err, refusal)
}

// setJobPassLocked deletes a pass that is nil or has no segment.
func (c *Controller) setJobPassLocked(key string, pass *pb.JobPass) {
	delete(c.jobPasses, key)
	if len(pass.GetSegments()) == 0 {
		c.uncommitted.jobPasses[key] = nil
		return
	}
	if len(c.jobPasses) >= maxJobPassCount {
		c.setJobPassLocked(slices.MinFunc(slices.Collect(maps.Keys(c.jobPasses)), func(a, b string) int {
			return cmp.Compare(c.jobPasses[a].ExpiryTimeMs, c.jobPasses[b].ExpiryTimeMs)
		}), nil)
	}
	c.jobPasses[key], c.uncommitted.jobPasses[key] = pass, pass
}

func reserveDeletions(pass *pb.JobPass, update *pb.JobPassUpdate) error {
	limit := update.DeletionLimit
	if update.IsDefaultLimit { // A later segment derives its limit from a destination that the earlier ones have changed.
		limit = cmp.Or(pass.DefaultDeletionLimit, limit)
		pass.DefaultDeletionLimit = limit
	}
	own := cmp.Or(pass.Segments[update.SegmentIndex], &pb.JobPassSegment{})
	otherCount := -own.ReservedDeletionCount
	for _, state := range pass.Segments {
		otherCount += state.ReservedDeletionCount + state.FinishedDeletionCount
	}
	if otherCount+update.DeletionCount > limit {
		return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "the pass would exceed its limit of %d deletions: this segment needs %d, and other segments "+
			"or earlier runs have used or reserved %d. Check the source, or allow it with a higher --max-deletes", limit, update.DeletionCount, otherCount)
	}
	own.IsRunning, own.ReservedDeletionCount = true, max(own.ReservedDeletionCount, update.DeletionCount)
	pass.Segments[update.SegmentIndex] = own
	return nil
}

// finishSegment ends the pass if every segment has finished. Those that are running again then start the next one.
func finishSegment(pass *pb.JobPass, update *pb.JobPassUpdate, nowMs int64) {
	own := pass.Segments[update.SegmentIndex]
	if !own.GetIsRunning() {
		return
	}
	pass.Segments[update.SegmentIndex] = &pb.JobPassSegment{
		HasFinished: true, FinishedDeletionCount: min(own.FinishedDeletionCount+update.DeletionCount, maxDeletionCount),
	}
	for index := range update.SegmentCount {
		if !pass.Segments[index].GetHasFinished() {
			return
		}
	}
	pass.ExpiryTimeMs, pass.DefaultDeletionLimit = nowMs+update.LifetimeMs, 0
	for index, state := range pass.Segments {
		state.HasFinished, state.FinishedDeletionCount = false, 0
		if !state.IsRunning {
			delete(pass.Segments, index)
		}
	}
}
