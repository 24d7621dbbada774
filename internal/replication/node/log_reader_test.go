package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLogReadsStayWithinTheCapacityAndLeaveHalfToOtherNodes(t *testing.T) {
	const readSize = 100
	queue := logReadQueue{capacity: 4 * readSize}
	for _, nodeID := range []uint64{2, 2, 2, 2, 3, 4, 5} {
		queue.waiting = append(queue.waiting, &logRead{followerNodeID: nodeID, size: readSize, isFinished: true})
	}
	startReads := func() (nodeIDs []uint64) {
		for read := queue.takeNext(); read != nil; read = queue.takeNext() {
			queue.reserved = append(queue.reserved, read)
			nodeIDs = append(nodeIDs, read.followerNodeID)
		}
		return nodeIDs
	}
	require.Equal(t, []uint64{2, 2, 3, 4}, startReads())
	queue.reserved = queue.reserved[:2]
	require.Equal(t, []uint64{5}, startReads())
	queue.reserved = nil
	require.Equal(t, []uint64{2, 2}, startReads())
}
