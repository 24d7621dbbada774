package continuity

import (
	"cmp"
	"context"
	"encoding/json"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// fakeCluster has two partitions.
type fakeCluster struct {
	partitions    [2]watermark.Watermark
	isUnavailable [2]bool
	observer      kvclient.WatermarkObserver
	// verdicts holds the verdict on each ended branch.
	verdicts          map[uint64]pb.HeadVerdict
	verificationCount atomic.Int64
	// rebootCount is the ID of the only node's uptime, less 1.
	rebootCount uint64
}

func newFakeCluster() *fakeCluster {
	c := &fakeCluster{verdicts: map[uint64]pb.HeadVerdict{}}
	for i := range c.partitions {
		c.partitions[i] = watermark.Watermark{Interval: position.Segment(uint64(i), 2), RecoveryEpoch: 3, NextVersion: 100}
		c.partitions[i].Head, c.partitions[i].HeadPosition = watermark.Head{BranchID: rand.Uint64(), Version: 100}, c.partitions[i].Interval.Start
		c.partitions[i].IsHeadShared = true
	}
	return c
}

func (c *fakeCluster) start(t *testing.T, options Options) *Monitor {
	options.Interval = position.All()
	return Start(t.Context(), c, options)
}

func (c *fakeCluster) getWatermark(index int) watermark.Watermark {
	w := c.partitions[index]
	w.MinVersion, w.SendTime = w.NextVersion, time.Now().Add(time.Hour)
	if c.rebootCount == 0 {
		w.MaxBootTime = time.Now().Add(-time.Hour)
	}
	return w
}

func (c *fakeCluster) sendRequest(index int) error { return c.observer(c.getWatermark(index)) }

func (c *fakeCluster) SetWatermarkObserver(observer kvclient.WatermarkObserver) {
	c.observer = observer
}

func (c *fakeCluster) FetchWatermarks(_ context.Context, intervals ...position.Interval) (watermarks []watermark.Watermark, err error) {
	for i, partition := range c.partitions {
		switch {
		case !position.NewSet(intervals...).Overlaps(partition.Interval):
		case c.isUnavailable[i]:
			err = kvclient.ErrUnavailable
		default:
			watermarks = append(watermarks, c.getWatermark(i))
		}
	}
	return watermarks, err
}

func (c *fakeCluster) FetchAvailableWatermarks(ctx context.Context, intervals ...position.Interval) []watermark.Watermark {
	watermarks, _ := c.FetchWatermarks(ctx, intervals...)
	return watermarks
}

func (c *fakeCluster) ProbeRandomPartition(context.Context, []position.Interval) bool { return false }

func (c *fakeCluster) FetchWitnesses(context.Context, time.Time) watermark.Witnesses {
	return watermark.Witnesses{{NodeID: 1, Timestamp: c.rebootCount + 1}}
}

func (c *fakeCluster) ListUnwitnessed(ctx context.Context, start watermark.Start, intervals []position.Interval) ([]position.Interval, error) {
	if start.Witnesses == c.FetchWitnesses(ctx, start.Time) {
		return nil, nil
	}
	return intervals, nil
}

func (c *fakeCluster) ListKnownWatermarks(interval position.Interval) []watermark.Watermark {
	return []watermark.Watermark{{Interval: interval, RecoveryEpoch: 3}}
}

func TestReaderFailsOnlyIfItReadsAfterTheRecovery(t *testing.T) {
	cluster := newFakeCluster()
	cluster.isUnavailable[1] = true
	monitor := cluster.start(t, Options{})
	cluster.isUnavailable[1], cluster.partitions[1].RecoveryEpoch, cluster.partitions[1].MaxRecoveryTime = false, 4, time.Now().Add(time.Microsecond)
	time.Sleep(time.Millisecond)
	for range 2 {
		require.NoError(t, cluster.sendRequest(0))
		require.ErrorContains(t, cluster.sendRequest(1), archive.FormatInterval(cluster.partitions[1].Interval))
		monitor = cluster.start(t, Options{Saved: monitor.Summarize()})
	}
	cluster.start(t, Options{})
	assert.NoError(t, cluster.sendRequest(1), "a new job does not span the recovery")
	cluster.start(t, Options{Saved: GetSavedWatermarks(nil)})
	assert.Error(t, cluster.sendRequest(1))
}

func TestPartitionThatWasUnavailableAtTheStartNeedsAWitnessInEachRun(t *testing.T) {
	for _, rebootCount := range []uint64{0, 1} {
		for _, isResumed := range []bool{false, true} {
			cluster := newFakeCluster()
			cluster.isUnavailable[1] = true
			saved := reloadSet(t, cluster.start(t, Options{}).Summarize())
			cluster.isUnavailable[1], cluster.rebootCount = false, rebootCount
			if isResumed {
				cluster.start(t, Options{Saved: saved})
			}
			require.NoError(t, cluster.sendRequest(0), "it has a head from the start")
			if err := cluster.sendRequest(1); rebootCount == 0 {
				assert.NoError(t, err)
			} else {
				assert.ErrorContains(t, err, "restore of every disk")
			}
		}
	}
}

func TestWriterRepeatsAPartitionThatHasNoWitness(t *testing.T) {
	cluster := newFakeCluster()
	cluster.isUnavailable[1] = true
	monitor := cluster.start(t, Options{CanRedo: true})
	cluster.isUnavailable[1], cluster.rebootCount = false, 1
	require.NoError(t, cluster.sendRequest(1))
	repeated, err := monitor.TakeRecovered(t.Context())
	require.NoError(t, err)
	require.Equal(t, []position.Interval{cluster.partitions[1].Interval}, repeated)
}

func reloadSet(t *testing.T, set *watermark.Set) (loaded *watermark.Set) {
	encoded, err := json.Marshal(set)
	require.NoError(t, cmp.Or(err, json.Unmarshal(encoded, &loaded)))
	return loaded
}

func TestCheckCoversOnlyUsedPartitions(t *testing.T) {
	cluster := newFakeCluster()
	monitor := cluster.start(t, Options{})
	require.NoError(t, cluster.sendRequest(0))
	cluster.isUnavailable[1] = true
	require.NoError(t, monitor.Check(t.Context()))
	cluster.isUnavailable[0] = true
	assert.ErrorIs(t, monitor.Check(t.Context()), kvclient.ErrUnavailable)
	cluster.isUnavailable[0] = false
	cluster.partitions[0].RecoveryEpoch++
	assert.ErrorContains(t, monitor.Check(t.Context()), "recovered")
}

func TestWriterTakesEachRecoveryOnce(t *testing.T) {
	cluster := newFakeCluster()
	monitor := cluster.start(t, Options{CanRedo: true})
	require.NoError(t, cluster.sendRequest(0))
	for range 2 {
		cluster.partitions[0].RecoveryEpoch++
		for _, expected := range [][]position.Interval{{cluster.partitions[0].Interval}, nil} {
			actual, err := monitor.TakeRecovered(t.Context())
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	}
}

func TestRestoreFailsAReaderForeverAndAWriterOnce(t *testing.T) {
	for _, canRedo := range []bool{false, true} {
		cluster := newFakeCluster()
		saved := cluster.start(t, Options{CanRedo: canRedo}).Summarize()
		cluster.startBranch(0, pb.HeadVerdict_HEAD_VERDICT_LOST)
		saved = cluster.start(t, Options{CanRedo: canRedo, Saved: saved}).Summarize()
		for range 2 {
			require.ErrorContains(t, cluster.sendRequest(1), "versions went back")
		}
		cluster.start(t, Options{CanRedo: canRedo, Saved: saved})
		assert.Equal(t, canRedo, cluster.sendRequest(1) == nil)
	}
}

func (c *fakeCluster) VerifyHead(_ context.Context, p position.Position, head watermark.Head) (watermark.Watermark, pb.HeadVerdict, error) {
	c.verificationCount.Add(1)
	index := 0
	if c.partitions[1].Interval.Contains(p) {
		index = 1
	}
	return c.getWatermark(index), c.verdicts[head.BranchID], nil
}

// startBranch makes the partition's next writes those of a new leader, which gives its previous branch verdict.
func (c *fakeCluster) startBranch(index int, verdict pb.HeadVerdict) {
	partition := &c.partitions[index]
	c.verdicts[partition.Head.BranchID] = verdict
	partition.NextVersion += 1000
	partition.Head = watermark.Head{BranchID: rand.Uint64(), Version: partition.NextVersion}
}

func TestRestoreIsNoticedAfterTheCounterHasRisenAgain(t *testing.T) {
	for _, isResumed := range []bool{false, true} {
		cluster := newFakeCluster()
		monitor := cluster.start(t, Options{})
		cluster.startBranch(0, pb.HeadVerdict_HEAD_VERDICT_CONTAINED)
		cluster.startBranch(1, pb.HeadVerdict_HEAD_VERDICT_UNKNOWN)
		for range 3 {
			require.NoError(t, cmp.Or(cluster.sendRequest(0), cluster.sendRequest(1)))
		}
		require.EqualValues(t, 2, cluster.verificationCount.Load(), "one for each change of leader")
		cluster.startBranch(0, pb.HeadVerdict_HEAD_VERDICT_LOST)
		if isResumed {
			cluster.start(t, Options{Saved: reloadSet(t, monitor.Summarize())})
		}
		assert.ErrorContains(t, cluster.sendRequest(0), archive.FormatInterval(cluster.partitions[0].Interval)+": its versions went back")
	}
}

func TestCheckpointKeepsTheHeadOfEveryPartition(t *testing.T) {
	const partitionCount = 600
	cluster := newFakeCluster()
	cluster.isUnavailable = [2]bool{true, true}
	monitor := cluster.start(t, Options{})
	for index := range uint64(partitionCount) {
		w := cluster.getWatermark(0)
		w.Interval, w.IsHeadShared = position.Segment(index, partitionCount), true
		w.Head.BranchID, w.HeadPosition = index+1, w.Interval.Start
		require.NoError(t, cluster.observer(w))
	}
	restored := watermark.Watermark{Interval: position.All(), HeadPosition: position.Start(), IsHeadShared: true}
	assert.Len(t, monitor.Summarize().ListHeadsToVerify(restored), partitionCount)
}

func TestExactMonitorTakesEachUnprovenIntervalOnce(t *testing.T) {
	cluster := newFakeCluster()
	monitor := cluster.start(t, Options{IsExact: true})
	for _, verdict := range []pb.HeadVerdict{pb.HeadVerdict_HEAD_VERDICT_LOST, pb.HeadVerdict_HEAD_VERDICT_UNKNOWN} {
		cluster.startBranch(0, pb.HeadVerdict_HEAD_VERDICT_CONTAINED)
		cluster.startBranch(1, verdict)
		for _, expected := range [][]position.Interval{{cluster.partitions[1].Interval}, {}} {
			actual, err := monitor.TakeRollbacks(t.Context())
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
		require.NoError(t, monitor.Check(t.Context()))
	}
}

// recoveringCluster recovers its second partition during FetchAvailableWatermarks, and its routes then show that.
type recoveringCluster struct{ *fakeCluster }

func (c recoveringCluster) FetchAvailableWatermarks(ctx context.Context, intervals ...position.Interval) []watermark.Watermark {
	c.partitions[1].RecoveryEpoch, c.partitions[1].MaxRecoveryTime = 4, time.Now().Add(time.Second)
	return c.fakeCluster.FetchAvailableWatermarks(ctx, intervals...)
}

func (c recoveringCluster) ListKnownWatermarks(interval position.Interval) (watermarks []watermark.Watermark) {
	for _, partition := range c.partitions {
		watermarks = append(watermarks, watermark.Watermark{Interval: partition.Interval.Intersect(interval), RecoveryEpoch: partition.RecoveryEpoch})
	}
	return watermarks
}

func TestReaderFailsAfterARecoveryDuringItsInitialQueries(t *testing.T) {
	for _, isUnavailable := range []bool{false, true} {
		cluster := recoveringCluster{newFakeCluster()}
		cluster.isUnavailable[1] = isUnavailable
		Start(t.Context(), cluster, Options{Interval: position.All()})
		require.NoError(t, cluster.sendRequest(0))
		assert.ErrorContains(t, cluster.sendRequest(1), "recovered", "isUnavailable=%t", isUnavailable)
		Start(t.Context(), cluster, Options{Interval: position.All()})
		assert.NoError(t, cluster.sendRequest(1), "a new replica of a known recovery")
	}
}
