package kvclient_test

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// keyCollector is the output of a parallel scan and of its resumed runs.
type keyCollector struct {
	mu   sync.Mutex
	keys []string
	// checkpoint is that of the latest page.
	checkpoint *client.Checkpoint
}

// scan calls afterPage, which is not concurrent, in the handler of each page.
func (k *keyCollector) scan(t *testing.T, c *client.Client, workerCount int, checkpoint *client.Checkpoint, afterPage func()) error {
	if checkpoint != nil {
		unread := position.NewSet(checkpoint.Unread...)
		k.keys = slices.DeleteFunc(k.keys, func(key string) bool { return unread.Contains(getPosition(key)) })
	}
	options := client.ParallelOptions{ScanOptions: client.ScanOptions{PageRecords: 10}, Workers: workerCount, Checkpoint: checkpoint}
	return c.ScanParallel(t.Context(), options, func(ctx context.Context, page *client.Page) error {
		assert.NoError(t, sleep(ctx, time.Second))
		k.mu.Lock()
		defer k.mu.Unlock()
		for _, record := range page.Records {
			k.keys = append(k.keys, string(record.Key))
		}
		k.checkpoint = page.Checkpoint()
		afterPage()
		return nil
	})
}

func TestParallelScanFailsAfterALossAndResumesFromItsError(t *testing.T) {
	for _, isRecovery := range []bool{true, false} {
		for _, workerCount := range []int{0, 1, 4} {
			for index := range uint64(4) {
				runWithMockCluster(t, 3, 4, func(t *testing.T, m *mockCluster) {
					expected, lost := m.loadKeys("key", 400), position.Segment(index, 4)
					loseWrites, c := m.enableHistories(lost), m.newPublicClient(t)
					if isRecovery {
						loseWrites = func() { m.recoverPartition(lost.Start) }
					}
					var output keyCollector
					err := output.scan(t, c, workerCount, nil, sync.OnceFunc(loseWrites))
					require.ErrorIs(t, err, client.ErrRolledBack)
					require.False(t, client.IsRetryable(err))
					var rollback *client.RollbackError
					require.ErrorAs(t, err, &rollback)
					require.Equal(t, []position.Interval{lost}, rollback.Intervals)

					require.False(t, output.checkpoint.IsDone(), "the checkpoint of the last handler")
					require.ErrorIs(t, new(keyCollector).scan(t, c, 1, output.checkpoint, func() {}), client.ErrRolledBack)

					stored, err := json.Marshal(rollback.Checkpoint)
					require.NoError(t, err)
					var checkpoint *client.Checkpoint
					require.NoError(t, json.Unmarshal(stored, &checkpoint))
					require.True(t, position.NewSet(checkpoint.Unread...).Covers(lost))
					require.NoError(t, output.scan(t, m.newPublicClient(t), workerCount, checkpoint, func() {}))
					require.ElementsMatch(t, expected, output.keys)
				})
			}
		}
	}
}

func TestParallelScanChecksACheckpointThatIsDone(t *testing.T) {
	runWithMockCluster(t, 3, 4, func(t *testing.T, m *mockCluster) {
		restoreDisks, c := m.enableHistories(position.All()), m.newPublicClient(t)
		var output keyCollector
		require.NoError(t, output.scan(t, c, 1, nil, func() {}))
		require.True(t, output.checkpoint.IsDone())
		require.NoError(t, output.scan(t, c, 1, output.checkpoint, func() {}))
		restoreDisks()
		require.ErrorIs(t, output.scan(t, c, 1, output.checkpoint, func() {}), client.ErrRolledBack)
	})
}

func TestParallelScanWithoutAnAnswerToItsCheckIsUnavailableAndResumes(t *testing.T) {
	runWithMockCluster(t, 3, 4, func(t *testing.T, m *mockCluster) {
		expected, c := m.loadKeys("key", 100), m.newPublicClient(t)
		m.enableHistories(position.Interval{})
		var refusesQueries atomic.Bool
		m.intercept = func(_ context.Context, _ uint64, request proto.Message) error {
			if _, isQuery := request.(*pb.GetRequest); isQuery && refusesQueries.Load() {
				return errUnavailable
			}
			return nil
		}
		var output keyCollector
		require.ErrorIs(t, output.scan(t, c, 1, nil, func() { refusesQueries.Store(true) }), client.ErrUnavailable)
		require.False(t, output.checkpoint.IsDone())
		refusesQueries.Store(false)
		require.NoError(t, output.scan(t, c, 1, output.checkpoint, func() {}))
		require.ElementsMatch(t, expected, output.keys)
	})
}

func TestParallelScanSucceedsAcrossSplitsMovesElectionsAndReboots(t *testing.T) {
	runWithMockCluster(t, 6, 4, func(t *testing.T, m *mockCluster) {
		expected, startBranch := m.loadKeys("key", 400), m.enableHistories(position.Interval{})
		var output keyCollector
		pageCount := 0
		require.NoError(t, output.scan(t, m.newPublicClient(t), 4, nil, func() {
			switch pageCount++; pageCount % 3 {
			case 0:
				m.splitPartition(getPosition(expected[pageCount]), 4, 5, 6)
			case 1:
				m.movePartition(getPosition(expected[len(expected)-pageCount]), 3, 4, 5)
			default:
				startBranch()
				m.rebootNodes()
			}
		}))
		require.ElementsMatch(t, expected, output.keys)
	})
}
