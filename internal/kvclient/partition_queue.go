package kvclient

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/base/retry"
)

// These bound a pause before its jitter, unless the node asks for a longer one.
const minPauseDuration, maxPauseDuration = 5 * time.Millisecond, 500 * time.Millisecond

// After a refusal, a batch is full at minBatchSizeLimit, because a node takes a request whole. That
// limit grows while requests take less than maxQuickRequestLatency.
const (
	minBatchSizeLimit      = 16 << 10
	maxQuickRequestLatency = 200 * time.Millisecond
)

// partitionQueue holds the batches that wait for a request to one partition. The mutex of its batcher guards it.
// It exists only while requestCount is positive.
type partitionQueue struct {
	// requestCount includes a pause.
	requestCount int
	waiting      []*batch

	// isPaused is true for the backoff after a leader's refusal for overload. No request starts meanwhile.
	isPaused bool
	// pauseDuration doubles with each pause, and halves with each success.
	pauseDuration time.Duration
	// batchSizeLimit is at most maxRequestSize.
	batchSizeLimit int
	// answerTime is when a request last succeeded or was refused for overload.
	answerTime time.Time
}

// batch is a request that several callers share. The mutex of its batcher guards it until
// isStarted is set, and waiterCount always.
type batch struct {
	operations  []*operation
	size        int
	waiterCount int
	isStarted   bool
	ctx         context.Context
	cancel      context.CancelCauseFunc
	done        chan struct{}
}

func (q *partitionQueue) isFull(b *batch) bool {
	return b.size >= q.batchSizeLimit || isRequestFull(len(b.operations), b.size)
}

func isRequestFull(operationCount, size int) bool {
	return operationCount >= maxRequestOperations || size >= maxRequestSize
}

// add returns the batch that o has joined.
func (q *partitionQueue) add(o *operation) *batch {
	if len(q.waiting) == 0 || q.isFull(q.waiting[len(q.waiting)-1]) {
		created := &batch{operations: make([]*operation, 0, 16), done: make(chan struct{})}
		created.ctx, created.cancel = context.WithCancelCause(context.Background())
		q.waiting = append(q.waiting, created)
	}
	joined := q.waiting[len(q.waiting)-1]
	joined.operations = append(joined.operations, o)
	joined.size += o.getSize()
	joined.waiterCount++
	return joined
}

// remove takes o out of joined, which has not started.
func (q *partitionQueue) remove(joined *batch, o *operation) {
	joined.operations = slices.DeleteFunc(joined.operations, func(other *operation) bool { return other == o })
	joined.size -= o.getSize()
	joined.waiterCount--
	if joined.waiterCount == 0 {
		q.waiting = slices.DeleteFunc(q.waiting, func(waiting *batch) bool { return waiting == joined })
	}
}

// hasFullBatch reports whether a whole request waits.
func (q *partitionQueue) hasFullBatch() bool {
	return len(q.waiting) > 1 || (len(q.waiting) == 1 && q.isFull(q.waiting[0]))
}

// startFirst returns the oldest batch, which the caller must send.
func (q *partitionQueue) startFirst() *batch {
	first := q.waiting[0]
	first.isStarted, q.waiting = true, slices.Delete(q.waiting, 0, 1)
	return first
}

// startPause returns the duration of the pause after refusal, which has returned o. It leaves o time for another request.
func (q *partitionQueue) startPause(refusal error, o *operation) time.Duration {
	maxDuration := min(o.deadline.endTime.Sub(o.startTime)/8, maxPauseDuration)
	q.isPaused, q.pauseDuration = true, max(min(2*q.pauseDuration, maxDuration), retry.GetRequestedDelay(refusal), minPauseDuration)
	q.batchSizeLimit = minBatchSizeLimit
	return q.pauseDuration + rand.N(q.pauseDuration/3)
}

func (q *partitionQueue) recordSuccess(latency time.Duration) {
	q.pauseDuration /= 2
	if latency < maxQuickRequestLatency {
		q.batchSizeLimit = min(q.batchSizeLimit+q.batchSizeLimit/4, maxRequestSize)
	} else if q.batchSizeLimit < maxRequestSize {
		q.batchSizeLimit = max(q.batchSizeLimit/2, minBatchSizeLimit)
	}
}

// isOverloadedSince reports whether an operation that has waited since startTime is behind more than the partition
// takes. Behind an unavailable partition, it could still start at any moment.
func (q *partitionQueue) isOverloadedSince(startTime time.Time) bool {
	return q.isPaused || q.answerTime.After(startTime)
}
