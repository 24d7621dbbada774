package transport

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/protocol/wire"
)

func TestQueuesOfAllPeersShareTheMemory(t *testing.T) {
	const memorySize, peerCount = 16 << 20, 50
	budget := newMemoryBudget(memorySize)
	large, small := Envelope{PartitionID: 1, Control: make([]byte, 100_000)}, Envelope{PartitionID: 2, Control: make([]byte, 1000)}
	fillQueue := func(queue *sendQueue) (size int) {
		for _, e := range []Envelope{large, small} {
			for queue.add(e) {
				size += len(e.Control)
			}
		}
		return size
	}
	queues, sizes, totalSize := make([]sendQueue, peerCount), make([]int, peerCount), 0
	for i := range queues {
		queues[i].budget = budget
		sizes[i] = fillQueue(&queues[i])
		require.Positive(t, sizes[i], "peer %d", i)
		totalSize += sizes[i]
	}
	require.Less(t, totalSize, memorySize+peerCount*reservedDirectSize)
	for i := range queues {
		queues[i].discardAll()
	}
	require.Equal(t, sizes[0], fillQueue(&queues[0]))
}

func TestRecipientWithoutMemoryDropsOnlyLargeEnvelopes(t *testing.T) {
	const memorySize, partitionCount = 1 << 20, 10
	queue, memory := sendQueue{budget: newMemoryBudget(DefaultMemory)}, &sharedMemory{limit: memorySize}
	for partitionID := range uint64(partitionCount) {
		for _, size := range []int{memorySize / 3, 30_000} {
			require.True(t, queue.add(Envelope{PartitionID: partitionID, Control: make([]byte, size)}))
		}
	}
	a := newAssembler(memory)
	transferFrames(t, &queue, &a)
	countsBySize := map[int]int{}
	for _, e := range a.envelopes {
		countsBySize[len(e.Control)]++
	}
	require.Equal(t, map[int]int{memorySize / 3: 3, 30_000: partitionCount}, countsBySize)
	require.Zero(t, memory.usedSize.Load())
	require.Zero(t, queue.budget.fragmented.usedSize.Load())
}

func TestDroppedEnvelopeReleasesItsPreloads(t *testing.T) {
	const memorySize, valueSize = 1 << 20, 100_000
	// An earlier envelope of the partition leaves the dropped one a first fragment of a few bytes.
	for earlierSize := 2*fragmentSize - 16; earlierSize < 2*fragmentSize; earlierSize++ {
		queue, memory := sendQueue{budget: newMemoryBudget(DefaultMemory)}, &sharedMemory{limit: memorySize}
		a, message := newAssembler(memory), &raftpb.Message{}
		for index := range byte(3) {
			value := bytes.Repeat([]byte{index}, valueSize)
			p := queue.preloads.add(1, value, 0, nil)
			receivedSize, err := a.preloads.addFragment(p.id, 0, valueSize, value)
			require.NoError(t, err)
			p.sentSize = valueSize
			queue.preloads.acknowledge(p.id, receivedSize)
			message.Entries = append(message.Entries, &raftpb.Entry{Data: value})
		}
		message.Entries[2].Data = bytes.Repeat([]byte{0xff}, memorySize) // The last preload stays unused.
		require.True(t, queue.add(Envelope{PartitionID: 1, Control: make([]byte, earlierSize)}))
		require.True(t, queue.add(Envelope{PartitionID: 1, Raft: message}))
		transferFrames(t, &queue, &a)
		require.Len(t, a.envelopes, 1)
		require.Equal(t, []uint64{3}, slices.Collect(maps.Keys(a.preloads.buffers)))
		require.EqualValues(t, valueSize+2*preloadMarginSize, memory.usedSize.Load())
	}
}

// transferFrames empties queue into a, which may exceed its memory by one fragment.
func transferFrames(t *testing.T, queue *sendQueue, a *assembler) {
	for hasMore := true; hasMore; {
		var frames []byte
		frames, hasMore = queue.take(nil)
		for len(frames) > 0 {
			end := wire.FrameHeaderSize + binary.LittleEndian.Uint32(frames)
			require.NoError(t, a.addFrame(frames[wire.FrameHeaderSize], frames[wire.FrameHeaderSize+1:end]))
			require.GreaterOrEqual(t, a.memory.getFreeSize(), -fragmentSize)
			frames = frames[end:]
		}
	}
}
