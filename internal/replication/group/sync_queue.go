package group

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// syncQueue holds Raft's votes, requests for votes and acknowledgements until the log that they
// describe is durable.
type syncQueue struct {
	// finishedID <= requestedID. The log is durable as it stood at the request finishedID.
	requestedID, finishedID uint64
	waiting                 []unsyncedResponses
	// urgency is that of the most urgent entry that Raft has taken since its last Ready, if hasUrgency.
	urgency    SyncUrgency
	hasUrgency bool
}

func (q *syncQueue) raiseUrgency(urgency SyncUrgency) {
	if !q.hasUrgency || urgency < q.urgency {
		q.urgency, q.hasUrgency = urgency, true
	}
}

func (q *syncQueue) getUrgency() SyncUrgency { return q.urgency }

func (q *syncQueue) resetUrgency() { q.urgency, q.hasUrgency = SyncNow, false }

type unsyncedResponses struct {
	syncID   uint64
	messages []*raftpb.Message
}

func (q *syncQueue) requestSync() (syncID uint64) {
	q.requestedID++
	return q.requestedID
}

func (q *syncQueue) isDurable() bool { return q.finishedID == q.requestedID }

func (q *syncQueue) add(messages []*raftpb.Message) {
	q.waiting = append(q.waiting, unsyncedResponses{q.requestedID, messages})
}

func (q *syncQueue) finishSync(syncID uint64, deliver func([]*raftpb.Message)) {
	q.finishedID = syncID
	count := 0
	for ; count < len(q.waiting) && q.waiting[count].syncID <= syncID; count++ {
		deliver(q.waiting[count].messages)
	}
	q.waiting = slices.Delete(q.waiting, 0, count)
}

func (q *syncQueue) dropResponses() { q.waiting = nil }
