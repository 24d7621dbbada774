package transport

import (
	"slices"

	"github.com/telwick/telwick/internal/protocol/wire"
)

// The first byte of a frame.
const (
	// frameEnvelopes holds whole envelopes, or none as a heartbeat.
	frameEnvelopes = iota
	// frameFragment and frameLastFragment hold a partition ID and the next part of its large envelope.
	frameFragment
	frameLastFragment
	framePing
	// With a body, framePong is a progress frame, which answers no ping. Earlier releases take it for a pong.
	framePong
	// The remaining kinds need protocol version 2, and start with the ID of a preload. framePreload
	// continues with an offset, the value's size and a fragment, and its acknowledgement with the received size.
	framePreload
	framePreloadAcknowledgement
	framePreloadRelease
)

const (
	// fragmentSize is the largest envelope that is sent whole, and about the most that other
	// partitions wait behind, besides the socket's buffer.
	fragmentSize = 32 << 10
	// reservedDirectSize may wait for a peer whatever waits for the others.
	reservedDirectSize = 8 << 10
)

// sendQueue orders the envelopes for one peer. Small envelopes go out directly. A large one opens
// a partitionQueue, which later envelopes of that partition also enter until it is empty.
// Each take yields all direct envelopes and one fragment's worth of one partitionQueue, in turn.
//
// A queue may hold as many bytes as are free in the budget. So one peer that stops reading takes half
// of the budget, the next a quarter, and some always remains for the others.
type sendQueue struct {
	budget *memoryBudget
	// direct is empty, or frameEnvelopes frames. The last is unfinished, and starts at lastFrameOffset.
	direct          []byte
	lastFrameOffset int
	// directSize and fragmentedSize are the bytes that the budget counts.
	directSize, fragmentedSize int
	partitions                 []*partitionQueue
	preloads                   preloadQueue
}

type partitionQueue struct {
	partitionID uint64
	// envelopes are encoded; the first may have lost a prefix to earlier fragments.
	envelopes [][]byte
}

// add encodes e, and returns false if it does not fit.
func (q *sendQueue) add(e Envelope) bool {
	e, insertions := q.preloads.omitPreloaded(e)
	isAdded := q.addShortened(e, insertions)
	for _, i := range insertions {
		if !isAdded {
			q.preloads.frames = appendFrame(q.preloads.frames, framePreloadRelease, nil, i.preloadID)
		}
	}
	return isAdded
}

func (q *sendQueue) addShortened(e Envelope, insertions []insertion) bool {
	size := estimateSize(e)
	index := slices.IndexFunc(q.partitions, func(p *partitionQueue) bool { return p.partitionID == e.PartitionID })
	if index < 0 && size <= fragmentSize {
		if q.directSize+size > max(q.budget.direct.getFreeSize(), reservedDirectSize) {
			return false
		}
		if len(q.direct)-q.lastFrameOffset >= fragmentSize {
			// The receiver can use nothing of a frame until all of it has arrived.
			wire.FinishFrame(q.direct[q.lastFrameOffset:])
			q.lastFrameOffset = len(q.direct)
		}
		q.beginDirectFrame()
		q.countDirect(size)
		var err error
		q.direct, err = appendEnvelope(q.direct, e, insertions...)
		return err == nil
	}
	if q.fragmentedSize+size > q.budget.fragmented.getFreeSize() {
		return false
	}
	encoded, err := appendEnvelope(make([]byte, 0, size+64), e, insertions...)
	if err != nil {
		return false
	}
	if index < 0 {
		index = len(q.partitions)
		q.partitions = append(q.partitions, &partitionQueue{partitionID: e.PartitionID})
	}
	q.partitions[index].envelopes = append(q.partitions[index].envelopes, encoded)
	q.countFragmented(len(encoded))
	return true
}

func (q *sendQueue) countDirect(size int) {
	q.directSize += size
	q.budget.direct.add(size)
}

func (q *sendQueue) countFragmented(size int) {
	q.fragmentedSize += size
	q.budget.fragmented.add(size)
}

func (q *sendQueue) discardAll() {
	q.countDirect(-q.directSize)
	q.countFragmented(-q.fragmentedSize)
	q.direct, q.lastFrameOffset, q.partitions = nil, 0, nil
	q.preloads.discardAll()
}

// beginDirectFrame makes sure that the next take yields a frameEnvelopes frame.
func (q *sendQueue) beginDirectFrame() {
	if len(q.direct) == q.lastFrameOffset {
		q.direct = append(wire.BeginFrame(q.direct), frameEnvelopes)
	}
}

// take is a wire.TakeFunc.
func (q *sendQueue) take(spare []byte) (batch []byte, hasMore bool) {
	batch, q.direct = q.direct, spare
	q.countDirect(-q.directSize)
	if len(batch) > 0 {
		wire.FinishFrame(batch[q.lastFrameOffset:])
		q.lastFrameOffset = 0
	}
	batch, hasMore = q.preloads.appendFrames(batch)
	if len(q.partitions) == 0 {
		return batch, hasMore
	}
	next := q.partitions[0]
	q.partitions = slices.Delete(q.partitions, 0, 1)
	for budget := fragmentSize; budget > 0 && len(next.envelopes) > 0; {
		var size int
		batch, size = next.appendFragment(batch, budget)
		budget -= size
		q.countFragmented(-size)
	}
	if len(next.envelopes) > 0 {
		q.partitions = append(q.partitions, next)
	}
	return batch, hasMore || len(q.partitions) > 0
}

// appendFragment moves up to maxSize bytes of the queue's first envelope into a frame.
func (p *partitionQueue) appendFragment(batch []byte, maxSize int) (extended []byte, size int) {
	fragment, kind := p.envelopes[0], byte(frameLastFragment)
	if len(fragment) > maxSize {
		fragment, p.envelopes[0], kind = fragment[:maxSize], fragment[maxSize:], frameFragment
	} else {
		p.envelopes[0] = nil
		p.envelopes = p.envelopes[1:]
	}
	return appendFrame(batch, kind, fragment, p.partitionID), len(fragment)
}

// appendFrame appends a frame that holds integers, and then data.
func appendFrame(batch []byte, kind byte, data []byte, integers ...uint64) []byte {
	extended := append(appendIntegers(append(wire.BeginFrame(batch), kind), integers...), data...)
	wire.FinishFrame(extended[len(batch):])
	return extended
}
