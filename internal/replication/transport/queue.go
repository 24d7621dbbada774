package transport

import (
	"encoding/binary"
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
	framePong
)

const (
	// fragmentSize is the largest envelope that is sent whole, and about the most that other
	// partitions wait behind, besides the socket's buffer.
	fragmentSize = 32 << 10
	// maxDirectSize and maxLaneSize bound the bytes that wait for one peer, in whole envelopes and
	// in lanes. They are separate so that large entries cannot crowd out small messages.
	maxDirectSize = 8 << 20
	maxLaneSize   = 24 << 20
)

// sendQueue orders the envelopes for one peer. Small envelopes go out directly. A large one opens
// a lane for its partition, which later envelopes of that partition also enter until it is empty.
// Each take yields all direct envelopes and one fragment's worth of one lane, in turn.
type sendQueue struct {
	// direct is empty, or an unfinished frameEnvelopes frame.
	direct   []byte
	lanes    []*lane
	laneSize int
}

type lane struct {
	partitionID uint64
	// envelopes are encoded; the first may have lost a prefix to earlier fragments.
	envelopes [][]byte
}

// add encodes e, and returns false if it does not fit.
func (q *sendQueue) add(e Envelope) bool {
	size := estimateSize(e)
	index := slices.IndexFunc(q.lanes, func(l *lane) bool { return l.partitionID == e.PartitionID })
	if index < 0 && size <= fragmentSize {
		if len(q.direct)+size > maxDirectSize {
			return false
		}
		q.beginDirectFrame()
		var err error
		q.direct, err = appendEnvelope(q.direct, e)
		return err == nil
	}
	if q.laneSize+size > maxLaneSize {
		return false
	}
	encoded, err := appendEnvelope(make([]byte, 0, size+64), e)
	if err != nil {
		return false
	}
	if index < 0 {
		index = len(q.lanes)
		q.lanes = append(q.lanes, &lane{partitionID: e.PartitionID})
	}
	q.lanes[index].envelopes = append(q.lanes[index].envelopes, encoded)
	q.laneSize += len(encoded)
	return true
}

// beginDirectFrame makes sure that the next take yields a frameEnvelopes frame.
func (q *sendQueue) beginDirectFrame() {
	if len(q.direct) == 0 {
		q.direct = append(wire.BeginFrame(q.direct), frameEnvelopes)
	}
}

// take is a wire.TakeFunc.
func (q *sendQueue) take(spare []byte) (batch []byte, hasMore bool) {
	batch, q.direct = q.direct, spare
	if len(batch) > 0 {
		wire.FinishFrame(batch)
	}
	if len(q.lanes) == 0 {
		return batch, false
	}
	next := q.lanes[0]
	q.lanes = slices.Delete(q.lanes, 0, 1)
	for budget := fragmentSize; budget > 0 && len(next.envelopes) > 0; {
		var size int
		batch, size = next.appendFragment(batch, budget)
		budget -= size
		q.laneSize -= size
	}
	if len(next.envelopes) > 0 {
		q.lanes = append(q.lanes, next)
	}
	return batch, len(q.lanes) > 0
}

// appendFragment moves up to maxSize bytes of the lane's first envelope into a frame.
func (l *lane) appendFragment(batch []byte, maxSize int) (extended []byte, size int) {
	fragment, kind := l.envelopes[0], byte(frameLastFragment)
	if len(fragment) > maxSize {
		fragment, l.envelopes[0], kind = fragment[:maxSize], fragment[maxSize:], frameFragment
	} else {
		l.envelopes[0] = nil
		l.envelopes = l.envelopes[1:]
	}
	extended = append(binary.AppendUvarint(append(wire.BeginFrame(batch), kind), l.partitionID), fragment...)
	wire.FinishFrame(extended[len(batch):])
	return extended, len(fragment)
}

func appendEmptyFrame(batch []byte, kind byte) []byte {
	extended := append(wire.BeginFrame(batch), kind)
	wire.FinishFrame(extended[len(batch):])
	return extended
}
