package kvclient_test

import (
	"context"
	"encoding/json"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
)

// scanToCheckpoint finishes the scan of resumed, or a new one, and returns its checkpoint as stored.
func scanToCheckpoint(t *testing.T, c *kvclient.Client, resumed *kvclient.Checkpoint) (checkpoint *kvclient.Checkpoint) {
	var stored []byte
	require.NoError(t, c.ScanParallel(t.Context(), kvclient.ParallelOptions{Workers: 1, Checkpoint: resumed},
		func(_ context.Context, page *kvclient.Page) (err error) {
			stored, err = json.Marshal(page.Checkpoint())
			return err
		}))
	require.NoError(t, json.Unmarshal(stored, &checkpoint))
	return checkpoint
}

func requireRollbacks(t *testing.T, c *kvclient.Client, checkpoint *kvclient.Checkpoint, expected ...watermark.Rollback) {
	t.Helper()
	rollbacks, err := c.FindRollbacks(t.Context(), checkpoint)
	require.NoError(t, err)
	require.Equal(t, expected, rollbacks)
}

func TestCheckpointShowsWhatWasRolledBackAfterItWasRead(t *testing.T) {
	runWithMockCluster(t, 3, 4, func(t *testing.T, m *mockCluster) {
		m.loadKeys("key", 1000)
		m.setLastVersion(5000)
		m.recoverPartition(position.Start())
		c := m.newClient(t)
		checkpoint := scanToCheckpoint(t, c, nil)

		recovered := position.Segment(5, 8)
		m.splitPartition(recovered.Start, 1, 2, 3)
		requireRollbacks(t, c, checkpoint)
		m.recoverPartition(recovered.Start)
		requireRollbacks(t, c, checkpoint, watermark.Rollback{Interval: recovered, Cause: watermark.CauseRecovery})

		checkpoint.Unread = append(checkpoint.Unread, recovered)
		checkpoint = scanToCheckpoint(t, c, checkpoint)
		requireRollbacks(t, c, checkpoint)

		m.setLastVersion(4999)
		requireRollbacks(t, c, checkpoint, watermark.Rollback{Interval: position.All()})
	})
}

func TestCheckpointOfTheFirstReleaseResumes(t *testing.T) {
	runWithMockCluster(t, 3, 4, func(t *testing.T, m *mockCluster) {
		stored, err := json.Marshal(map[string]any{
			"format_version": 1, "cluster_id": mockClusterID, "interval": position.All(), "start_time": time.Now(),
			"unread": []position.Interval{position.Segment(1, 2)},
		})
		require.NoError(t, err)
		var checkpoint kvclient.Checkpoint
		require.NoError(t, json.Unmarshal(stored, &checkpoint))
		c := m.newClient(t)
		finished := scanToCheckpoint(t, c, &checkpoint)
		requireRollbacks(t, c, finished)
		m.recoverPartition(position.Start())
		requireRollbacks(t, c, finished, watermark.Rollback{Interval: position.Segment(0, 4), Cause: watermark.CauseRecovery})
	})
}

// Release 0.2.0 stored only counters, each the lowest of several partitions.
func TestCheckpointOfTheSecondReleaseShowsARestoreOfEachPartition(t *testing.T) {
	runWithMockCluster(t, 3, 4, func(t *testing.T, m *mockCluster) {
		stored, err := json.Marshal(map[string]any{
			"format_version": 2, "cluster_id": mockClusterID, "interval": position.All(), "start_time": time.Now(), "unread": []int{},
			"watermarks": []any{map[string]any{"interval": position.All(), "next_version": "90"}},
		})
		require.NoError(t, err)
		var checkpoint kvclient.Checkpoint
		require.NoError(t, json.Unmarshal(stored, &checkpoint))
		m.enableHistories(position.Interval{})
		c, lost, addHead := m.newClient(t), position.Segment(2, 4), m.editWatermark
		requireRollbacks(t, c, &checkpoint)
		m.editWatermark = func(w *pb.Watermark) *pb.Watermark {
			if interval, _ := pb.DecodeInterval(w.Start, w.End); interval == lost {
				w.NextVersion = 89
			}
			return addHead(w)
		}
		requireRollbacks(t, c, &checkpoint, watermark.Rollback{Interval: lost})
	})
}

func TestObserverSeesTheHeadsOfWritesAndCanFailCalls(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		m.enableHistories(position.Interval{})
		c, startTime := m.newClient(t), time.Now()
		var observed watermark.Watermark
		var observerErr error
		c.SetWatermarkObserver(func(w watermark.Watermark) error {
			observed = w
			return observerErr
		})
		_, err := c.Batch(t.Context(), []kvclient.Mutation{{Key: []byte("a")}, {Key: []byte("b")}})
		require.NoError(t, err)
		require.Equal(t, watermark.Head{BranchID: 1, Version: 101}, observed.Head)
		require.Equal(t, position.All(), observed.Interval)
		require.Equal(t, startTime, observed.SendTime)

		observerErr = errors.New("rolled back")
		_, err = c.Put(t.Context(), testKey, nil)
		require.ErrorIs(t, err, observerErr)
		require.ErrorIs(t, err, kvclient.ErrOutcomeUnknown)
		_, err = c.ReadPage(t.Context(), position.Start(), kvclient.ScanOptions{})
		require.ErrorIs(t, err, observerErr)
	})
}

func TestCheckpointFormatWithWatermarksIsStable(t *testing.T) {
	const all = `{"start":"t1.AAAAAAAAAAAAu-Voow","end":"t1.AaAW0FI"}`
	const stored = `{"format_version":2,"cluster_id":"a","interval":` + all + `,"prefix":"YQ==","keys_only":true,
		"start_time":"2027-01-08T09:40:02Z","unread":[],
		"watermarks":[{"interval":` + all + `,"recovery_epoch":"65540","next_version":"1099511627790","recovered":true,"restored":true}]}`
	var checkpoint kvclient.Checkpoint
	require.NoError(t, json.Unmarshal([]byte(stored), &checkpoint))
	require.Equal(t, []watermark.Rollback{{Interval: position.All(), Cause: watermark.CauseRecovery}}, checkpoint.Watermarks.ListRollbacks(position.All()))
	encoded, err := json.Marshal(checkpoint)
	require.NoError(t, err)
	require.JSONEq(t, stored, string(encoded))
}

// A node takes the watermark before it opens the view, so a page can hold a write of the left side of a later split.
func TestWriteAfterASplitDuringAPageIsNoRollback(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		const parentNextVersion, leftNextVersion = 100, 200
		first := position.OfKey([]byte(m.loadKeys("key", 1000)[0]))
		m.records[first] = kvclient.Record{Key: m.records[first].Key, Version: leftNextVersion - 1}
		m.setLastVersion(parentNextVersion - 1)
		split := sync.OnceFunc(func() { m.splitPartition(position.Segment(1, 2).Start, 1, 2, 3) })
		m.sendPage = func(conn *wire.Conn, request *pb.PageRequest, header *pb.PageHeader, body []byte) error {
			split()
			return writePage(conn, request, header, body)
		}
		var isRestored atomic.Bool
		m.editWatermark = func(w *pb.Watermark) *pb.Watermark {
			if interval, _ := pb.DecodeInterval(w.Start, w.End); interval == position.Segment(0, 2) && !isRestored.Load() {
				w.NextVersion = leftNextVersion
			}
			return w
		}
		c := m.newClient(t)
		checkpoint := scanToCheckpoint(t, c, nil)
		requireRollbacks(t, c, checkpoint)

		isRestored.Store(true)
		requireRollbacks(t, c, checkpoint, watermark.Rollback{Interval: position.Segment(0, 2)})
	})
}

// A node selects the replica before its read barrier, and answers for the left side if that splits meanwhile.
func TestWatermarkQueryIsRepeatedAfterASplitDuringIt(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		right, c := position.Segment(1, 2), m.newClient(t)
		m.splitPartition(right.Start, 1, 2, 3)
		var hasAnswered atomic.Bool
		m.editWatermark = func(w *pb.Watermark) *pb.Watermark {
			if !hasAnswered.Swap(true) {
				w.Start, w.End = position.Start().Encode(), right.Start.Encode()
			}
			return w
		}
		watermarks, err := c.FetchWatermarks(t.Context(), right)
		require.NoError(t, err)
		require.Len(t, watermarks, 1)
		require.Equal(t, right, watermarks[0].Interval)
	})
}
