package kvclient_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/test/knownissue"
)

// A leader lists the second put of an absent, covered key as held, because the first one would create it.
func TestMergedPutIsNotHeldByAPutThatFails(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		c := m.newClient(t)
		var heldCount atomic.Int32
		interceptAll(m, func(_ context.Context, _ uint64, request *pb.WriteRequest) error {
			var heldOrdinals []uint32
			for _, mutation := range request.Mutations[1:] {
				heldOrdinals = append(heldOrdinals, mutation.Ordinal)
			}
			if len(heldOrdinals) == 0 {
				return pb.Errorf(pb.Code_CODE_PERMISSION_DENIED, "the cluster is read-only")
			}
			heldCount.Add(1)
			return pb.NewHeldError(heldOrdinals)
		})
		errs := make([]error, 60)
		var callers sync.WaitGroup
		for index := range errs {
			callers.Go(func() { _, errs[index] = c.Put(t.Context(), testKey, testValue) })
			synctest.Wait()
		}
		callers.Wait()
		require.Positive(t, heldCount.Load(), "no puts were merged")
		for _, err := range errs {
			require.ErrorContains(t, err, "read-only")
		}
	})
}

func TestHeldRefusalYieldsToAnAttemptThatHasAppliedMeanwhile(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		var requestCount atomic.Int32
		var firstRequest atomic.Pointer[pb.WriteRequest]
		interceptAll(m, func(_ context.Context, _ uint64, request *pb.WriteRequest) error {
			switch requestCount.Add(1) {
			case 1:
				firstRequest.Store(request)
				return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the leader has stepped down")
			case 2:
				return pb.NewHeldError([]uint32{0})
			}
			_, err := m.applyWrite(1, firstRequest.Load())
			return err
		})
		c := m.newClient(t)
		version, err := c.Put(t.Context(), testKey, testValue)
		require.NoError(t, err)
		record, err := c.Get(t.Context(), testKey)
		require.NoError(t, err)
		require.Equal(t, record.Version, version)
	})
}

func TestReadOnlyRefusalHasAKnownOutcomeBesideASilentFollower(t *testing.T) {
	err := deleteBesidePendingAttempt(t, time.Hour, nil)
	require.ErrorIs(t, err, kvclient.ErrPermissionDenied)
	if !errors.Is(err, kvclient.ErrOutcomeUnknown) {
		err = nil
	}
	knownissue.ExpectFailure(t, err)
}

// writeBatchToFullBulkQueue writes 4 MB through a client with a gateway's timeout. The leader answers each request
// after 4 s, as its bulk queue does, and refuses those for which isRefused is true.
func writeBatchToFullBulkQueue(t *testing.T, expectedTimeout time.Duration, isRefused func(elapsed time.Duration, requestIndex int32) bool) (duration time.Duration, err error) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		config := m.getConfig()
		config.Timeout = 5 * time.Second
		c, newErr := kvclient.New(config)
		require.NoError(t, newErr)
		defer c.Close()
		ctx, startTime := t.Context(), time.Now()
		if expectedTimeout > 0 {
			ctx = kvclient.WithExpectedDeadline(ctx, startTime.Add(expectedTimeout))
		}
		var requestCount atomic.Int32
		interceptAll(m, func(ctx context.Context, nodeID uint64, _ *pb.WriteRequest) error {
			if nodeID != 1 {
				return nil
			}
			if isRefused(time.Since(startTime), requestCount.Add(1)) {
				_ = sleep(ctx, 4*time.Second)
				return pb.NewOverloadError(50*time.Millisecond, "too many batches are waiting")
			}
			return sleep(ctx, 3900*time.Millisecond)
		})
		mutations, value := make([]kvclient.Mutation, 4000), slices.Repeat([]byte("v"), 1000)
		for index := range mutations {
			mutations[index] = kvclient.Mutation{Key: fmt.Append(nil, "key", index), Value: value}
		}
		_, err = c.Batch(ctx, mutations)
		duration = time.Since(startTime)
	})
	return duration, err
}

func TestBatchOutlastsItsTimeoutWhileOtherRequestsSucceed(t *testing.T) {
	_, err := writeBatchToFullBulkQueue(t, 0, func(_ time.Duration, requestIndex int32) bool { return requestIndex%2 == 0 && requestIndex < 120 })
	require.NoError(t, err)
}

func TestOverloadedBatchWaitsForTheDeadlineOfItsCaller(t *testing.T) {
	_, err := writeBatchToFullBulkQueue(t, 30*time.Second, func(elapsed time.Duration, _ int32) bool { return elapsed < 10*time.Second })
	require.NoError(t, err)
}

func TestOverloadedBatchWithoutProgressEndsWithoutEffect(t *testing.T) {
	for expectedTimeout, maxDuration := range map[time.Duration]time.Duration{0: 5 * time.Second, 30 * time.Second: 30 * time.Second} {
		duration, err := writeBatchToFullBulkQueue(t, expectedTimeout, func(time.Duration, int32) bool { return true })
		require.ErrorIs(t, err, kvclient.ErrOverloaded)
		require.NotErrorIs(t, err, kvclient.ErrOutcomeUnknown)
		require.Less(t, duration, maxDuration)
	}
}
