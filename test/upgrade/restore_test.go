package upgrade

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"iter"
	"net/http"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/release"
	"github.com/telwick/telwick/test/testcluster"
)

const restoredRecordCount = 200

// restoreCluster is a cluster whose disks are restored while readers are open.
type restoreCluster struct {
	*testcluster.Cluster
	disks *jobtest.TestCluster
}

func newRestoreCluster(cluster *testcluster.Cluster) restoreCluster {
	return restoreCluster{cluster, &jobtest.TestCluster{Cluster: cluster.Cluster}}
}

func (c restoreCluster) importRecords(t *testing.T, b build, prefix string, count, valueSize int) {
	var lines []byte
	for _, key := range testcluster.MakeKeys(prefix, count) {
		line, err := json.Marshal(map[string]string{"key": key, "value": string(slices.Repeat([]byte("v"), valueSize))})
		require.NoError(t, err)
		lines = append(append(lines, line...), '\n')
	}
	path := t.TempDir() + "/records.jsonl"
	require.NoError(t, os.WriteFile(path, lines, 0o600))
	b.requireSuccess(t, c.Cluster, "import", path, "--checkpoint", path+".checkpoint")
}

func (c restoreCluster) waitUntilReady(t *testing.T) {
	for _, node := range c.Nodes() {
		testcluster.WaitUntilReady(t, node)
	}
}

// restoreDisks also raises the version counters above the lost values, so that only a head shows the loss.
func (c restoreCluster) restoreDisks(t *testing.T) {
	c.disks.RestoreDisks(t)
	c.waitUntilReady(t)
	c.importRecords(t, getRelease(t, release.Third), "later", 10*restoredRecordCount, 1)
}

// startReaders returns, for each kind of reader, a function that finishes it and reports whether it has noticed a restore.
func (c restoreCluster) startReaders(t *testing.T) map[string]func() bool {
	store, errStopped := c.NewClient(t, client.Config{}), errors.New("stopped")
	var checkpoint *client.Checkpoint
	require.ErrorIs(t, store.ScanParallel(t.Context(), client.ParallelOptions{Workers: 1}, func(_ context.Context, page *client.Page) error {
		checkpoint = page.Checkpoint()
		return errStopped
	}), errStopped)
	readPage, stop := iter.Pull2(store.ScanPages(t.Context(), client.ScanOptions{PageRecords: 10}))
	t.Cleanup(stop)
	_, err, _ := readPage()
	require.NoError(t, err)
	monitor := continuity.Start(t.Context(), c.NewInternalClient(t), continuity.Options{Interval: position.All()})
	monitor.MarkUsed(position.All())
	require.NoError(t, monitor.Check(t.Context()))
	return map[string]func() bool{
		"FindRollbacks": func() bool {
			intervals, err := store.FindRollbacks(t.Context(), checkpoint)
			require.NoError(t, err)
			return len(intervals) > 0
		},
		"ScanPages": func() bool {
			for {
				if _, err, hasPage := readPage(); err != nil || !hasPage {
					return errors.Is(err, client.ErrRolledBack)
				}
			}
		},
		"the monitor of the jobs": func() bool { return errors.As(monitor.Check(t.Context()), new(*continuity.RollbackError)) },
	}
}

// sendHistoryRequest returns the status, and decodes the body into response.
func sendHistoryRequest(t *testing.T, node *localcluster.Node, target, history string, response any) (status int) {
	request, err := http.NewRequest(http.MethodGet, node.GetURL(target), nil)
	require.NoError(t, err)
	request.Header.Set("Telwick-History", history)
	reply, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer reply.Body.Close()
	require.NoError(t, json.NewDecoder(reply.Body).Decode(response))
	return reply.StatusCode
}

// fetchHTTPHistories returns a function that presents both kinds of histories of issuer to every node.
func (c restoreCluster) fetchHTTPHistories(t *testing.T, issuer *localcluster.Node) (requireStatus func(expected int)) {
	var list struct{ Histories []struct{ History string } }
	var page struct{ History string }
	require.Equal(t, http.StatusOK, sendHistoryRequest(t, issuer, "/v1/histories?segment=0/2", "", &list))
	require.Equal(t, http.StatusOK, sendHistoryRequest(t, issuer, "/v1/scan?limit=1", "none", &page))
	require.Len(t, list.Histories, 1)
	return func(expected int) {
		for _, node := range c.Nodes() {
			for target, history := range map[string]string{"/v1/histories/verify?history=" + list.Histories[0].History: "", "/v1/scan?limit=1": page.History} {
				assert.Equal(t, expected, sendHistoryRequest(t, node, target, history, &struct{}{}), "%.20s from %s to %s", target, issuer.Binary, node.Binary)
			}
		}
	}
}

func (c restoreCluster) checkRestoreIsNoticed(t *testing.T) {
	readers := c.startReaders(t)
	var httpChecks []func(int)
	for _, issuer := range c.Nodes() {
		requireStatus := c.fetchHTTPHistories(t, issuer)
		requireStatus(http.StatusOK)
		httpChecks = append(httpChecks, requireStatus)
	}
	c.restoreDisks(t)
	for name, hasNoticedRestore := range readers {
		assert.True(t, hasNoticedRestore(), name)
	}
	for _, requireStatus := range httpChecks {
		requireStatus(http.StatusPreconditionFailed)
	}
}

// startFirstReleaseCluster returns a cluster with writes that its snapshot lacks.
func startFirstReleaseCluster(t *testing.T) restoreCluster {
	first := getRelease(t, release.First)
	c := newRestoreCluster(startCluster(t, first))
	for _, node := range c.Nodes() {
		node.ExtraArguments = []string{"--memory", "256MiB"}
	}
	c.importRecords(t, first, "kept", restoredRecordCount, 1)
	c.disks.SnapshotDisks(t)
	c.waitUntilReady(t)
	// This fills a memtable, so that the upgraded nodes start their histories within the last term.
	c.importRecords(t, first, "lost", 4*restoredRecordCount, 60_000)
	first.requireSuccess(t, c.Cluster, "cluster", "check") // Every replica has applied the records.
	return c
}

func TestReadersNoticeARestoreOfDataOfTheFirstRelease(t *testing.T) {
	t.Parallel()
	_, current := getBuilds(t)
	c := startFirstReleaseCluster(t)
	upgradeAtOnce(t, c.Cluster, current)
	waitForNewestLevel(t, c.Cluster, current)
	store := c.NewInternalClient(t)
	testcluster.WaitUntil(t, "every partition has a shared head without a write", func() bool {
		watermarks, err := store.FetchWatermarks(t.Context(), position.All())
		require.NoError(t, err)
		return !slices.ContainsFunc(watermarks, func(w watermark.Watermark) bool { return !w.IsHeadShared })
	})
	c.checkRestoreIsNoticed(t)
}

// startMixedCluster returns a cluster with upgradedCount nodes of this build, and writes that its snapshot lacks.
func startMixedCluster(t *testing.T, upgradedCount int) (c restoreCluster) {
	released, current := getBuilds(t)
	c = newRestoreCluster(startCluster(t, released))
	c.importRecords(t, released, "kept", restoredRecordCount, 1)
	for _, node := range c.Nodes()[:upgradedCount] {
		node.Binary = current.binary
	}
	c.disks.SnapshotDisks(t)
	c.waitUntilReady(t)
	c.importRecords(t, released, "lost", restoredRecordCount, 1)
	return c
}

func TestReadersNoticeARestoreBesideNodesOfTheRelease(t *testing.T) {
	t.Parallel()
	c := startMixedCluster(t, 1)
	c.checkRestoreIsNoticed(t)
}

func TestReadersNoticeARestoreOfPartitionsWithoutAnUpgradedReplica(t *testing.T) {
	t.Parallel()
	c := startMixedCluster(t, 0)
	c.checkRestoreIsNoticed(t)
}

func TestFindRollbacksReportsTheLossOfWritesThatAnOldReplicaServedDuringTheScan(t *testing.T) {
	t.Parallel()
	released, current := getBuilds(t)
	c := newRestoreCluster(startCluster(t, released))
	c.importRecords(t, released, "kept", restoredRecordCount, 1)
	c.Nodes()[0].Binary = current.binary
	c.disks.SnapshotDisks(t)
	c.waitUntilReady(t)
	changeLeadersAndWrite := sync.OnceFunc(func() {
		c.RestartAll(t)
		require.NoError(t, c.Nodes()[0].Terminate()) // The old nodes take every leadership.
		c.importRecords(t, released, "lost", restoredRecordCount, 1)
		startNode(t, c.Nodes()[0], current)
	})
	store := c.NewClient(t, client.Config{})
	var checkpoint *client.Checkpoint
	var lostPositions []position.Position
	options := client.ParallelOptions{ScanOptions: client.ScanOptions{PageRecords: 10}, Workers: 1}
	require.NoError(t, store.ScanParallel(t.Context(), options, func(_ context.Context, page *client.Page) error {
		changeLeadersAndWrite()
		for _, record := range page.Records {
			if bytes.HasPrefix(record.Key, []byte("lost")) {
				lostPositions = append(lostPositions, position.OfKey(record.Key))
			}
		}
		checkpoint = page.Checkpoint()
		return nil
	}))
	c.restoreDisks(t)
	intervals, err := store.FindRollbacks(t.Context(), checkpoint)
	require.NoError(t, err)
	require.NotEmpty(t, lostPositions)
	require.Empty(t, slices.DeleteFunc(lostPositions, position.NewSet(intervals...).Contains), "positions of lost records outside %v", intervals)
}

func TestJobPassesALateFirstAnswerOfVotersOfTheRelease(t *testing.T) {
	t.Parallel()
	released, current := getBuilds(t)
	cluster := testcluster.Start(t, localcluster.Config{Binary: released.binary, NodeCount: 4, PartitionCount: 1})
	released.requireSuccess(t, cluster, "cluster", "set", "balancer", "off")
	var voters []*localcluster.Node
	partition := cluster.LocatePartition(t, "key")
	for nodeID, node := range cluster.MapNodes(t) {
		if slices.Contains(partition.Replicas, nodeID) {
			voters = append(voters, node)
		} else {
			require.NoError(t, node.Terminate())
			startNode(t, node, current)
		}
	}
	store := cluster.NewInternalClient(t)
	_, err := store.FetchWatermarks(t.Context(), position.All())
	require.NoError(t, err)
	require.NoError(t, errors.Join(voters[0].Pause(), voters[1].Pause()))
	monitor := continuity.Start(t.Context(), store, continuity.Options{Interval: position.All()})
	defer monitor.Stop()
	monitor.MarkUsed(position.All())
	time.Sleep(2 * watermark.InitialTimeout)
	require.NoError(t, errors.Join(voters[0].Resume(), voters[1].Resume()))
	require.NoError(t, monitor.Check(t.Context()))
}
