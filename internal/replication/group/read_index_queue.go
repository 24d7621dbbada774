package group

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// readContextSize covers a nonce and a request ID.
const readContextSize = 16

// readIndexQueue lets all waiting read barriers share one ReadIndex request at a time.
type readIndexQueue struct {
	effects *Effects
	// nonce distinguishes this queue's requests from those of the replica's earlier groups.
	nonce uint64
	// waiting is in order of arrival. Its first confirmedCount barriers have an index.
	waiting        []readBarrier
	confirmedCount int
	lastRequestID  uint64
	isRequested    bool
	requestTick    uint64
}

type readBarrier struct {
	// priorRequestID is the last request before the read arrived. Only a later one confirms it.
	priorRequestID uint64
	// index is the confirmed read index, or 0.
	index     uint64
	startTick uint64
	callback  Callback
}

func (q *readIndexQueue) add(callback Callback, tick uint64) {
	q.waiting = append(q.waiting, readBarrier{priorRequestID: q.lastRequestID, startTick: tick, callback: callback})
}

func (q *readIndexQueue) needsRequest() bool {
	return q.confirmedCount < len(q.waiting) && !q.isRequested
}

// startRequest returns the context of a new request.
func (q *readIndexQueue) startRequest(tick uint64) []byte {
	q.lastRequestID++
	q.isRequested, q.requestTick = true, tick
	context := binary.LittleEndian.AppendUint64(make([]byte, 0, readContextSize), q.nonce)
	return binary.LittleEndian.AppendUint64(context, q.lastRequestID)
}

// abandonRequest permits another request. A late answer to the earlier one still counts.
func (q *readIndexQueue) abandonRequest() { q.isRequested = false }

func (q *readIndexQueue) confirm(states []raft.ReadState) {
	for _, state := range states {
		if len(state.RequestCtx) != readContextSize || binary.LittleEndian.Uint64(state.RequestCtx) != q.nonce {
			continue
		}
		requestID := binary.LittleEndian.Uint64(state.RequestCtx[8:])
		for q.confirmedCount < len(q.waiting) && q.waiting[q.confirmedCount].priorRequestID < requestID {
			q.waiting[q.confirmedCount].index = state.Index
			q.confirmedCount++
		}
		if requestID == q.lastRequestID {
			q.isRequested = false
		}
	}
}

func (q *readIndexQueue) release(appliedIndex uint64) {
	count := countLeading(q.waiting[:q.confirmedCount], func(barrier readBarrier) bool { return barrier.index <= appliedIndex })
	q.completeFirst(count, nil)
}

func (q *readIndexQueue) countExpired(tick, timeoutTicks uint64) int {
	return countLeading(q.waiting, func(barrier readBarrier) bool { return tick-barrier.startTick >= timeoutTicks })
}

func (q *readIndexQueue) failFirst(count int, reason *pb.Error) { q.completeFirst(count, reason) }

func (q *readIndexQueue) completeFirst(count int, err error) {
	for _, barrier := range q.waiting[:count] {
		q.effects.addCompletion(barrier.callback, err)
	}
	q.waiting = slices.Delete(q.waiting, 0, count)
	q.confirmedCount = max(q.confirmedCount-count, 0)
}
