package server_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/exportjob"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/virtualcluster"
)

// continuousBackup runs followers in the test's process.
type continuousBackup struct {
	*testCluster
	base               *archive.Export
	basePath, location string
}

type runningFollower struct {
	cancel func()
	done   chan struct{}
	// err may be read once done is closed.
	err error
}

func (c *testCluster) exportBase() *continuousBackup {
	b := &continuousBackup{testCluster: c, basePath: c.TempDir(), location: c.TempDir()}
	var err error
	b.base, _, err = runExport(c.Context(), c.Store, b.basePath, newExportOptions(archive.FormatNative, 0))
	require.NoError(c, err)
	return b
}

func (b *continuousBackup) startFollower(part segment.Segment, maxRate float64) *runningFollower {
	ctx, cancel := context.WithCancel(b.Context())
	output, err := blob.Open(ctx, b.location, time.Minute)
	require.NoError(b, err)
	options := newExportOptions(archive.FormatNative, maxRate)
	options.Segment, options.Base = part, b.base
	options.BaseLink, err = b.base.NewLink(b.location)
	require.NoError(b, err)
	options.CheckBaseLink = func(link archive.BaseLink) error {
		_, err := link.OpenBase(ctx, b.location, time.Minute)
		return err
	}
	f, store := &runningFollower{cancel: cancel, done: make(chan struct{})}, b.NewStore()
	go func() {
		defer close(f.done)
		f.err = exportjob.FollowExport(ctx, store, output, options)
	}()
	b.Cleanup(f.stop)
	time.Sleep(time.Millisecond) // The next client gets another host name.
	return f
}

func (f *runningFollower) stop() {
	f.cancel()
	<-f.done
}

func (f *runningFollower) waitForError(t *testing.T, timeout time.Duration) error {
	select {
	case <-f.done:
	case <-time.After(timeout):
		require.FailNow(t, "the follower still runs", "after %v", timeout)
	}
	return f.err
}

// openState returns the latest state if at is zero.
func (b *continuousBackup) openState(at time.Time) *archive.Export {
	b.Helper()
	state, err := archive.OpenComplete(b.Context(), b.location, time.Minute)
	if err == nil && !at.IsZero() {
		state, err = state.At(b.Context(), at)
	}
	require.NoError(b, err)
	return state
}

func (b *continuousBackup) readState(state *archive.Export) map[string]string {
	values, err := readExportValues(b.Context(), state)
	require.NoError(b, err)
	return values
}

// requireCuts checks the state of every third second from startTime to endTime.
func (b *continuousBackup) requireCuts(m *movers, startTime, endTime time.Time, maxLag time.Duration) {
	b.Helper()
	for at := startTime; at.Before(endTime); at = at.Add(3 * time.Second) {
		state := b.openState(at)
		require.True(b, state.IsConsistent, state.DescribeState())
		require.WithinRange(b, state.EndTime, at.Add(-maxLag), at)
		m.requireConsistent(b.T, b.readState(state))
	}
}

func (c *testCluster) startSlowMovers() *movers { return c.startPacedMovers(6, 300*time.Millisecond) }

func (c *testCluster) writeLongKeys(keyCount int, isDeletion bool) {
	mutations := make([]kvclient.Mutation, keyCount)
	for index := range mutations {
		mutations[index] = kvclient.Mutation{Key: fmt.Appendf(nil, "%60d", index), Delete: isDeletion}
	}
	for batch := range slices.Chunk(mutations, 1000) {
		_, err := c.Store.Batch(c.Context(), batch)
		require.NoError(c, err)
	}
}

func TestSegmentsThatCannotReadEveryCutStillShareSome(t *testing.T) {
	for _, roundDuration := range []time.Duration{12 * time.Second, 45 * time.Second} {
		t.Run(roundDuration.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const keysPerSegment = virtualcluster.RecordCount / 3
				c := startCutCluster(t, 3, 3)
				movers, b := c.startPacedMovers(2, 2*time.Second), c.exportBase()
				b.startFollower(segment.Segment{Index: 0, Count: 3}, 0)
				b.startFollower(segment.Segment{Index: 1, Count: 3}, keysPerSegment/roundDuration.Seconds())
				b.startFollower(segment.Segment{Index: 2, Count: 3}, 1.3*keysPerSegment/roundDuration.Seconds())
				cutIDs, overwrites := map[string]bool{}, make([]kvclient.Mutation, virtualcluster.RecordCount)
				for index := range overwrites {
					overwrites[index].Key = fmt.Append(nil, "key", index)
				}
				for endTime := time.Now().Add(25 * roundDuration); time.Now().Before(endTime); time.Sleep(4 * time.Second) {
					_, err := c.Store.Batch(t.Context(), overwrites) // Each round has every key.
					require.NoError(t, err)
					if state, err := archive.OpenComplete(t.Context(), b.location, time.Minute); err == nil && (!state.IsConsistent || !cutIDs[state.Cut.ID]) {
						require.True(t, state.IsConsistent)
						movers.requireConsistent(t, b.readState(state))
						cutIDs[state.Cut.ID] = true
					}
				}
				t.Logf("%d common cuts", len(cutIDs))
				assert.GreaterOrEqual(t, len(cutIDs), 10)
			})
		})
	}
}

func TestFollowerStoresRoundsWithoutCutsAndReturnsToCuts(t *testing.T) {
	for _, lostName := range []string{"data partition", "system partition"} {
		t.Run(lostName, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCutCluster(t, 6, 6)
				movers, b := c.startSlowMovers(), c.exportBase()
				for index := range 2 {
					b.startFollower(segment.Segment{Index: index, Count: 2}, 0)
					time.Sleep(2 * time.Second)
				}
				time.Sleep(5 * time.Second)
				startTime := time.Now()
				time.Sleep(20 * time.Second)
				movers.stop()

				status, err := c.Admin.GetStatus(t.Context())
				require.NoError(t, err)
				lostIDs := status.SystemPartition.Replicas[:3]
				if lostName == "data partition" {
					for _, partition := range c.ListDataPartitions() {
						if ids := slices.DeleteFunc(partition.Replicas, func(id uint64) bool { return slices.Contains(status.SystemPartition.Replicas[:2], id) }); len(ids) >= 2 {
							lostIDs = ids[:2]
						}
					}
					require.Len(t, lostIDs, 2, "no data partition can lose its quorum alone")
				}
				lossTime := time.Now()
				for _, id := range lostIDs {
					require.NoError(t, c.Nodes[id-1].Stop())
				}
				time.Sleep(20 * time.Second)
				var storedKey string
				for index := 0; storedKey == ""; index++ {
					ctx, cancel := context.WithTimeout(t.Context(), time.Second)
					if _, err := c.Store.Put(ctx, fmt.Append(nil, "outage", index), []byte("stored")); err == nil {
						storedKey = fmt.Sprint("outage", index)
					}
					cancel()
				}
				time.Sleep(15 * time.Second)
				outageTime, latest := time.Now(), b.openState(time.Time{})
				assert.Equal(t, "stored", b.readState(latest)[storedKey])
				assert.Regexp(t, "--allow-inconsistent, or --at .* for the last cut", latest.CheckCut(t.Context()))

				for _, id := range lostIDs {
					c.Nodes[id-1].Start()
				}
				time.Sleep(time.Minute)
				b.requireCuts(movers, startTime, lossTime, 6*time.Second)
				require.ErrorContains(t, b.openState(outageTime).CheckCut(t.Context()), "--allow-inconsistent")
				latest = b.openState(time.Time{})
				assert.True(t, latest.IsConsistent)
				assert.Equal(t, c.readCut(""), b.readState(latest))
			})
		})
	}
}

func TestEveryStateStaysACutThroughLostCutsRestartsAndALostNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCutCluster(t, 4, 4)
		movers, b := c.startSlowMovers(), c.exportBase()
		b.startFollower(segment.Segment{Index: 0, Count: 2}, 0)
		second := b.startFollower(segment.Segment{Index: 1, Count: 2}, 0)
		time.Sleep(6 * time.Second)
		startTime := time.Now()

		second.stop() // It then reads the cuts that it has missed.
		time.Sleep(22 * time.Second)
		assert.Contains(t, b.openState(time.Time{}).DescribeState(), "warning: segment 1/2")
		second = b.startFollower(segment.Segment{Index: 1, Count: 2}, 0)
		time.Sleep(10 * time.Second)
		for _, node := range c.Nodes {
			c.Restart(node)
			time.Sleep(2 * time.Second)
		}
		require.NoError(t, c.Nodes[0].Stop())
		time.Sleep(20 * time.Second)
		endTime := time.Now()
		time.Sleep(10 * time.Second)
		b.requireCuts(movers, startTime, endTime, 15*time.Second)

		c.Nodes[0].Start()
		second.stop() // The cuts that it has missed lose their pins.
		time.Sleep(10 * time.Second)
		for _, node := range c.Nodes {
			c.Restart(node)
		}
		b.startFollower(segment.Segment{Index: 1, Count: 2}, 0)
		time.Sleep(15 * time.Second)
		startTime = time.Now()
		time.Sleep(20 * time.Second)
		b.requireCuts(movers, startTime, startTime.Add(10*time.Second), 6*time.Second)
	})
}

// TestContinuousBackupRestoresAnyTimeUnderFaults has the same faults on real processes, where the lag depends on the machine.
func TestEveryStateIsARecentCutUnderFaults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCutCluster(t, 4, 4)
		movers, b := c.startSlowMovers(), c.exportBase()
		startSegment := func(index int) *runningFollower { return b.startFollower(segment.Segment{Index: index, Count: 2}, 0) }
		followers := []*runningFollower{startSegment(0), startSegment(1)}
		time.Sleep(6 * time.Second)
		startTime, endTime := time.Now(), time.Now().Add(time.Minute)
		var faults sync.WaitGroup
		repeat := func(interval time.Duration, step func()) {
			faults.Go(func() {
				for ; time.Now().Before(endTime); time.Sleep(interval) {
					step()
				}
			})
		}
		var splitCount, moveCount int
		repeat(200*time.Millisecond, func() {
			partitions, err := c.Admin.ListPartitions(t.Context())
			if err != nil {
				return // A node can fail at any moment.
			}
			if p := partitions[rand.N(len(partitions))]; splitCount < min(moveCount, 20) {
				if _, err := c.Admin.SplitPartition(t.Context(), p.ID); err == nil {
					splitCount++
				}
			} else if _, err := c.Admin.MovePartition(t.Context(), p.ID, p.Replicas[rand.N(3)], 1+2+3+4-p.Replicas[0]-p.Replicas[1]-p.Replicas[2]); err == nil {
				moveCount++
			}
		})
		repeat(0, func() {
			time.Sleep(rand.N(6 * time.Second))
			index := rand.N(2)
			followers[index].stop()
			followers[index] = startSegment(index)
		})
		for ; time.Now().Before(endTime); time.Sleep(time.Second) {
			node := c.Nodes[rand.N(len(c.Nodes))]
			require.NoError(t, node.Stop())
			time.Sleep(rand.N(time.Second))
			node.Start()
			c.WaitForReadiness(node, http.StatusOK)
		}
		faults.Wait()
		require.Positive(t, min(splitCount, moveCount))
		time.Sleep(15 * time.Second)
		b.requireCuts(movers, startTime, endTime, 15*time.Second)
	})
}

func TestLongSearchStoresTheNewChangesOfTheIntervalsThatItHasFinished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const searchDuration = 100 * time.Second
		c := startCutCluster(t, 3, 8)
		b := c.exportBase()
		c.replaceRecords()
		c.writeLongKeys(5000, true) // The nodes forget the earlier keys.
		movers, startTime := c.startPacedMovers(2, 5*time.Second), time.Now()
		b.startFollower(segment.Segment{}, virtualcluster.RecordCount/searchDuration.Seconds())
		time.Sleep(3 * searchDuration)
		store, err := blob.Open(t.Context(), b.location, time.Minute)
		require.NoError(t, err)
		backup, err := archive.OpenContinuous(t.Context(), store)
		require.NoError(t, err)
		recorded, err := backup.ReadRange(t.Context())
		require.NoError(t, err)
		assert.Greater(t, recorded.StartTime.Sub(startTime), searchDuration/2, "the first state is of a cut near the end of the search")
		movers.requireConsistent(t, b.readState(b.openState(recorded.StartTime)))
		movers.stop()
		time.Sleep(30 * time.Second)
		assert.Equal(t, c.readCut(""), b.readState(b.openState(time.Time{})))
	})
}

func TestFollowerSearchesNoRecordsAfterABurstOnAnyReplica(t *testing.T) {
	for stoppedIndex := range 3 { // One of them has served the first round.
		synctest.Test(t, func(t *testing.T) {
			const keyCount = 10_000
			c := startCutCluster(t, 3, 1)
			b := c.exportBase()
			follower := b.startFollower(segment.Segment{}, 0)
			time.Sleep(2 * time.Second)
			follower.stop()
			c.writeLongKeys(keyCount, false)
			require.NoError(t, c.Nodes[stoppedIndex].Stop())
			options, changedCount := kvclient.ParallelOptions{Workers: 1}, 0
			options.Changes = &kvclient.ChangeOptions{ClusterID: b.base.ClusterID, Since: b.openState(time.Time{}).ListMarks(), Fallback: page.ProofUnchangedVersions}
			require.NoError(t, c.Store.ScanParallel(t.Context(), options, func(_ context.Context, p *kvclient.Page) error {
				assert.Equal(t, page.ProofDeletedKeys, p.Deletions.Proof)
				changedCount += len(p.Records)
				return nil
			}))
			assert.Equal(t, keyCount, changedCount)
		})
	}
}

func TestFollowerEndsOnceItsBackupCannotBeRestored(t *testing.T) {
	for _, pattern := range []string{"base/manifest*", "base/data-*", "changes/round-*.native", "changes/round-0000-0000000001.json"} {
		t.Run(pattern, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCutCluster(t, 3, 1)
				b := c.exportBase()
				c.replaceRecords()
				follower := b.startFollower(segment.Segment{}, 0)
				time.Sleep(10 * time.Minute) // An index then repeats the first rounds.
				directory := map[string]string{"base": b.basePath, "changes": b.location}[filepath.Dir(pattern)]
				paths, err := filepath.Glob(filepath.Join(directory, filepath.Base(pattern)))
				require.NoError(t, err)
				require.NotEmpty(t, paths)
				for _, path := range paths {
					require.NoError(t, os.Remove(path))
				}
				err = follower.waitForError(t, 45*time.Second)
				require.ErrorIs(t, err, archive.ErrCorrupt)
				require.ErrorContains(t, err, "choose a new --output")
				require.ErrorIs(t, b.startFollower(segment.Segment{}, 0).waitForError(t, time.Second), archive.ErrCorrupt)
			})
		})
	}
}

// The offset applies to the nodes' clocks, and neither to the job's host nor to the times of cuts.
func TestBackupsRecordTheTimeOfMostNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var offset atomic.Int64
		offset.Store(int64(-8 * time.Hour))
		getTime := func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
		c := startCutCluster(t, 3, 1, func(config *server.Config) {
			config.Hooks = &testhook.Hooks{ClockOffset: func() time.Duration { return time.Duration(offset.Load()) }}
		})
		b := c.exportBase()
		assert.WithinDuration(t, getTime(), b.base.StartTime, 5*time.Second)
		assert.WithinDuration(t, getTime(), b.base.EndTime, 5*time.Second)
		follower := b.startFollower(segment.Segment{}, 0)
		time.Sleep(30 * time.Second)
		assert.WithinDuration(t, getTime(), b.openState(time.Time{}).EndTime, 6*time.Second)

		offset.Store(0)
		time.Sleep(time.Minute)
		latest := b.openState(time.Time{})
		assert.True(t, latest.IsConsistent)
		assert.WithinDuration(t, getTime(), latest.EndTime, 6*time.Second)

		offset.Store(int64(-8 * time.Hour))
		err := follower.waitForError(t, time.Minute)
		assert.True(t, pb.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT))
		assert.ErrorContains(t, err, "choose a new --output")
	})
}
