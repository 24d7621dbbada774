package kvclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// simulateReaderCount returns the readers of an unpaced job on 450 nodes whose pages take serviceTime, and
// waitPerReader more for each reader.
func simulateReaderCount(t *testing.T, serviceTime, waitPerReader time.Duration) int {
	const nodeCount, pageCount, roundTripTime = 450, 1000, 2 * time.Millisecond
	table, update := directory.New(), &pb.DirectoryUpdate{Version: 1}
	for index := range uint64(nodeCount) {
		update.Nodes = append(update.Nodes, &pb.NodeRecord{Id: index + 1})
	}
	table.Replace(update)
	count := DefaultWorkers
	synctest.Test(t, func(*testing.T) {
		controller := newReaderController(table, false, false)
		for range pageCount {
			latency := serviceTime + time.Duration(count)*waitPerReader
			time.Sleep(latency / time.Duration(count))
			count = controller.observePage(latency, serviceTime, roundTripTime)
		}
	})
	return count
}

func TestSlowPagesWithoutAQueueKeepTheDefaultReaders(t *testing.T) {
	for _, serviceTime := range []time.Duration{50 * time.Millisecond, 260 * time.Millisecond, 3 * time.Second} {
		require.Equal(t, MaxAutomaticReaders, simulateReaderCount(t, serviceTime, 0), "service time %v", serviceTime)
	}
}

func TestReadersThatWaitForEachOtherAreReduced(t *testing.T) {
	require.LessOrEqual(t, simulateReaderCount(t, 5*time.Millisecond, 800*time.Millisecond), minAutomaticReaders)
	require.InDelta(t, 20, simulateReaderCount(t, 260*time.Millisecond, 20*time.Millisecond), 4)
}
