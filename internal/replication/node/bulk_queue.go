package node

import (
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/base/tokenbucket"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/group"
)

const (
	// bulkQueueTimeout is well below the timeout of a client's attempt.
	bulkQueueTimeout = 4 * time.Second
	// The unanswered bulk writes are limited to those of bulkWindowDuration, so that a slow sync builds no queue.
	bulkWindowDuration = 4 * time.Millisecond
	// bulkBurstDuration makes up for a late timer.
	bulkBurstDuration = time.Millisecond
	// backlogBulkRate is in bytes per second. A repair can sustain a backlog for as long as it lasts.
	backlogBulkRate = 256 << 10
)

// bulkQueue holds the requests of large batches and admits them at a limited rate, so that a load gets only
// the capacity that other writes leave. The loop owns it.
type bulkQueue struct {
	controller bulkRateController
	// bucket counts nanoseconds, so that a write is charged at the rate of its admission.
	bucket  tokenbucket.Bucket
	waiting []waitingBulkWrite
	// admittedSize is the size of the admitted writes that have not been answered.
	admittedSize atomic.Int64
}

func newBulkQueue() bulkQueue {
	return bulkQueue{bucket: tokenbucket.New(float64(time.Second), bulkBurstDuration)}
}

type waitingBulkWrite struct {
	*group.Write
	deadline time.Time
}

func (q *bulkQueue) add(write *group.Write, now time.Time) {
	q.waiting = append(q.waiting, waitingBulkWrite{write, now.Add(bulkQueueTimeout)})
}

// getRate slows a load before the backlog slows the other writes. It never stops one, because an idle
// store can keep a level that only its next flush lowers.
func (q *bulkQueue) getRate(backlog admission.Backlog, now time.Time) float64 {
	if backlog >= admission.BacklogSlowsRepair && q.controller.hasOtherWrites(now) {
		return backlogBulkRate
	}
	return q.controller.getRate(now)
}

// getAdmissionTime returns when the first write is due, or the zero time if that takes a reply.
func (q *bulkQueue) getAdmissionTime(backlog admission.Backlog, now time.Time) time.Time {
	if len(q.waiting) == 0 || float64(q.admittedSize.Load()) >= q.getRate(backlog, now)*bulkWindowDuration.Seconds() {
		return time.Time{}
	}
	return now.Add(q.bucket.GetDelay(now))
}

// admitFirst returns the first waiting write, which counts as admitted until its reply.
func (q *bulkQueue) admitFirst(backlog admission.Backlog, now time.Time) *group.Write {
	write := q.takeFirst()
	q.controller.admissionTime = now
	q.bucket.Take(now, int(float64(write.Size)/q.getRate(backlog, now)*float64(time.Second)))
	q.admittedSize.Add(int64(write.Size))
	reply := write.Reply
	write.Reply = func(response *pb.WriteResponse, err error) {
		q.admittedSize.Add(-int64(write.Size))
		reply(response, err)
	}
	return write
}

// failExpired answers the writes whose deadline is not after now.
func (q *bulkQueue) failExpired(now time.Time, createError func() error) {
	for len(q.waiting) > 0 && !q.waiting[0].deadline.After(now) {
		q.takeFirst().Reply(nil, createError())
	}
}

func (q *bulkQueue) takeFirst() *group.Write {
	write := q.waiting[0].Write
	q.waiting[0], q.waiting = waitingBulkWrite{}, q.waiting[1:]
	return write
}
