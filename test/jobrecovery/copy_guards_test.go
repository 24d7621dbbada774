package jobrecovery

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/job/copyjob"
	"github.com/telwick/telwick/internal/job/writejob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/recoverytest"
)

// runWithEmptyDestination is runCopyFixture with a destination that has no records.
func runWithEmptyDestination(t *testing.T, test func(c *copyFixture)) {
	runCopyFixture(t, func(c *copyFixture) {
		c.replaceValues(c.keys, "")
		test(c)
	})
}

// newCopyOptions has --delete and a new checkpoint.
func (c *copyFixture) newCopyOptions(jobID string, shouldFollow bool) copyjob.CopyOptions {
	return copyjob.CopyOptions{
		JobID: jobID, CheckpointPath: filepath.Join(c.TempDir(), "checkpoint"), Follow: shouldFollow, Delete: true, MaxCheckpointAge: time.Hour,
	}
}

// copyBetween closes both clients.
func copyBetween(ctx context.Context, source, destination *kvclient.Client, options copyjob.CopyOptions) error {
	defer source.Close()
	defer destination.Close()
	_, err := copyjob.Copy(ctx, source, destination, options)
	return err
}

func (c *copyFixture) runCopy(options copyjob.CopyOptions) error {
	return copyBetween(c.NewTimeoutContext(5*time.Minute), c.source.NewJobClient(), c.NewJobClient(), options)
}

// startCopy returns the result of a copy to destination, and a function that ends the copy.
func (c *copyFixture) startCopy(destination *kvclient.Client, options copyjob.CopyOptions) (result <-chan error, stop func()) {
	ctx, cancel := context.WithCancel(c.Context())
	result = startInBackground(func() error { return copyBetween(ctx, c.source.NewJobClient(), destination, options) })
	return result, func() {
		cancel()
		require.Error(c, <-result)
	}
}

// putAndWait returns once the destination has the new value of key.
func (c *copyFixture) putAndWait(key, value string) {
	c.source.replaceValues([]string{key}, value)
	c.WaitUntil(fmt.Sprintf("the value %q is copied", value), func() bool { return c.readValues()[key] == value })
}

func (c *recoveryCluster) addKeyHold(key string) {
	require.NoError(c, c.Store.AddHolds(c.Context(), []hold.Hold{{Key: []byte(key), Case: "case"}}))
}

func (c *recoveryCluster) removeHolds() {
	_, err := c.Store.RemoveCase(c.Context(), "case")
	require.NoError(c, err)
}

func (c *recoveryCluster) countHolds() uint64 {
	summary, err := c.Store.SummarizeHolds(c.Context(), kvclient.HoldQuery{Interval: position.All()})
	require.NoError(c, err)
	return summary.Count
}

func TestReversedCopyIsRefusedAfterAnOutageOfItsSource(t *testing.T) {
	runWithEmptyDestination(t, func(c *copyFixture) {
		_, stop := c.startCopy(c.NewJobClient(), c.newCopyOptions("", true))
		c.putAndWait("key", "old")
		stop()
		c.source.replaceValues([]string{"key"}, "new")
		from, options := c.NewJobClient(), c.newCopyOptions("", false)
		options.Overwrite = true
		_, err := from.GetClusterID(c.Context())
		require.NoError(c, err)
		c.CutOffNodes(2, 3)
		result := startInBackground(func() error { return copyBetween(c.Context(), from, c.source.NewJobClient(), options) })
		time.Sleep(30 * time.Second)
		c.Network.Heal()
		require.ErrorContains(c, <-result, "is copying the destination to the source")
		require.Equal(c, "new", c.source.readValues()["key"])
	})
}

func TestLateWriteOfACopyHasNoEffectAfterAHoldHasRefusedItsRetry(t *testing.T) {
	runWithEmptyDestination(t, func(c *copyFixture) {
		var hasHeld atomic.Bool
		network := &delayingNetwork{DialNetwork: c.Network.StartHost("copy"), held: make(chan struct{}), shouldHold: func(data []byte) bool {
			return bytes.Contains(data, []byte("outdated")) && !hasHeld.Swap(true)
		}}
		result, _ := c.startCopy(c.NewJobClientOn(network), c.newCopyOptions("", true))
		c.putAndWait("key", "held")
		c.source.addKeyHold("key")
		c.WaitUntil("the hold is carried", func() bool { return c.countHolds() == 1 })
		c.source.removeHolds()
		c.putAndWait("key", "outdated")
		c.putAndWait("key", "newest")
		require.True(c, hasHeld.Load())
		network.deliverRequests(c.T)
		c.source.ApplySetting("read-only", "on")
		require.NoError(c, <-result)
		require.Equal(c, "newest", c.readValues()["key"])
	})
}

func TestCopyKeepsAHoldThatItsSourceHasLost(t *testing.T) {
	for name, isResumed := range map[string]bool{"resumed": true, "running": false} {
		t.Run(name, func(t *testing.T) {
			runWithEmptyDestination(t, func(c *copyFixture) {
				restoreSource, options := c.source.SnapshotDisks(), c.newCopyOptions("", true)
				c.source.addKeyHold(c.keys[0])
				result, stop := c.startCopy(c.NewJobClient(), options)
				c.WaitUntil("the hold is carried", func() bool { return c.countHolds() == 1 })
				time.Sleep(5 * time.Second)
				if isResumed {
					stop()
				}
				restoreSource()
				if isResumed {
					result, _ = c.startCopy(c.NewJobClient(), options)
				}
				require.ErrorAs(c, <-result, new(*continuity.RollbackError))
				require.EqualValues(c, 1, c.countHolds())
			})
		})
	}
}

// The process dies directly after its write, and so has saved no checkpoint that covers it.
func TestResumeFromAnOldCheckpointKeepsTheWritesThatTheSourceHasLost(t *testing.T) {
	for _, jobID := range []string{"", "named"} {
		runWithEmptyDestination(t, func(c *copyFixture) {
			restoreSource, options := c.source.SnapshotDisks(), c.newCopyOptions(jobID, true)
			options.Overwrite = true
			_, stop := c.startCopy(c.NewJobClient(), options)
			time.Sleep(10 * time.Second)
			oldCheckpoint, err := os.ReadFile(options.CheckpointPath)
			require.NoError(c, err)
			c.putAndWait("lost", "only copy")
			stop()
			require.NoError(c, os.WriteFile(options.CheckpointPath, oldCheckpoint, 0o600))
			restoreSource()
			require.ErrorAs(c, c.runCopy(options), new(*continuity.RollbackError))
			require.Equal(c, "only copy", c.readValues()["lost"])
		})
	}
}

func TestCopyRecordsEveryPartitionOfALargeSourceInOnePartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &copyFixture{recoveryCluster: recoverytest.StartOfSize[recoveryCluster](t, 3, 1), source: recoverytest.StartOfSize[recoveryCluster](t, 3, 2048)}
		options := c.newCopyOptions("", false)
		options.Overwrite = true
		require.NoError(c, c.runCopy(options))
		require.Len(c, c.listStoredHeads(), 2048)
		require.NoError(c, c.runCopy(c.newCopyOptions("", false)))
	})
}

func TestCopyRefusesALockThatLacksPartsOfTheHistory(t *testing.T) {
	runWithEmptyDestination(t, func(c *copyFixture) {
		require.NoError(c, c.runCopy(c.newCopyOptions("", false)))
		var truncated watermark.Set
		for index := range uint64(256) {
			interval := position.Segment(4*index, 1024)
			truncated.Add(watermark.Watermark{Interval: interval, HeadPosition: interval.Start, MinVersion: 1})
		}
		encoded, err := json.Marshal(truncated)
		require.NoError(c, err)
		for _, history := range [][]byte{nil, encoded} {
			require.NoError(c, c.Store.ReplaceLocks(c.Context(), c.fetchLocks(), func(lock *pb.WriteLock) *pb.WriteLock {
				changed := lock.WithState(lock.State)
				changed.SourceWatermarks = history
				return changed
			}))
			require.ErrorContains(c, c.runCopy(c.newCopyOptions("", false)), "has not recorded every partition")
		}
	})
}

func (c *recoveryCluster) fetchLocks() []*pb.WriteLock {
	locks, _, err := c.Store.FetchLocks(c.Context(), position.All())
	require.NoError(c, err)
	return locks
}

func (c *recoveryCluster) listStoredHeads() map[position.Interval]bool {
	intervals := map[position.Interval]bool{}
	for _, lock := range c.fetchLocks() {
		var seen watermark.Set
		require.NoError(c, json.Unmarshal(lock.SourceWatermarks, &seen))
		for _, head := range seen.ListHeads() {
			intervals[head.Interval] = true
		}
	}
	return intervals
}

// interruptAtEachRequest calls prepare, and then check while the copy of its options waits after one more request than before.
func (c *copyFixture) interruptAtEachRequest(prepare func() copyjob.CopyOptions, check func(network *stallingNetwork, result <-chan error, stop func())) {
	for writeCount := 0; ; writeCount++ {
		options := prepare()
		destination, network := c.newStallingClient()
		network.stallAfter(writeCount)
		result, stop := c.startCopy(destination, options)
		if !network.waitForStall(c.T, result) {
			require.Greater(c, writeCount, 10)
			return
		}
		check(network, result, stop)
	}
}

func TestTakeoverWithoutACheckpointFollowsAProcessThatEndedAtAnyRequest(t *testing.T) {
	for name, hasPredecessor := range map[string]bool{"first process of a later pass": false, "takeover": true} {
		t.Run(name, func(t *testing.T) {
			runWithEmptyDestination(t, func(c *copyFixture) {
				c.source.ApplySetting("read-only", "on")
				if !hasPredecessor {
					require.NoError(c, c.runCopy(c.newCopyOptions("", true)))
				}
				var jobID string
				c.interruptAtEachRequest(func() copyjob.CopyOptions {
					c.copyCount++
					jobID = fmt.Sprint("job", c.copyCount)
					if hasPredecessor {
						c.source.ApplySetting("read-only", "off")
						_, stop := c.startCopy(c.NewJobClient(), c.newCopyOptions(jobID, true))
						c.putAndWait("key", jobID)
						stop()
						c.source.ApplySetting("read-only", "on")
					}
					return c.newCopyOptions(jobID, true)
				}, func(_ *stallingNetwork, _ <-chan error, stop func()) {
					stop()
					if err := c.runCopy(c.newCopyOptions(jobID, true)); err != nil {
						require.ErrorContains(c, err, "has finished: choose a new --job-id")
					}
					require.Equal(c, "complete", c.checkLockedOrComplete(c.source.readValues()))
				})
			})
		})
	}
}

func TestTakeoverThatCannotSaveItsCheckpointLeavesTheRunningCopyAlone(t *testing.T) {
	runWithEmptyDestination(t, func(c *copyFixture) {
		result, _ := c.startCopy(c.NewJobClient(), c.newCopyOptions("job", true))
		c.putAndWait("key", "value")
		options, danglingLink := c.newCopyOptions("job", true), filepath.Join(c.TempDir(), "link")
		require.NoError(c, os.Symlink("absent/directory", danglingLink))
		options.CheckpointPath = filepath.Join(danglingLink, "checkpoint")
		require.ErrorContains(c, c.runCopy(options), "cannot write the checkpoint")
		c.source.ApplySetting("read-only", "on")
		require.NoError(c, <-result)
	})
}

func TestRefusedResumeOfAFinishedCopyLeavesNoLock(t *testing.T) {
	runWithEmptyDestination(t, func(c *copyFixture) {
		refusalCount := 0
		c.interruptAtEachRequest(func() copyjob.CopyOptions {
			options := c.newCopyOptions("", false)
			options.Overwrite = true
			require.NoError(c, c.runCopy(options))
			finished, err := os.ReadFile(options.CheckpointPath)
			require.NoError(c, err)
			require.NoError(c, os.WriteFile(options.CheckpointPath, bytes.Replace(finished, []byte(`"finished":true`), []byte(`"finished":false`), 1), 0o600))
			return options
		}, func(network *stallingNetwork, result <-chan error, _ func()) {
			_, _ = c.Store.Put(c.Context(), []byte(recoverytest.FindTagIn(position.Segment(1, 2))), []byte("foreign")) // A lock may refuse it.
			network.resume()
			if err := <-result; err != nil {
				require.True(c, writejob.IsRefusal(err), err)
				refusalCount++
			}
			require.Zero(c, c.countLocksByState()[pb.LockState_LOCK_STATE_HELD])
		})
		require.NotZero(c, refusalCount)
	})
}

// The predecessor copies the lost write after its successor has read the lock, as during a long count of deletions.
func TestTakeoverKeepsAWriteThatTheSourceLosesDuringItsCount(t *testing.T) {
	runWithEmptyDestination(t, func(c *copyFixture) {
		restoreSource := c.source.SnapshotDisks()
		first, _ := c.startCopy(c.NewJobClient(), c.newCopyOptions("job", true))
		time.Sleep(10 * time.Second)
		counting, resumed := make(chan struct{}), make(chan struct{})
		reportCounting := sync.OnceFunc(func() { close(counting) })
		var destination *kvclient.Client
		destination = c.NewJobClientOn(checkedNetwork{c.Network.StartHost("successor"), func() error {
			if destination.Stats().PageRequests > 0 {
				reportCounting()
				<-resumed
			}
			return nil
		}})
		second := startInBackground(func() error {
			return copyBetween(c.NewTimeoutContext(5*time.Minute), c.source.NewJobClient(), destination, c.newCopyOptions("job", true))
		})
		<-counting
		c.putAndWait("lost", "only copy")
		restoreSource()
		require.Error(c, <-first)
		close(resumed)
		require.ErrorContains(c, <-second, "the source was recovered or restored")
		require.Equal(c, "only copy", c.readValues()["lost"])
	})
}
