package node

import (
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/base/tokenbucket"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/writepolicy"
)

const (
	// bulkQueueTimeout is well below the timeout of a client's attempt.
	bulkQueueTimeout = 4 * time.Second
	// bulkBurstDuration makes up for a late timer.
	bulkBurstDuration = time.Millisecond
)

// bulkQueue holds the requests of large batches and admits them at a limited rate, so that a load gets only
// the capacity that other writes leave. The loop owns it.
type bulkQueue struct {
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

// getAdmissionTime returns when the first write is due, or the zero time if that takes a reply.
func (q *bulkQueue) getAdmissionTime(decision writepolicy.Decision, now time.Time) time.Time {
	if len(q.waiting) == 0 || float64(q.admittedSize.Load()) >= decision.BulkWindowSize {
		return time.Time{}
	}
	return now.Add(q.bucket.GetDelay(now))
}

// admitFirst returns the first waiting write, which counts as admitted until its reply.
func (q *bulkQueue) admitFirst(decision writepolicy.Decision, now time.Time) *group.Write {
	write := q.takeFirst()
	size := write.Size
	for _, mutation := range write.Request.GetMutations() {
		size += mutation.ComputeReadSurcharge()
	}
	q.bucket.Take(now, int(float64(size)/decision.BulkBytesPerSecond*float64(time.Second)))
	q.admittedSize.Add(int64(size))
	reply := write.Reply
	write.Reply = func(response *pb.WriteResponse, err error) {
		q.admittedSize.Add(-int64(size))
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
