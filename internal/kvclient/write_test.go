package kvclient_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

var (
	testKey, testValue = []byte("key"), []byte("value")
	errUnavailable     = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "no quorum")
)

func runConcurrently(count int, run func(index int)) {
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() { run(index) })
	}
	group.Wait()
}

// interceptAll handles every request of one type.
func interceptAll[Request proto.Message](m *mockCluster, handle func(ctx context.Context, nodeID uint64, request Request) error) {
	m.intercept = func(ctx context.Context, nodeID uint64, message proto.Message) error {
		if request, ok := message.(Request); ok {
			return handle(ctx, nodeID, request)
		}
		return nil
	}
}

func TestPointOperationsAndConditions(t *testing.T) {
	runWithMockCluster(t, 3, 4, func(t *testing.T, m *mockCluster) {
		c, ctx := m.newClient(t), t.Context()
		_, err := c.Get(ctx, testKey)
		require.ErrorIs(t, err, kvclient.ErrNotFound)

		startTime := time.Now()
		version, err := c.Put(ctx, testKey, testValue, kvclient.IfAbsent())
		require.NoError(t, err)
		require.Equal(t, mockLatency, time.Since(startTime), "an idle client added a delay")
		record, err := c.Get(ctx, testKey)
		require.NoError(t, err)
		require.Equal(t, kvclient.Record{Key: testKey, Value: testValue, Version: version}, record)

		_, err = c.Put(ctx, testKey, nil, kvclient.IfAbsent())
		require.ErrorIs(t, err, kvclient.ErrConditionFailed)
		require.ErrorIs(t, c.Delete(ctx, testKey, kvclient.IfVersion(version+1)), kvclient.ErrConditionFailed)
		require.NoError(t, c.Delete(ctx, testKey, kvclient.IfVersion(version)))
		_, err = c.Get(ctx, testKey)
		require.ErrorIs(t, err, kvclient.ErrNotFound)
		require.Equal(t, kvclient.Stats{Requests: 7, DirectoryLookups: 1}, c.Stats())

		require.NoError(t, c.Close())
		_, err = c.Put(ctx, testKey, testValue)
		require.ErrorIs(t, err, kvclient.ErrClosed)
	})
}

func TestInvalidCallsSendNothing(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		c, ctx := m.newClient(t), t.Context()
		put := func(key, value []byte, options ...kvclient.WriteOption) error {
			_, err := c.Put(ctx, key, value, options...)
			return err
		}
		sendBatch := func(count int, mutation kvclient.Mutation) error {
			mutations := []kvclient.Mutation{{Key: testKey}}
			for range count {
				mutations = append(mutations, mutation)
			}
			_, err := c.Batch(ctx, mutations)
			return err
		}
		for name, test := range map[string]struct{ actual, expected error }{
			"empty key":           {put(nil, testValue), kvclient.ErrInvalidArgument},
			"large key":           {put(make([]byte, kvclient.MaxKeySize+1), nil), kvclient.ErrTooLarge},
			"large value":         {put(testKey, make([]byte, kvclient.MaxValueSize+1)), kvclient.ErrTooLarge},
			"two conditions":      {put(testKey, nil, kvclient.IfAbsent(), kvclient.IfVersion(1)), kvclient.ErrInvalidArgument},
			"batch key":           {sendBatch(1, kvclient.Mutation{}), kvclient.ErrInvalidArgument},
			"delete with a value": {sendBatch(1, kvclient.Mutation{Key: testKey, Value: testValue, Delete: true}), kvclient.ErrInvalidArgument},
			"batch count":         {sendBatch(kvclient.MaxBatchMutations, kvclient.Mutation{Key: testKey}), kvclient.ErrTooLarge},
			"batch size":          {sendBatch(16, kvclient.Mutation{Key: testKey, Value: make([]byte, kvclient.MaxValueSize)}), kvclient.ErrTooLarge},
		} {
			require.ErrorIs(t, test.actual, test.expected, name)
			require.False(t, kvclient.IsRetryable(test.actual), name)
		}
		require.Zero(t, c.Stats().Requests)
	})
}

func TestConcurrentCallsShareRequestsAndGetTheirOwnResults(t *testing.T) {
	runWithMockCluster(t, 3, 2, func(t *testing.T, m *mockCluster) {
		const writerCount = 2000
		c := m.newClient(t)
		versions := make([]uint64, writerCount)
		runConcurrently(writerCount, func(i int) {
			var err error
			if key := fmt.Append(nil, i); i%2 == 0 {
				versions[i], err = c.Put(t.Context(), key, key)
				assert.NoError(t, err)
			} else {
				_, err = c.Put(t.Context(), key, key, kvclient.IfVersion(1))
				assert.ErrorIs(t, err, kvclient.ErrConditionFailed)
			}
		})
		require.Less(t, c.Stats().Requests, uint64(20))
		m.splitPartition(position.New(1<<62, nil), 2, 3, 1)
		runConcurrently(writerCount, func(i int) {
			key := fmt.Append(nil, i)
			if record, err := c.Get(t.Context(), key); i%2 == 0 {
				assert.Equal(t, kvclient.Record{Key: key, Value: key, Version: versions[i]}, record, "error: %v", err)
			} else {
				assert.ErrorIs(t, err, kvclient.ErrNotFound)
			}
		})
	})
}

func TestIndependentWritesDoNotWaitForEachOther(t *testing.T) {
	runWithMockCluster(t, 3, 18, func(t *testing.T, m *mockCluster) {
		const serverLatency, ratePerSecond, warmUpCount = 5 * time.Millisecond, 7500, 3000
		interceptAll(m, func(ctx context.Context, _ uint64, _ *pb.WriteRequest) error { return sleep(ctx, serverLatency) })
		c, random := m.newClient(t), rand.New(rand.NewPCG(1, 2))
		arrivalTimes := make([]time.Duration, 2*warmUpCount)
		for i := 1; i < len(arrivalTimes); i++ {
			arrivalTimes[i] = arrivalTimes[i-1] + time.Duration(random.ExpFloat64()*float64(time.Second)/ratePerSecond)
		}
		latencies := make([]time.Duration, len(arrivalTimes))
		runConcurrently(len(arrivalTimes), func(i int) {
			time.Sleep(arrivalTimes[i])
			start := time.Now()
			_, err := c.Put(t.Context(), fmt.Append(nil, i), nil)
			assert.NoError(t, err)
			latencies[i] = time.Since(start)
		})
		require.Less(t, slices.Max(latencies[warmUpCount:]), serverLatency*3/2)
	})
}

func TestGetsOfIndependentCallersShareRequests(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		var singleGetCount atomic.Int64
		interceptAll(m, func(ctx context.Context, _ uint64, request *pb.GetRequest) error {
			if len(request.Keys) == 1 {
				singleGetCount.Add(1)
			}
			return sleep(ctx, time.Millisecond)
		})
		c := m.newClient(t)
		// Rare calls show that the callers are independent.
		for range 20 {
			_, err := c.Put(t.Context(), []byte("key"), nil)
			require.NoError(t, err)
			time.Sleep(time.Second)
		}
		runConcurrently(40, func(int) {
			_, err := c.Get(t.Context(), []byte("key"))
			assert.NoError(t, err)
		})
		require.EqualValues(t, 4, singleGetCount.Load())
	})
}

func TestBatchKeepsLastMutationOfEachKey(t *testing.T) {
	runWithMockCluster(t, 3, 2, func(t *testing.T, m *mockCluster) {
		c := m.newClient(t)
		m.loadKeys("present", 1)
		mutations := []kvclient.Mutation{{Key: []byte("present0"), IfAbsent: true}}
		for i := range 3000 {
			mutations = append(mutations, kvclient.Mutation{Key: fmt.Appendf(nil, "{%d}%d", i%4, i%1500), Value: fmt.Append(nil, i)})
		}
		for i := range 10 {
			mutations = append(mutations, kvclient.Mutation{Key: fmt.Append(nil, "large", i%5), Value: bytes.Repeat([]byte{byte(i)}, kvclient.MaxValueSize)})
		}
		result, err := c.Batch(t.Context(), mutations)
		require.NoError(t, err)
		require.Equal(t, 1, result.SkippedCount)
		expected := map[string]kvclient.Record{}
		for i, mutation := range mutations[1:] {
			expected[string(mutation.Key)] = kvclient.Record{Key: mutation.Key, Value: mutation.Value, Version: result.Versions[i+1]}
		}
		for _, record := range expected {
			actual, err := c.Get(t.Context(), record.Key)
			require.NoError(t, err)
			require.Equal(t, record, actual)
		}
	})
}

func TestRetryAcrossSplitTakesEffectOnce(t *testing.T) {
	for _, isAppliedFirst := range []bool{false, true} {
		runWithMockCluster(t, 5, 1, func(t *testing.T, m *mockCluster) {
			var hasSplit atomic.Bool
			splitOnce := func(*pb.WriteRequest) error {
				if hasSplit.Swap(true) {
					return nil
				}
				m.splitPartition(position.New(1<<62, nil), 4, 5, 1)
				m.splitPartition(position.New(1<<63, nil), 5, 4, 3)
				return errUnavailable
			}
			if isAppliedFirst {
				m.afterWrite = splitOnce
			} else {
				interceptAll(m, func(_ context.Context, _ uint64, request *pb.WriteRequest) error { return splitOnce(request) })
			}
			c := m.newClient(t)
			mutations := make([]kvclient.Mutation, 100)
			for i := range mutations {
				mutations[i] = kvclient.Mutation{Key: fmt.Append(nil, i), IfAbsent: true}
			}
			result, err := c.Batch(t.Context(), mutations)
			require.NoError(t, err)
			require.Zero(t, result.SkippedCount)
			for i, mutation := range mutations {
				record, err := c.Get(t.Context(), mutation.Key)
				require.NoError(t, err)
				require.Equal(t, result.Versions[i], record.Version)
				require.Equal(t, 1, m.getAppliedCount(mutation.Key))
			}
		})
	}
}

func TestExpiredRequestIsRenewedWithPartitionTime(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		partitionTime := time.Now().Add(time.Hour).UnixMilli()
		var sequences []uint64
		interceptAll(m, func(_ context.Context, _ uint64, request *pb.WriteRequest) error {
			sequences = append(sequences, request.Sequence)
			if request.IssuedAt < partitionTime {
				return &pb.Error{Code: pb.Code_CODE_REQUEST_EXPIRED, PartitionTime: partitionTime}
			}
			return nil
		})
		c := m.newClient(t)
		for range 2 {
			_, err := c.Put(t.Context(), testKey, testValue)
			require.NoError(t, err)
		}
		require.Equal(t, []uint64{1, 2, 3}, sequences)
	})
}

func TestExpiryAfterUnansweredAttemptIsUnknownOutcome(t *testing.T) {
	for name, loseReply := range map[string]func(context.Context) error{
		"failed attempt":  func(context.Context) error { return errUnavailable },
		"pending attempt": func(ctx context.Context) error { return sleep(ctx, time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
				var attemptCount atomic.Int32
				interceptAll(m, func(ctx context.Context, _ uint64, _ *pb.WriteRequest) error {
					if attemptCount.Add(1) == 1 {
						return loseReply(ctx)
					}
					return pb.Errorf(pb.Code_CODE_REQUEST_EXPIRED, "expired")
				})
				_, err := m.newClient(t).Put(t.Context(), testKey, testValue)
				require.ErrorIs(t, err, kvclient.ErrOutcomeUnknown)
				require.EqualValues(t, 2, attemptCount.Load())
			})
		})
	}
}

func TestTimeoutErrorTellsWhetherWriteMayHaveEffect(t *testing.T) {
	for code, expected := range map[pb.Code]error{
		pb.Code_CODE_UNAVAILABLE:       kvclient.ErrOutcomeUnknown,
		pb.Code_CODE_INTERNAL:          kvclient.ErrOutcomeUnknown,
		pb.Code_CODE_NOT_LEADER:        kvclient.ErrUnavailable,
		pb.Code_CODE_OVERLOADED:        kvclient.ErrOverloaded,
		pb.Code_CODE_DISK_FULL:         kvclient.ErrDiskFull,
		pb.Code_CODE_PERMISSION_DENIED: kvclient.ErrPermissionDenied,
	} {
		t.Run(code.String(), func(t *testing.T) {
			runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
				interceptAll(m, func(context.Context, uint64, *pb.WriteRequest) error { return pb.Errorf(code, "the cause") })
				_, err := m.newClient(t).Put(t.Context(), testKey, testValue)
				require.ErrorIs(t, err, expected)
				require.ErrorContains(t, err, "the cause")
				require.Equal(t, code != pb.Code_CODE_PERMISSION_DENIED, kvclient.IsRetryable(err))
				if code != pb.Code_CODE_UNAVAILABLE && code != pb.Code_CODE_INTERNAL {
					require.NotErrorIs(t, err, kvclient.ErrOutcomeUnknown)
				}
			})
		})
	}
}

func TestCancelledCallerLeavesSharedRequest(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		interceptAll(m, func(ctx context.Context, _ uint64, _ *pb.WriteRequest) error { return sleep(ctx, 100*time.Millisecond) })
		c := m.newClient(t)
		// Four callers fill the partition's requests. The next three share one that starts at 101 ms.
		timeouts := []time.Duration{time.Hour, time.Hour, time.Hour, time.Hour, 50 * time.Millisecond, 150 * time.Millisecond, time.Hour}
		errs := make([]error, len(timeouts))
		runConcurrently(len(timeouts), func(i int) {
			time.Sleep(time.Duration(i) * time.Microsecond)
			ctx, cancel := context.WithTimeout(t.Context(), timeouts[i])
			defer cancel()
			key := []byte{byte(i)}
			_, errs[i] = c.Put(ctx, key, nil)
			key[0] = 0xff
		})
		require.ErrorIs(t, errs[4], context.DeadlineExceeded)
		require.NotErrorIs(t, errs[4], kvclient.ErrOutcomeUnknown)
		require.Zero(t, m.getAppliedCount([]byte{4}))
		require.ErrorIs(t, errs[5], kvclient.ErrOutcomeUnknown)
		require.NoError(t, errs[6])
		require.Equal(t, 1, m.getAppliedCount([]byte{6}))
		require.Zero(t, m.getAppliedCount([]byte{0xff}))
	})
}

func TestPartitionsWithDifferentClocksEachCostOneRenewal(t *testing.T) {
	const partitionCount = 8
	runWithMockCluster(t, 3, partitionCount, func(t *testing.T, m *mockCluster) {
		interceptAll(m, func(_ context.Context, _ uint64, request *pb.WriteRequest) error {
			partitionTime := time.Now().Add(time.Duration(request.PartitionId) * time.Hour)
			if time.UnixMilli(request.IssuedAt).Sub(partitionTime).Abs() > time.Second {
				return &pb.Error{Code: pb.Code_CODE_REQUEST_EXPIRED, PartitionTime: partitionTime.UnixMilli()}
			}
			return nil
		})
		c, mutations := m.newClient(t), make([]kvclient.Mutation, 200)
		for i := range mutations {
			mutations[i].Key = []byte{byte(i)}
		}
		_, err := c.Batch(t.Context(), mutations)
		require.NoError(t, err)
		require.LessOrEqual(t, c.Stats().Requests, uint64(2*partitionCount))
	})
}

// The former leader is cut off from its peers. It answers probes, and its directory stays stale.
func TestSuccessfulWriteRevealsTheNewLeader(t *testing.T) {
	for _, leaderID := range []uint64{2, 3} {
		runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
			var heldCount atomic.Int32
			interceptAll(m, func(ctx context.Context, nodeID uint64, _ *pb.WriteRequest) error {
				if nodeID != 1 {
					return nil
				}
				heldCount.Add(1)
				return sleep(ctx, time.Hour)
			})
			c := m.newClient(t)
			m.electLeader(position.Start(), leaderID)
			for range 5 {
				_, err := c.Put(t.Context(), testKey, testValue)
				require.NoError(t, err)
			}
			require.EqualValues(t, 1, heldCount.Load())
		})
	}
}

func TestLargePutsToAnUnavailablePartitionDelayNoOther(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		const unavailableID = 2
		keys := m.loadKeys("key", 2)
		m.splitPartition(getPosition(keys[1]), 1, 2, 3)
		m.publishRoutes()
		interceptAll(m, func(_ context.Context, _ uint64, request *pb.WriteRequest) error {
			if request.PartitionId == unavailableID {
				return errUnavailable
			}
			return nil
		})
		c, value := m.newClient(t), make([]byte, kvclient.MaxValueSize)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		var waiting sync.WaitGroup
		defer waiting.Wait()
		defer cancel()
		for range 6 {
			waiting.Go(func() { assert.Error(t, discardResult(c.Put(ctx, []byte(keys[0]), value))) })
		}
		time.Sleep(10 * mockLatency)
		require.NoError(t, discardResult(c.Put(ctx, []byte(keys[1]), value)))
	})
}

func TestLargePutThatWaitedForTheWindowHasTimeToFinish(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		interceptAll(m, func(ctx context.Context, _ uint64, _ *pb.WriteRequest) error { return sleep(ctx, 200*time.Millisecond) })
		config := m.getConfig()
		config.Timeout = 500 * time.Millisecond
		c, err := kvclient.New(config)
		require.NoError(t, err)
		defer c.Close()
		require.NoError(t, discardResult(c.GetClusterID(t.Context())))
		value := make([]byte, kvclient.MaxValueSize)
		var puts sync.WaitGroup
		for range 20 {
			puts.Go(func() {
				assert.NotErrorIs(t, discardResult(c.Put(t.Context(), []byte("key"), value)), kvclient.ErrOutcomeUnknown)
			})
		}
		puts.Wait()
		require.Equal(t, 12, m.getAppliedCount([]byte("key")), "three windows of four puts start within the timeout")
	})
}
