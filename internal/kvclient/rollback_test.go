package kvclient_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

var errStopped = errors.New("the handler has stopped the scan")

func (m *mockCluster) newPublicClient(t *testing.T) *client.Client {
	c, err := client.New(client.Config{Endpoints: m.getConfig().Endpoints, Network: m.clientHost})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	return c
}

// enableHistories gives replies a head. startBranch starts a new branch with higher versions. Unless lostInterval is
// empty, it is a restore of every disk, which loses the earlier branches there.
func (m *mockCluster) enableHistories(lostInterval position.Interval) (startBranch func()) {
	var branchID atomic.Uint64
	branchID.Store(1)
	m.editWatermark = func(w *pb.Watermark) *pb.Watermark {
		w.HeadBranchId, w.HeadVersion, w.IsHeadShared = branchID.Load(), w.NextVersion, true
		return w
	}
	m.verifyHead = func(owner *pb.Descriptor, headBranchID uint64) pb.HeadVerdict {
		if headBranchID != branchID.Load() && !lostInterval.IsEmpty() && owner.Interval().Overlaps(lostInterval) {
			return pb.HeadVerdict_HEAD_VERDICT_LOST
		}
		return pb.HeadVerdict_HEAD_VERDICT_CONTAINED
	}
	m.setLastVersion(100)
	return func() {
		branchID.Add(1)
		m.setLastVersion(200)
		if !lostInterval.IsEmpty() {
			m.rebootNodes()
		}
	}
}

// resumeScan returns the last checkpoint, as stored, of a scan whose handler returns handlerErr.
// Without handlerErr, the scan must fail exactly if FindRollbacks names an interval.
func resumeScan(t *testing.T, c *client.Client, resumed *client.Checkpoint, handlerErr error) (checkpoint *client.Checkpoint) {
	var last *client.Checkpoint
	err := c.ScanParallel(t.Context(), client.ParallelOptions{Workers: 1, Checkpoint: resumed}, func(_ context.Context, page *client.Page) error {
		last = page.Checkpoint()
		return handlerErr
	})
	if handlerErr == nil && len(findRollbacks(t, c, cmp.Or(last, resumed))) > 0 {
		handlerErr = client.ErrRolledBack
	}
	require.ErrorIs(t, err, handlerErr)
	stored, err := json.Marshal(cmp.Or(last, resumed))
	require.NoError(t, cmp.Or(err, json.Unmarshal(stored, &checkpoint)))
	return checkpoint
}

func findRollbacks(t *testing.T, c *client.Client, checkpoint *client.Checkpoint) []position.Interval {
	intervals, err := c.FindRollbacks(t.Context(), checkpoint)
	require.NoError(t, err)
	return intervals
}

func TestLossInAnUnreadIntervalIsNamedUntilItIsRepeated(t *testing.T) {
	for _, isRecovery := range []bool{true, false} {
		for index := range uint64(4) { // The first run reads one of these.
			runWithMockCluster(t, 3, 4, func(t *testing.T, m *mockCluster) {
				expected := []position.Interval{position.Segment(index, 4)}
				restoreDisks, c := m.enableHistories(expected[0]), m.newPublicClient(t)
				interrupted := resumeScan(t, c, nil, errStopped)
				if isRecovery {
					m.recoverPartition(expected[0].Start)
				} else {
					restoreDisks()
				}
				for _, checkpoint := range []*client.Checkpoint{interrupted, resumeScan(t, c, interrupted, nil)} {
					require.Equal(t, expected, findRollbacks(t, c, checkpoint))
					checkpoint.Unread = append(checkpoint.Unread, expected...)
					require.Empty(t, findRollbacks(t, c, resumeScan(t, c, checkpoint, nil)))
				}
			})
		}
	}
}

func TestRestoreIsNamedAlsoWhereTheCheckpointHasNoHistory(t *testing.T) {
	runWithMockCluster(t, 3, 300, func(t *testing.T, m *mockCluster) {
		restoreDisks, c := m.enableHistories(position.All()), m.newPublicClient(t)
		checkpoint := resumeScan(t, c, nil, errStopped)
		restoreDisks()
		require.Equal(t, []position.Interval{position.All()}, findRollbacks(t, c, checkpoint))
	})
}

func TestRestoreThatLosesWritesOfOneOfManyPartitionsIsNamed(t *testing.T) {
	const partitionCount = 300
	runWithMockCluster(t, 3, partitionCount, func(t *testing.T, m *mockCluster) {
		restoreDisks, c := m.enableHistories(position.All()), m.newPublicClient(t)
		var isVerified [partitionCount]bool
		lostIndex := -1
		m.verifyHead = func(owner *pb.Descriptor, _ uint64) pb.HeadVerdict {
			index := int(owner.PartitionId) - 2
			isVerified[index] = true
			if index == lostIndex {
				return pb.HeadVerdict_HEAD_VERDICT_LOST
			}
			return pb.HeadVerdict_HEAD_VERDICT_CONTAINED
		}
		checkpoint := resumeScan(t, c, nil, errStopped)
		require.Empty(t, findRollbacks(t, c, checkpoint))
		lostIndex = max(slices.Index(isVerified[:], false), 0)
		restoreDisks()
		require.Equal(t, []position.Interval{position.Segment(uint64(lostIndex), partitionCount)}, findRollbacks(t, c, checkpoint))
	})
}

func TestCheckpointTakesAtMost40BytesForEachPartition(t *testing.T) {
	const partitionCount = 5000
	checkpoint := kvclient.Checkpoint{Interval: position.All()}
	for index := range uint64(partitionCount) {
		interval := position.Segment(index, partitionCount)
		w := watermark.Watermark{Interval: interval, HeadPosition: interval.Start, IsHeadShared: true, Head: watermark.Head{BranchID: ^index, Version: 1 << 32}}
		checkpoint.Watermarks.Add(w)
	}
	stored, err := json.Marshal(checkpoint)
	require.NoError(t, cmp.Or(err, json.Unmarshal(stored, &checkpoint)))
	require.Less(t, len(stored), 32<<10+40*partitionCount)
	require.Len(t, checkpoint.Watermarks.ListHeads(), partitionCount)
}

func TestRestoreIsNamedForAPartitionThatWasSilentAtTheStart(t *testing.T) {
	first, silent := position.Segment(0, 4), position.Segment(2, 4)
	for name, test := range map[string]struct {
		restoreDelay time.Duration
		lost         position.Interval
		expected     []position.Interval
	}{
		"restore after its first answer":  {20 * time.Second, silent, []position.Interval{silent}},
		"restore before its first answer": {3 * time.Second, first, []position.Interval{first, silent}},
		"restart":                         {restoreDelay: 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runWithMockCluster(t, 3, 4, func(t *testing.T, m *mockCluster) {
				time.AfterFunc(test.restoreDelay, m.enableHistories(test.lost))
				c, startTime := m.newPublicClient(t), time.Now()
				m.intercept = func(ctx context.Context, _ uint64, request proto.Message) error {
					switch request := request.(type) {
					case *pb.GetRequest:
						if p, _ := position.Decode(request.WatermarkPosition); silent.Contains(p) && time.Since(startTime) < 5*time.Second {
							return errUnavailable
						}
					case *pb.PageRequest:
						return sleep(ctx, 25*time.Second-time.Since(startTime))
					}
					return nil
				}
				checkpoint := resumeScan(t, c, resumeScan(t, c, nil, errStopped), nil)
				require.Equal(t, test.expected, findRollbacks(t, c, checkpoint))
				checkpoint.Unread = append(checkpoint.Unread, first, silent)
				require.Empty(t, findRollbacks(t, c, resumeScan(t, c, checkpoint, nil)))
			})
		})
	}
}

func TestFailedChangeScanKeepsIsResumed(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		m.enableHistories(position.All())
		var headVersion atomic.Uint64
		interceptAll(m, func(_ context.Context, _ uint64, request *pb.PageRequest) error {
			headVersion.Store(request.Changes.HeadVersion)
			return nil
		})
		ignorePage := func(context.Context, *client.ChangePage) error { return nil }
		since, err := m.newPublicClient(t).ScanChanges(t.Context(), client.ChangeOptions{}, ignorePage)
		require.NoError(t, err)
		expired, cancel := context.WithDeadline(t.Context(), time.Now())
		defer cancel()
		restarted := m.newPublicClient(t)
		since, err = restarted.ScanChanges(expired, client.ChangeOptions{Since: since, IsResumed: true}, ignorePage)
		require.ErrorIs(t, err, client.ErrUnavailable)
		_, err = restarted.ScanChanges(t.Context(), client.ChangeOptions{Since: since}, ignorePage)
		require.NoError(t, err)
		require.Equal(t, ^uint64(0), headVersion.Load(), "the head must cover every later write of its branch")
	})
}

func TestSilentPartitionsDoNotStarveTheWatermarksOfOthers(t *testing.T) {
	const partitionCount = 1500
	runWithMockCluster(t, 5, partitionCount, func(t *testing.T, m *mockCluster) {
		m.intercept = func(ctx context.Context, _ uint64, request proto.Message) error {
			if query, isQuery := request.(*pb.GetRequest); isQuery {
				if p, _ := position.Decode(query.WatermarkPosition); m.routes.Locate(p).Partition.PartitionId%3 != 0 {
					return sleep(ctx, time.Minute)
				}
			}
			return nil
		}
		require.Equal(t, partitionCount/3, len(m.newClient(t).FetchAvailableWatermarks(t.Context(), position.All())))
	})
}

func TestInitialWatermarksOfManyDistantPartitionsArriveInTime(t *testing.T) {
	const partitionCount = 1500
	runWithMockCluster(t, 3, partitionCount, func(t *testing.T, m *mockCluster) {
		m.intercept = func(ctx context.Context, _ uint64, _ proto.Message) error { return sleep(ctx, 200*time.Millisecond) }
		require.Equal(t, partitionCount, len(m.newClient(t).FetchAvailableWatermarks(t.Context(), position.All())))
	})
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

// The stored start time is from the clock of another machine, so only the stored witnesses count.
func TestStoredCheckpointKeepsTheWitnessesOfASilentPartition(t *testing.T) {
	silent := position.Segment(2, 4)
	for _, rebootedIDs := range [][]uint64{{1, 2}, {1, 2, 3}} {
		runWithMockCluster(t, 3, 4, func(t *testing.T, m *mockCluster) {
			m.enableHistories(position.Interval{})
			var isAvailable atomic.Bool
			m.intercept = func(_ context.Context, _ uint64, request proto.Message) error {
				if p, isPresent := getRequestPosition(request); isPresent && silent.Contains(p) && !isAvailable.Load() {
					return errUnavailable
				}
				return nil
			}
			interrupted := resumeScan(t, m.newPublicClient(t), nil, errStopped)
			m.rebootNodes(rebootedIDs...)
			time.Sleep(time.Hour)
			interrupted.StartTime = time.Now()
			isAvailable.Store(true)
			c := m.newPublicClient(t)
			for _, checkpoint := range []*client.Checkpoint{interrupted, resumeScan(t, c, interrupted, nil)} {
				require.Equal(t, map[int][]position.Interval{3: {silent}}[len(rebootedIDs)], findRollbacks(t, c, checkpoint))
			}
		})
	}
}

func TestCheckpointOfTheLastReleaseCountsAnyRestoreForItsUnansweredIntervals(t *testing.T) {
	runWithMockCluster(t, 3, 4, func(t *testing.T, m *mockCluster) {
		restoreDisks, c := m.enableHistories(position.Segment(0, 4)), m.newClient(t)
		checkpoint := scanToCheckpoint(t, c, nil)
		checkpoint.Unanswered = []position.Interval{position.Segment(2, 4)}
		requireRollbacks(t, c, checkpoint)
		restoreDisks()
		requireRollbacks(t, c, checkpoint, watermark.Rollback{Interval: position.Segment(0, 4)}, watermark.Rollback{Interval: position.Segment(2, 4)})
	})
}
