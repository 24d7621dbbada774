package kvclient

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/test/knownissue"
)

// simulateReaderCount returns the readers of an unpaced job on 450 nodes whose pages take latency at any count of readers.
func simulateReaderCount(t *testing.T, latency time.Duration) int {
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
			time.Sleep(latency / time.Duration(count))
			count = controller.observePage(latency, roundTripTime)
		}
	})
	return count
}

func TestSlowPagesWithoutAQueueKeepTheDefaultReaders(t *testing.T) {
	require.Equal(t, MaxAutomaticReaders, simulateReaderCount(t, 50*time.Millisecond))
	var violation error
	if count := simulateReaderCount(t, 260*time.Millisecond); count < DefaultWorkers {
		violation = fmt.Errorf("the job has %d readers, expected at least %d", count, DefaultWorkers)
	}
	knownissue.ExpectFailure(t, violation)
}
