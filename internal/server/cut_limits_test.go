package server_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/virtualcluster"
)

const allNodes = -1

// stepDelays delays the node at index nodeIndex, or allNodes, at a point.
type stepDelays struct {
	nodeIndex, point, delay atomic.Int64
	// startedCount gives each node its index.
	startedCount int64
}

func (d *stepDelays) configure(config *server.Config) {
	index := d.startedCount
	d.startedCount++
	config.Hooks = &testhook.Hooks{OnPoint: func(point testhook.Point) {
		if selected := d.nodeIndex.Load(); (selected == index || selected == allNodes) && int64(point) == d.point.Load() {
			time.Sleep(time.Duration(d.delay.Load()))
		}
	}}
}

func (d *stepDelays) set(nodeIndex int64, point testhook.Point, delay time.Duration) {
	d.nodeIndex.Store(nodeIndex)
	d.point.Store(int64(point))
	d.delay.Store(int64(delay))
}

func TestNodeThatFreezesInAPauseDelaysOtherWritesBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delays stepDelays
		c := startCutCluster(t, 4, 8, delays.configure)
		m := c.startMovers(8)
		delays.set(3, testhook.BeforeCutPause, 5*time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err := c.Store.CreateCut(ctx, kvclient.CutOptions{})
		require.ErrorIs(t, err, kvclient.ErrCutUnavailable)
		delays.set(3, testhook.BeforeCutPause, 0)
		time.Sleep(500 * time.Millisecond)
		m.requireConsistent(t, c.readCut(c.createCut(kvclient.CutOptions{}).ID))
		m.stop()
		require.Less(t, slices.Max(m.maxLatencies), 150*time.Millisecond)
	})
}

func TestPauseEndsWithoutTheController(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delays stepDelays
		c := startCutCluster(t, 3, 6, delays.configure)
		m := c.startMovers(8)
		delays.set(2, testhook.BeforeCutResume, 500*time.Millisecond)
		time.AfterFunc(100*time.Millisecond, func() { delays.set(2, testhook.BeforeCutResume, 0) })
		m.requireConsistent(t, c.readCut(c.createCut(kvclient.CutOptions{}).ID))
		m.stop()
		require.EqualValues(t, 1, c.sumMetric("telwick_cut_pause_timeouts_total"))
		require.Less(t, slices.Max(m.maxLatencies), 150*time.Millisecond)
	})
}

func TestSlowNodePausesFirstAndAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 30 * time.Millisecond
		var delays stepDelays
		c := startCutCluster(t, 4, 8, delays.configure)
		status, err := c.Admin.GetStatus(t.Context())
		require.NoError(t, err)
		slowIndex := status.SystemPartition.Leader % 4
		delays.set(int64(slowIndex), testhook.BeforeCutStep, delay)
		c.createCut(kvclient.CutOptions{})
		for index, node := range c.Nodes {
			if seconds := c.readMetric(node, "telwick_cut_pause_duration_seconds_sum"); index == int(slowIndex) {
				require.GreaterOrEqual(t, seconds, delay.Seconds())
			} else {
				require.Less(t, seconds, delay.Seconds()/3)
			}
		}
	})
}

func TestPausesTakeASmallShareOfTheTime(t *testing.T) {
	for name, test := range map[string]struct {
		options  kvclient.CutOptions
		maxShare float64
	}{
		"own":    {kvclient.CutOptions{TTL: time.Second}, 0.011},
		"shared": {kvclient.CutOptions{TTL: time.Second, MaxSharedAge: time.Millisecond}, 0.0025},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const duration = 200 * time.Second
				var delays stepDelays
				c := startCutCluster(t, 3, 3, delays.configure)
				delays.set(0, testhook.BeforeCutResume, 50*time.Millisecond)
				var pausedSeconds float64
				// The first round uses up the burst.
				for _, length := range []time.Duration{20 * time.Second, duration} {
					pausedSeconds = -c.readMetric(c.Nodes[0], "telwick_cut_pause_duration_seconds_sum")
					for startTime := time.Now(); time.Since(startTime) < length; {
						c.createCut(test.options)
					}
					pausedSeconds += c.readMetric(c.Nodes[0], "telwick_cut_pause_duration_seconds_sum")
				}
				require.InDelta(t, 0.75*test.maxShare, pausedSeconds/duration.Seconds(), 0.25*test.maxShare)
			})
		})
	}
}

func TestNumberOfCutsIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCutCluster(t, 3, 1)
		var last kvclient.Cut
		for range 256 {
			last = c.createCut(kvclient.CutOptions{})
		}
		_, err := c.Store.CreateCut(t.Context(), kvclient.CutOptions{})
		require.ErrorIs(t, err, kvclient.ErrNoRoomForCut)
		require.NoError(t, c.Store.DeleteCut(t.Context(), last.ID))
		c.createCut(kvclient.CutOptions{})
	})
}

// measuredDisk has the free space that the node's store leaves of size.
type measuredDisk struct {
	vfs.FS
	size int64
}

func (d measuredDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	freeBytes := d.size
	for _, directory := range []string{"/data/v1/store/blocks", "/data/v1/store/pebble"} {
		names, _ := d.List(directory) // It does not exist at first.
		for _, name := range names {
			if info, err := d.Stat(d.PathJoin(directory, name)); err == nil {
				freeBytes -= info.Size()
			}
		}
	}
	return vfs.DiskUsage{TotalBytes: uint64(d.size), AvailBytes: uint64(max(freeBytes, 0))}, nil
}

// putRandomValues writes size incompressible bytes under the same keys each time, at 1 MB/s.
func (c *testCluster) putRandomValues(size int) { c.putRandomValuesIn(position.All(), size) }

// putRandomValuesIn is putRandomValues for the keys in interval.
func (c *testCluster) putRandomValuesIn(interval position.Interval, size int) {
	const valueSize = 50_000
	for i, remainingCount := 0, size/valueSize; remainingCount > 0; i++ {
		key := fmt.Append(nil, "random", i)
		if !interval.Contains(position.OfKey(key)) {
			continue
		}
		remainingCount--
		value := make([]byte, valueSize)
		_, _ = rand.Read(value)
		_, err := c.Store.Put(c.Context(), key, value)
		require.NoError(c, err)
		time.Sleep(50 * time.Millisecond)
	}
}

func TestCutNeverMakesAPutFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const diskSize, dataSize = 50 << 20, 20 << 20
		c := startCutCluster(t, 3, 2, func(config *server.Config) { config.FS = measuredDisk{config.FS, diskSize} })
		c.putRandomValues(dataSize)
		time.Sleep(2 * time.Minute)
		_, err := c.Store.CreateCut(t.Context(), kvclient.CutOptions{})
		require.ErrorIs(t, err, kvclient.ErrNoRoomForCut)
		require.ErrorContains(t, err, "copies of its store")
		status, body := c.Send(c.Nodes[0], http.MethodPost, "/v1/cuts")
		require.Equal(t, http.StatusServiceUnavailable, status)
		require.Contains(t, body, `"code":"disk_full"`)

		expected, cut := c.readCut(""), c.createCut(kvclient.CutOptions{IsShort: true})
		// A rewrite of every file would leave no room for the pins, so only one partition changes.
		c.putRandomValuesIn(position.Segment(0, 2), dataSize/10)
		time.Sleep(time.Minute)
		require.Equal(t, expected, c.readCut(cut.ID))
		var pinnedBytes int64 // Whether one node has replaced a file of the cut depends on the time of its last rewrite.
		for _, node := range c.GetStatusAfter(0).Nodes {
			pinnedBytes += int64(node.PinnedBytes)
			require.InDelta(t, c.readMetric(c.Nodes[node.ID-1], "telwick_disk_free_bytes")+float64(node.PinnedBytes), node.DiskFreeBytes, 100_000)
		}
		require.Greater(t, pinnedBytes, int64(300_000))
		require.Zero(t, c.sumMetric("telwick_cut_evictions_total"))

		c.putRandomValues(dataSize)
		time.Sleep(time.Minute)
		c.requireCutLost(cut.ID)
		require.EqualValues(t, 3, c.sumMetric("telwick_cut_evictions_total"))
		_, metrics := c.Send(c.Nodes[0], http.MethodGet, "/metrics")
		require.NotContains(t, metrics, `telwick_request_errors_total{code="disk_full"}`)
	})
}

func TestDamagedPinLeavesTheReplicaInService(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockDirectory = "/data/v1/store/blocks"
		c := startCutCluster(t, 3, 1)
		c.putRandomValues(500_000)
		time.Sleep(2 * time.Minute)
		leader := c.Nodes[c.ListDataPartitions()[0].Leader-1]
		expected, cut, pinnedNames := c.readCut(""), c.createCut(kvclient.CutOptions{}), virtualcluster.ListNames(t, leader.Disk, blockDirectory, "")
		c.putRandomValues(500_000)
		time.Sleep(2 * time.Minute)
		for _, name := range pinnedNames {
			if info, err := leader.Disk.Stat(blockDirectory + "/" + name); err == nil && info.Size() > 100_000 {
				file, err := leader.Disk.OpenReadWrite(blockDirectory+"/"+name, vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				_, err = file.WriteAt(make([]byte, 64), 70_000)
				require.NoError(t, err)
				require.NoError(t, file.Close())
			}
		}
		require.Equal(t, expected, c.readCut(cut.ID))
		require.EqualValues(t, 1, c.readMetric(leader, "telwick_cut_pins_damaged_total"))
		require.Len(t, c.readCut(""), len(expected))
		require.Zero(t, c.sumMetric("telwick_replicas_damaged_total"))
	})
}

func TestDeletedValueLeavesEveryDiskWithinPurgeAfterBesideCuts(t *testing.T) {
	for _, maxCutAge := range []string{"auto", "1h"} {
		t.Run(maxCutAge, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const purgeAfter = 60 * time.Second
				c := startCutCluster(t, 3, 2)
				require.NoError(t, c.Admin.SetSetting(t.Context(), "purge-after", purgeAfter.String()))
				require.NoError(t, c.Admin.SetSetting(t.Context(), "max-cut-age", maxCutAge))
				for round := range 5 {
					values := c.PutTraceableValues()
					time.Sleep(time.Duration(round) * purgeAfter / 7)
					earlier := c.createCut(kvclient.CutOptions{})
					for i := range values {
						require.NoError(t, c.Store.Delete(t.Context(), virtualcluster.FormatTraceableKey(i)))
					}
					require.Contains(t, c.readCut(earlier.ID), string(virtualcluster.FormatTraceableKey(0)))
					// Each later cut holds whatever files still have the values.
					for deadline := time.Now().Add(purgeAfter); time.Now().Before(deadline); time.Sleep(min(2*time.Second, time.Until(deadline))) {
						c.createCut(kvclient.CutOptions{})
					}
					for _, node := range c.Nodes {
						require.Zero(t, c.countStoredValues(node, values), "round %d", round)
					}
				}
			})
		})
	}
}

func TestDecommissionErasesThePinsOfItsNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCutCluster(t, 4, 4)
		values := c.PutTraceableValues()
		expected, cut := c.readCut(""), c.createCut(kvclient.CutOptions{})
		require.NoError(t, c.Admin.Decommission(t.Context(), 4, nil))
		require.Zero(t, c.countStoredValues(c.Nodes[3], values))
		require.Equal(t, expected, c.readCut(cut.ID))
	})
}

func TestCutOutlastsTheDeletionOfEveryRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCutCluster(t, 3, 2)
		c.PutTraceableValues()
		time.Sleep(time.Minute)
		expected, cut := c.readCut(""), c.createCut(kvclient.CutOptions{})
		for key := range expected {
			require.NoError(t, c.Store.Delete(t.Context(), []byte(key)))
		}
		time.Sleep(3 * time.Minute)
		require.Equal(t, expected, c.readCut(cut.ID))
	})
}
