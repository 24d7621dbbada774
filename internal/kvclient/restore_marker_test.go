package kvclient_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// markerResult describes one call of WriteRestoreMarker.
type markerResult struct {
	isWritten  bool
	duration   time.Duration
	writeCount int
}

// writeMarkerWithFault calls WriteRestoreMarker for 64 partitions, of which the last is silent. The first
// faultyCount partitions that receive a write answer every write with the result of injectFault.
func writeMarkerWithFault(t *testing.T, faultyCount int, injectFault func(context.Context) error) (result markerResult) {
	runWithMockCluster(t, 3, 64, func(t *testing.T, m *mockCluster) {
		m.enableHistories(position.Interval{})
		faulty := position.NewSet()
		var writeCount atomic.Int32
		m.intercept = func(ctx context.Context, _ uint64, request proto.Message) error {
			write, isWrite := request.(*pb.WriteRequest)
			if !isWrite {
				return nil
			}
			writeCount.Add(1)
			interval := m.routes.GetRoute(write.PartitionId).Partition.Interval()
			m.mu.Lock()
			if !faulty.Overlaps(interval) && faultyCount > 0 {
				faulty.Add(interval)
				faultyCount--
			}
			isFaulty := faulty.Overlaps(interval)
			m.mu.Unlock()
			if isFaulty {
				return injectFault(ctx)
			}
			return nil
		}
		c := m.newClient(t)
		_, err := c.GetClusterID(t.Context())
		require.NoError(t, err)
		startTime := time.Now()
		_, result.isWritten = c.WriteRestoreMarker(t.Context(), position.All(), []position.Interval{position.Segment(63, 64)})
		result.duration, result.writeCount = time.Since(startTime), int(writeCount.Load())
	})
	return result
}

func refuseAsLocked(context.Context) error {
	return pb.Errorf(pb.Code_CODE_PERMISSION_DENIED, "the cluster is locked")
}

func TestRestoreMarkerSkipsLockedPartitions(t *testing.T) {
	for _, lockedCount := range []int{0, 5} {
		result := writeMarkerWithFault(t, lockedCount, refuseAsLocked)
		require.True(t, result.isWritten)
		require.Equal(t, lockedCount+1, result.writeCount)
	}
}

func TestRestoreMarkerSkipsAPartitionWithoutALeader(t *testing.T) {
	for _, injectFault := range []func(context.Context) error{
		func(context.Context) error { return errUnavailable },
		func(ctx context.Context) error { return sleep(ctx, time.Minute) },
	} {
		result := writeMarkerWithFault(t, 1, injectFault)
		require.True(t, result.isWritten)
		require.Less(t, result.duration, time.Second, "virtual time")
	}
}

func TestRestoreMarkerWaitsForASlowSync(t *testing.T) {
	require.True(t, writeMarkerWithFault(t, 64, func(ctx context.Context) error { return sleep(ctx, 1500*time.Millisecond) }).isWritten)
}

func TestRestoreMarkerAttemptsAreBounded(t *testing.T) {
	refused := writeMarkerWithFault(t, 64, refuseAsLocked)
	require.False(t, refused.isWritten)
	require.Equal(t, 16, refused.writeCount)
	unavailable := writeMarkerWithFault(t, 64, func(context.Context) error { return errUnavailable })
	require.False(t, unavailable.isWritten)
	require.LessOrEqual(t, unavailable.duration, 5*time.Second, "virtual time")
}

func TestRightSideOfAnUnknownSplitAnswersWhileTheLeftIsSilent(t *testing.T) {
	for _, leftDelay := range []time.Duration{time.Minute, 1500 * time.Millisecond} {
		runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
			m.enableHistories(position.Interval{})
			left, right, availableTime := position.Segment(0, 2), position.Segment(1, 2), time.Now().Add(leftDelay)
			m.intercept = func(_ context.Context, _ uint64, request proto.Message) error {
				if p, isPresent := getRequestPosition(request); isPresent && left.Contains(p) && time.Now().Before(availableTime) {
					return errUnavailable
				}
				return nil
			}
			c := m.newClient(t)
			_, err := c.GetClusterID(t.Context())
			require.NoError(t, err)
			m.splitPartition(right.Start, 1, 2, 3)
			m.publishRoutes()
			var answered []position.Interval
			for _, w := range c.FetchAvailableWatermarks(t.Context(), position.All()) {
				answered = append(answered, w.Interval)
			}
			require.ElementsMatch(t, []position.Interval{right}, slices.DeleteFunc(answered, left.Overlaps))
		})
	}
}
