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
	// maxJobPassCount bounds the stored passes. A further one evicts the least recently updated.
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
// a reservation with which the segments together could exceed their deletion limit.
func (c *Controller) UpdateJobPass(ctx context.Context, update *pb.JobPassUpdate) (pass *pb.JobPass, err error) {
	if update.SegmentIndex >= update.SegmentCount || update.SegmentCount > limits.MaxSegmentCount ||
		update.SentDeletionCount < 0 || update.DeletionCount < update.SentDeletionCount || update.DeletionCount > maxDeletionCount {
		return nil, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "the segment %d/%d, its deletion count %d or its sent count %d is out of range",
			update.SegmentIndex, update.SegmentCount, update.DeletionCount, update.SentDeletionCount)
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
			finishRun(pass, update, nowMs)
		} else if refusal = checkCountIsKnown(pass, update, c.jobPassLossTimeMs, nowMs); refusal == nil {
			refusal = reserveDeletions(pass, update, nowMs)
		}
		if !update.IsDryRun {
			c.setJobPassLocked(key, pass)
		}
		return nil
	})
	return pass, cmp.Or(err, refusal)
}

// PreviewJobPass returns what UpdateJobPass would, and never stores update.
func (c *Controller) PreviewJobPass(ctx context.Context, update *pb.JobPassUpdate) (*pb.JobPass, error) {
	update.IsDryRun = true
	return c.UpdateJobPass(ctx, update)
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
			return cmp.Compare(c.jobPasses[a].UpdateTimeMs, c.jobPasses[b].UpdateTimeMs)
		}), nil)
	}
	c.jobPasses[key], c.uncommitted.jobPasses[key] = pass, pass
}
