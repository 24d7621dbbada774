package recovery

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestLastPageIsRefusedWhileARestoredClusterStarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := recoverytest.Start[recoveryCluster](t)
		stopNodes := func() {
			for _, node := range c.Nodes {
				require.NoError(t, node.Stop())
			}
		}
		stopNodes()
		snapshots := make([]*virtualcluster.Disk, len(c.Nodes))
		for i, node := range c.Nodes {
			snapshots[i] = virtualcluster.NewDisk()
			_, err := vfs.Clone(node.Disk, snapshots[i], "/data", "/data")
			require.NoError(t, err)
			node.Start()
		}
		_, err := c.Store.Put(t.Context(), []byte("{album}/photo"), nil)
		require.NoError(t, err)
		c.WaitForReadiness(c.Nodes[0], http.StatusOK)
		status, history := c.ReadHistory("{album}", "none")
		require.Equal(t, http.StatusOK, status)

		stopNodes()
		for i, node := range c.Nodes {
			node.Disk, node.Config.FS = snapshots[i], snapshots[i]
		}
		c.Nodes[0].Start()
		started := make(chan struct{})
		defer func() { <-started }()
		time.AfterFunc(3*time.Second, func() {
			defer close(started)
			c.Nodes[1].Start()
			c.Nodes[2].Start()
		})
		time.Sleep(time.Second)
		c.WaitUntil("the page is served or refused", func() bool {
			status, _ = c.ReadHistory("{album}", history)
			return status != http.StatusServiceUnavailable
		})
		require.Equal(t, http.StatusPreconditionFailed, status)
	})
}

func TestHistoryOfAnUnavailablePartitionDelaysOnlyOnePage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, histories := recoverytest.StartOfSize[recoveryCluster](t, 5, 20), map[string]string{}
		for i := range 100 {
			tag := fmt.Sprintf("{%d}", i)
			_, err := c.Store.Put(t.Context(), []byte(tag), nil)
			require.NoError(t, err)
			_, histories[tag] = c.ReadHistory(tag, "none")
		}
		require.NoError(t, c.Nodes[3].Stop())
		require.NoError(t, c.Nodes[4].Stop())
		tagsByStatus := c.FindTagsByPutStatus()
		history := histories[tagsByStatus[http.StatusServiceUnavailable]]
		require.NotContains(t, []string{"", "none"}, history)
		startTime := time.Now()
		for range 10 {
			var status int
			status, history = c.ReadHistory(tagsByStatus[http.StatusOK], history)
			require.Equal(t, http.StatusOK, status)
		}
		require.Less(t, time.Since(startTime), 5*time.Second, "virtual time")
	})
}

type rangeHistory struct {
	position.Interval
	IsComplete bool `json:"is_complete"`
	History    string
}

func (c *recoveryCluster) listHistories(query string) []rangeHistory {
	status, body := c.Send(c.Nodes[0], http.MethodGet, "/v1/histories?"+query)
	require.Equal(c, http.StatusOK, status, body)
	var response struct{ Histories []rangeHistory }
	require.NoError(c, json.Unmarshal([]byte(body), &response))
	return response.Histories
}

func (c *recoveryCluster) verifyHistory(history string) (status int) {
	c.WaitUntil("the history has a verdict", func() bool {
		status, _ = c.Send(c.Nodes[0], http.MethodGet, "/v1/histories/verify?history="+history)
		return status != http.StatusServiceUnavailable
	})
	return status
}

func TestHistoriesShowARestoreThatLosesOneWriteOfManyPartitions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, key := recoverytest.StartOfSize[recoveryCluster](t, 3, 70), []byte("key")
		restoreDisks := c.SnapshotDisks()
		_, err := c.Store.Put(t.Context(), key, nil)
		require.NoError(t, err)
		require.Len(t, c.listHistories("prefix={tag}"), 1)
		histories := c.listHistories("")
		require.Len(t, histories, 2)
		for _, damaged := range []string{"", "h1.", histories[0].History[:200], histories[0].History + "A"} {
			require.Equal(t, http.StatusBadRequest, c.verifyHistory(damaged))
		}

		c.RestartEveryNode(func(*virtualcluster.Node) {})
		for _, history := range histories {
			require.True(t, history.IsComplete)
			require.Equal(t, http.StatusOK, c.verifyHistory(history.History))
		}
		restoreDisks()
		for _, history := range histories {
			expected := map[bool]int{true: http.StatusPreconditionFailed, false: http.StatusOK}[history.Contains(position.OfKey(key))]
			require.Equal(t, expected, c.verifyHistory(history.History))
		}
	})
}

// runAcrossRestore calls start while a partition is unavailable. The function that start returns runs after a
// restart of every node, and after a restore of every disk that loses a write of that partition only.
func runAcrossRestore(t *testing.T, start func(c *recoveryCluster) (isRestoreReported func() bool)) (isReported bool) {
	synctest.Test(t, func(t *testing.T) {
		c := recoverytest.StartOfSize[recoveryCluster](t, 5, 20)
		require.NoError(t, c.Admin.SetSetting(t.Context(), "balancer", "off"))
		restoreDisks := c.SnapshotDisks()
		key := []byte("key")
		for !position.Segment(0, 20).Contains(position.OfKey(key)) {
			key = append(key, '0')
		}
		_, err := c.Store.Put(t.Context(), key, nil)
		require.NoError(t, err)
		stoppedIDs := slices.Sorted(slices.Values(c.FetchStatus().Partitions[0].Replicas))[1:]
		c.StopNodes(stoppedIDs...)
		time.Sleep(5 * time.Second)
		isRestoreReported := start(c)
		c.StartNodes(stoppedIDs...)
		time.Sleep(5 * time.Second)
		c.RestartEveryNode(func(*virtualcluster.Node) {})
		require.False(t, isRestoreReported(), "after a restart")
		restoreDisks()
		isReported = isRestoreReported()
	})
	return isReported
}

func TestHistoriesShowARestoreOfAPartitionThatWasUnavailable(t *testing.T) {
	require.True(t, runAcrossRestore(t, func(c *recoveryCluster) func() bool {
		histories := c.listHistories("timeout_ms=500")
		require.Len(c, histories, 1)
		require.Equal(c, position.All(), histories[0].Interval)
		require.False(c, histories[0].IsComplete)
		status, _ := c.Send(c.Nodes[0], http.MethodGet, "/v1/histories/verify?history="+histories[0].History)
		require.Equal(c, http.StatusServiceUnavailable, status, "while most voters are down")
		return func() bool {
			status := c.verifyHistory(histories[0].History)
			require.Contains(c, []int{http.StatusOK, http.StatusPreconditionFailed}, status)
			return status == http.StatusPreconditionFailed
		}
	}))
}

func TestFindRollbacksNamesARestoredPartitionThatWasUnavailable(t *testing.T) {
	require.True(t, runAcrossRestore(t, func(c *recoveryCluster) func() bool {
		var checkpoint *kvclient.Checkpoint
		errStopped := errors.New("the handler has stopped the scan")
		options := kvclient.ParallelOptions{Workers: 1, ScanOptions: kvclient.ScanOptions{FailsOnRollback: true}}
		require.ErrorIs(c, c.Store.ScanParallel(c.Context(), options, func(_ context.Context, page *kvclient.Page) error {
			checkpoint = page.Checkpoint()
			return errStopped
		}), errStopped)
		return func() bool {
			rollbacks, err := c.Store.FindRollbacks(c.Context(), checkpoint)
			require.NoError(c, err)
			return len(rollbacks) > 0 && rollbacks[0].Interval.Contains(position.Start())
		}
	}))
}

func TestPageBoundsTheTimeOfARecovery(t *testing.T) {
	recoverytest.RunWithMinorityPartition(t, func(c *recoveryCluster) {
		c.StopNodes(1, 2)
		startTime := time.Now()
		c.RecoverCluster()
		endTime := time.Now()
		time.Sleep(time.Minute)
		page, err := c.Store.ReadPage(c.Context(), position.Start(), kvclient.ScanOptions{})
		require.NoError(c, err)
		require.WithinRange(c, page.Watermark.MaxRecoveryTime, startTime, endTime.Add(time.Second))
	})
}

func TestHistoryListIsPartialDuringAnOutageAndHasOnlyEarlierRecoveries(t *testing.T) {
	recoverytest.RunWithMinorityPartition(t, func(c *recoveryCluster) {
		fetchList := func() (list struct {
			IsPartial  bool `json:"is_partial"`
			Recoveries []struct{ Epoch string }
		}) {
			status, body := c.Send(c.Nodes[2], http.MethodGet, "/v1/histories")
			require.Equal(c, http.StatusOK, status, body)
			require.NoError(c, json.Unmarshal([]byte(body), &list))
			return list
		}
		require.False(c, fetchList().IsPartial)
		c.StopNodes(1, 2)
		time.Sleep(5 * time.Second)
		list := fetchList()
		require.True(c, list.IsPartial)
		require.Empty(c, list.Recoveries)
		c.RecoverCluster()
		c.WaitUntil("the partition answers", func() bool { return !fetchList().IsPartial })
		require.Len(c, fetchList().Recoveries, 1)
	})
}

// Either event ends the uptime of every node, and nothing else shows the restore of a partition without a head.
func TestIncompleteHistoryFailsAfterARestoreOrARebootOfEveryNode(t *testing.T) {
	for _, isRestore := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			c := recoverytest.StartOfSize[recoveryCluster](t, 5, 20)
			require.NoError(t, c.Admin.SetSetting(t.Context(), "balancer", "off"))
			restoreDisks := c.SnapshotDisks()
			stoppedIDs := slices.Sorted(slices.Values(c.FetchStatus().Partitions[0].Replicas))[1:]
			c.StopNodes(stoppedIDs...)
			time.Sleep(5 * time.Second)
			history := c.listHistories("")[0].History
			if isRestore {
				restoreDisks()
			} else {
				c.RestartEveryNode(func(node *virtualcluster.Node) { node.Config.Markers = nil })
			}
			// Each pair of nodes is stopped in turn, so each witness is silent at least once.
			statusCounts := map[int]int{}
			for first := uint64(2); first <= 5; first++ {
				for second := first + 1; second <= 5; second++ {
					c.StopNodes(first, second)
					time.Sleep(5 * time.Second)
					status, _ := c.Send(c.Nodes[0], http.MethodGet, "/v1/histories/verify?segment=0/40&history="+history)
					statusCounts[status]++
					c.StartNodes(first, second)
					time.Sleep(5 * time.Second)
				}
			}
			require.Zero(t, statusCounts[http.StatusOK], "%v", statusCounts)
			require.NotZero(t, statusCounts[http.StatusServiceUnavailable], "%v", statusCounts)
			require.Equal(t, http.StatusPreconditionFailed, c.verifyHistory(history))
		})
	}
}

func TestNodeOtherThanTheIssuerServesAPageBesideTheUnavailablePartitionOfItsHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, histories := recoverytest.StartOfSize[recoveryCluster](t, 5, 20), map[string]string{}
		c.WaitForReadiness(c.Nodes[4], http.StatusOK)
		for i := range 100 {
			tag := fmt.Sprintf("{%d}", i)
			_, histories[tag] = c.ReadHistoryFrom(c.Nodes[4], tag, "none")
		}
		require.NoError(t, c.Nodes[3].Stop())
		require.NoError(t, c.Nodes[4].Stop())
		tagsByStatus := c.FindTagsByPutStatus()
		history := histories[tagsByStatus[http.StatusServiceUnavailable]]
		require.NotContains(t, []string{"", "none"}, history)
		status, _ := c.ReadHistory(tagsByStatus[http.StatusOK], history)
		require.Equal(t, http.StatusOK, status)
	})
}

func TestScansContinueAcrossARecoveryWithAQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := recoverytest.StartOfSize[recoveryCluster](t, 5, 20)
		c.PutHistoryKeys("key")
		store := c.NewJobClient()
		defer store.Close()
		startMonitor := func() *continuity.Monitor {
			_, err := store.GetClusterID(t.Context())
			require.NoError(t, err)
			monitor := continuity.Start(t.Context(), store, continuity.Options{Interval: position.All()})
			t.Cleanup(monitor.Stop)
			monitor.MarkUsed(position.All())
			return monitor
		}
		monitors, histories := []*continuity.Monitor{startMonitor()}, c.listHistories("")
		c.StopNodes(1, 2, 3, 4, 5)
		c.StartNodes(1, 2, 3, 4)
		time.Sleep(10 * time.Second)
		monitors, histories = append(monitors, startMonitor()), append(histories, c.listHistories("")...)
		require.False(t, histories[1].IsComplete, "some partitions wait for node 5")
		for _, interval := range c.RecoverCluster().Intervals {
			require.Equal(t, "present", interval.Quorum)
		}
		for index, monitor := range monitors {
			require.NoError(t, monitor.Check(t.Context()))
			require.Equal(t, http.StatusOK, c.verifyHistory(histories[index].History))
		}
	})
}
