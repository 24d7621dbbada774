package control

import (
	"context"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/bench"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/test/testcluster"
)

// A paused follower finds a heartbeat for each of its leaders' read barriers when it resumes, and
// answers them all while it lacks the entries of the pause, which exceed the log's cache.
func TestNodesStayWithinTheirMemoryWhenAPausedFollowerResumes(t *testing.T) {
	const memory, pausedWriteCount, pausedGetCount = 256 << 20, 500, 20000
	c := startCluster(t, localcluster.Config{NodeCount: 3, PartitionCount: 3}, 100)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var load errgroup.Group
	var writeCount, getCount atomic.Int64
	repeat := func(count *atomic.Int64, keys []string, call func(key []byte) error) {
		load.Go(func() error {
			for ctx.Err() == nil {
				if err := call([]byte(keys[int(count.Add(1))%len(keys)])); err != nil && ctx.Err() == nil {
					return err
				}
			}
			return nil
		})
	}
	largeKeys, largeValue := testcluster.MakeKeys("large", 20), make([]byte, 32<<10)
	repeat(&writeCount, largeKeys, func(key []byte) error {
		time.Sleep(2 * time.Millisecond)
		_, err := c.Client.Put(ctx, key, largeValue)
		return err
	})
	for range 8 {
		repeat(&getCount, c.keys, func(key []byte) error {
			_, err := c.Client.Get(ctx, key)
			return err
		})
	}
	for _, paused := range c.Nodes()[:2] {
		require.NoError(t, paused.Pause())
		writeCount.Store(0)
		getCount.Store(0)
		// A slow machine does less during the pause, which must end before the connections time out.
		deadline := time.Now().Add(5 * time.Second)
		testcluster.WaitUntil(t, "the pause ends", func() bool {
			return time.Now().After(deadline) || (writeCount.Load() >= pausedWriteCount && getCount.Load() >= pausedGetCount)
		})
		require.NoError(t, paused.Resume())
		t.Logf("%d writes and %d gets during the pause", writeCount.Load(), getCount.Load())
		time.Sleep(time.Second)
	}
	cancel()
	require.NoError(t, load.Wait())
	c.DeleteKeys(t, largeKeys)
	c.requireKeys()
	for _, node := range c.Nodes() {
		usages := bench.ReadProcessUsage([]int{node.PID()})
		peakSize := usages[strconv.Itoa(node.PID())].ResidentSize
		t.Logf("peak resident memory of %s: %d MiB", node.Address, peakSize>>20)
		assert.Positive(t, peakSize)
		assert.Less(t, peakSize, int64(memory))
	}
}
