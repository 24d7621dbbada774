package openissues

import (
	"fmt"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/knownissue"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

// measureLiveHeap covers the whole process, so no test of this package may be parallel.
func measureLiveHeap() int64 {
	synctest.Wait()
	runtime.GC()
	runtime.GC() // Empties each sync.Pool.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func checkHeapGrowth(previousSize, maxGrowth int64) error {
	if growth := measureLiveHeap() - previousSize; growth > maxGrowth {
		return fmt.Errorf("the live heap has grown by %d MiB; the limit is %d MiB", growth>>20, maxGrowth>>20)
	}
	return nil
}

func TestWaitingGetsOfSeveralKeysStayWithinTheBudgetsOfTheGateway(t *testing.T) {
	// The connection limit is 1,024, and each of the three budgets has a sixteenth of the memory.
	const callerCount, totalBudgetSize = 100, 3 * server.MinMemory / 16
	runWithUnavailablePartition(t, func(c *cluster, availableTag string, unavailableKey []byte) {
		keys := append(c.putValues(availableTag, 9), unavailableKey)
		previousSize := measureLiveHeap()
		var callers sync.WaitGroup
		defer callers.Wait()
		for range callerCount {
			callers.Go(func() { c.sendGetMany(keys...) })
			time.Sleep(30 * time.Millisecond)
		}
		knownissue.ExpectFailure(t, checkHeapGrowth(previousSize, totalBudgetSize))
	})
}

func TestResultsOfOldAddsTakeNoMemoryAfterARestart(t *testing.T) {
	// A node admits one replica for each 128 KiB of its memory, so maxReplicaSize is four times the planned size.
	const nodeCount, partitionCount, maxReplicaSize = 3, 16, 512 << 10
	recoverytest.Run(t, nodeCount, func(c *cluster) {
		mutations := make([]kvclient.Mutation, 1000)
		for index := range mutations {
			mutations[index] = kvclient.Mutation{Key: fmt.Append(nil, "{tag}", index), Add: new(int64(1))}
		}
		for range 100 {
			_, err := c.Store.Commit(c.Context(), mutations)
			require.NoError(c, err)
		}
		c.ApplySetting("max-atomic-tag-size", "1KiB")
		for len(c.ListDataPartitions()) < partitionCount {
			for _, partition := range c.ListDataPartitions() {
				_, err := c.Admin.SplitPartition(c.Context(), partition.ID)
				require.NoError(c, err)
			}
		}
		time.Sleep(time.Minute)
		previousSize := measureLiveHeap()
		c.RestartEveryNode(func(*virtualcluster.Node) {})
		time.Sleep(time.Minute)
		knownissue.ExpectFailure(t, checkHeapGrowth(previousSize, nodeCount*partitionCount*maxReplicaSize))
	})
}
