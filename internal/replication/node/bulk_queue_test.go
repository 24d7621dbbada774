package node

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/group"
)

func TestBulkRateSettlesBelowTheRateThatSlowsOtherWrites(t *testing.T) {
	const capacity = 40 << 20
	for _, baseLatency := range []time.Duration{time.Millisecond, 20 * time.Millisecond} {
		controller, now := bulkRateController{canGrow: true}, time.Unix(1e9, 0)
		for range 10_000 {
			now = now.Add(2 * time.Millisecond)
			latency := baseLatency
			if controller.rate > capacity {
				latency *= 10
			}
			controller.admissionTime = now
			controller.observeWrite(latency, now)
		}
		require.InEpsilon(t, capacity, controller.getRate(now), bulkRateDecrease, "base latency %v", baseLatency)
		require.EqualValues(t, maxBulkRate, controller.getRate(now.Add(bulkHistoryDuration)))
	}
}

func TestBulkWriteWaitsForRepliesAndRateUntilItsTimeout(t *testing.T) {
	queue := newBulkQueue()
	var replies []error
	now := time.Unix(1e9, 0)
	queue.controller.observeWrite(time.Millisecond, now)
	for range 2 {
		queue.add(&group.Write{Size: initialBulkRate, Reply: func(_ *pb.WriteResponse, err error) { replies = append(replies, err) }}, now)
	}
	require.Equal(t, now, queue.getAdmissionTime(0, now))
	first := queue.admitFirst(0, now)
	require.Zero(t, queue.getAdmissionTime(0, now))
	first.Reply(nil, nil)
	require.Equal(t, now.Add(time.Second-bulkBurstDuration), queue.getAdmissionTime(0, now))

	errExpired := errors.New("expired")
	queue.failExpired(now.Add(bulkQueueTimeout), func() error { return errExpired })
	require.Equal(t, []error{nil, errExpired}, replies)
}

func TestConstantBacklogNeverStopsALoadAndSlowsItOnlyBesideOtherWrites(t *testing.T) {
	for hasOtherWrites, expectedDelay := range map[bool]time.Duration{false: 0, true: time.Second - bulkBurstDuration} {
		queue := newBulkQueue()
		now := time.Unix(1e9, 0)
		if hasOtherWrites {
			queue.controller.observeWrite(time.Millisecond, now)
		}
		for range 2 {
			queue.add(&group.Write{Size: backlogBulkRate, Reply: func(*pb.WriteResponse, error) {}}, now)
		}
		require.Equal(t, now, queue.getAdmissionTime(admission.BacklogSlowsRepair, now))
		queue.admitFirst(admission.BacklogSlowsRepair, now).Reply(nil, nil)
		require.Equal(t, now.Add(expectedDelay), queue.getAdmissionTime(admission.BacklogSlowsRepair, now))
	}
}
