package consistency

import (
	"context"
	"math/bits"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	pollInterval          = 5 * time.Second
	requestedCheckTimeout = 10 * time.Minute
	// The first retry of a check waits for this fraction of the interval, and each further one twice as long as the last.
	retryDelayDivisor = 256
	// phaseMultiplier is 2^64 divided by the golden ratio, which spreads consecutive partition IDs evenly.
	phaseMultiplier = 0x9E3779B97F4A7C15
)

// CheckedPartition is a partition that the node leads, or of which it has an unconfirmed copy.
type CheckedPartition struct {
	ID    uint64
	IsLed bool
	// CheckTime is when the voters were last known to be equal, or zero if that is unknown.
	CheckTime        time.Time
	HasLaggingMember bool
	// IsInDoubt is true if a check has failed since CheckTime, or the node's replica is an unconfirmed copy.
	IsInDoubt bool
}

// computePeriodStart returns the start of the partition's period that contains t. Periods last for interval,
// and their phase depends only on partitionID, so neither a restart nor a new leader postpones a check.
func computePeriodStart(partitionID uint64, t time.Time, interval time.Duration) time.Time {
	phase, _ := bits.Mul64(partitionID*phaseMultiplier, uint64(interval))
	return t.Add(-time.Duration(phase)).Truncate(interval).Add(time.Duration(phase))
}

// checkSchedule is what a node remembers of one partition's background checks.
type checkSchedule struct {
	CheckedPartition
	// listTime is when the partition was first listed. It replaces a stored CheckTime of zero.
	listTime time.Time
	// attemptTime is the start of the last check, and retryDelay is 0 if that found all voters equal.
	attemptTime time.Time
	retryDelay  time.Duration
}

func (s *checkSchedule) isSamePeriod(a, b time.Time, interval time.Duration) bool {
	return computePeriodStart(s.ID, a, interval).Equal(computePeriodStart(s.ID, b, interval))
}

// isDue reports whether the partition is in doubt or the current period lacks a successful check, and another attempt can succeed.
func (s *checkSchedule) isDue(now time.Time, interval time.Duration) bool {
	checkTime := s.CheckTime
	if checkTime.IsZero() {
		checkTime = s.listTime
	}
	if !s.IsInDoubt && s.isSamePeriod(checkTime, now, interval) {
		return false
	}
	if s.IsInDoubt && s.retryDelay == 0 {
		return now.Sub(s.attemptTime) >= pollInterval
	}
	isRetryDue := s.retryDelay > 0 && now.Sub(s.attemptTime) >= s.retryDelay && !s.HasLaggingMember
	return isRetryDue || !s.isSamePeriod(s.attemptTime, now, interval)
}

func (s *checkSchedule) recordAttempt(startTime time.Time, interval time.Duration, hasSucceeded bool) {
	if hasSucceeded || !s.isSamePeriod(s.attemptTime, startTime, interval) {
		s.retryDelay = 0
	}
	if !hasSucceeded {
		s.retryDelay = max(2*s.retryDelay, interval/retryDelayDivisor)
	}
	s.attemptTime = startTime
}

// RunBackgroundChecks checks each partition that this node leads once in each of its periods, and each one in doubt, one at
// a time and the oldest first. It also has the leader check each partition whose ID arrives on requests. It returns when ctx ends.
func (c *Checker) RunBackgroundChecks(ctx context.Context, requests <-chan uint64) {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	schedules := map[uint64]*checkSchedule{}
	for {
		select {
		case <-ctx.Done():
			return
		case partitionID := <-requests:
			c.requestCheck(ctx, partitionID)
			continue
		case <-ticker.C:
		}
		partitions, previous := c.Replicas.ListCheckedPartitions(), schedules
		slices.SortStableFunc(partitions, func(a, b CheckedPartition) int { return a.CheckTime.Compare(b.CheckTime) })
		schedules = make(map[uint64]*checkSchedule, len(partitions))
		for _, partition := range partitions {
			schedule := previous[partition.ID]
			if schedule == nil {
				schedule = &checkSchedule{listTime: time.Now()}
			}
			schedule.CheckedPartition, schedules[partition.ID] = partition, schedule
			c.checkIfDue(ctx, schedule)
		}
	}
}

func (c *Checker) requestCheck(ctx context.Context, partitionID uint64) {
	c.Logger.Error("a committed log entry differs from the leader's; comparing the replicas", "partition", partitionID)
	if _, err := c.callLeader(ctx, &pb.PartitionRequest{PartitionId: partitionID}); err != nil {
		c.Logger.Error("the comparison failed; run `telwick cluster check`", "partition", partitionID, "error", err)
	}
}

func (c *Checker) callLeader(ctx context.Context, request *pb.PartitionRequest) (*pb.CheckResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, requestedCheckTimeout)
	defer cancel()
	return rpc.CallLeader(ctx, c.Router, request.PartitionId, wire.MethodCheck, request)
}

func (c *Checker) checkIfDue(ctx context.Context, schedule *checkSchedule) {
	startTime, interval := time.Now(), c.GetInterval()
	if ctx.Err() != nil || interval <= 0 || !schedule.isDue(startTime, interval) {
		return
	}
	var response *pb.CheckResponse
	var err error
	if request := (&pb.PartitionRequest{PartitionId: schedule.ID}); schedule.IsLed {
		response, err = c.checkPartition(ctx, request)
	} else {
		response, err = c.callLeader(ctx, request)
	}
	if err != nil {
		c.Logger.Debug("background check failed", "partition", schedule.ID, "error", err)
	}
	schedule.recordAttempt(startTime, interval, err == nil && AreAllEqual(response))
}
