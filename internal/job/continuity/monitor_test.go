package continuity

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// fakeCluster has two partitions.
type fakeCluster struct {
	partitions    [2]watermark.Watermark
	isUnavailable [2]bool
	observer      kvclient.WatermarkObserver
}

func newFakeCluster() *fakeCluster {
	c := &fakeCluster{}
	for i := range c.partitions {
		c.partitions[i] = watermark.Watermark{Interval: position.Segment(uint64(i), 2), RecoveryEpoch: 3, NextVersion: 100}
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

func (c *fakeCluster) ListKnownWatermarks(interval position.Interval) []watermark.Watermark {
	return []watermark.Watermark{{Interval: interval, RecoveryEpoch: 3}}
}

func TestReaderFailsOnlyIfItReadsAfterTheRecovery(t *testing.T) {
	cluster := newFakeCluster()
	cluster.isUnavailable[1] = true
	monitor := cluster.start(t, Options{})
	cluster.isUnavailable[1], cluster.partitions[1].RecoveryEpoch = false, 4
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

func TestCheckCoversOnlyUsedPartitions(t *testing.T) {
	cluster := newFakeCluster()
	monitor := cluster.start(t, Options{})
	require.NoError(t, cluster.sendRequest(0))
	cluster.isUnavailable[1] = true
	require.NoError(t, monitor.Check(t.Context()))
	cluster.partitions[0].RecoveryEpoch++
	assert.ErrorContains(t, monitor.Check(t.Context()), "recovered")
	cluster.isUnavailable[0] = true
	assert.ErrorIs(t, monitor.Check(t.Context()), kvclient.ErrUnavailable)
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
		cluster.partitions[0].NextVersion--
		saved = cluster.start(t, Options{CanRedo: canRedo, Saved: saved}).Summarize()
		for range 2 {
			require.ErrorContains(t, cluster.sendRequest(1), "versions went back")
		}
		cluster.partitions[0].NextVersion += 1000
		cluster.start(t, Options{CanRedo: canRedo, Saved: saved})
		assert.Equal(t, canRedo, cluster.sendRequest(1) == nil)
	}
}
