package group

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/replication/statemachine"
)

const (
	// maxDelayedSize bounds the committed entries that a follower leaves to the next tick.
	maxDelayedSize = 64 << 10
	// applySliceSize is enough to pay for a pass of the state machine.
	applySliceSize = 16 << 10
)

// applyQueue holds the entries that are committed and not applied. Raft bounds it by maxApplySize.
type applyQueue struct {
	// entries is in log order. The state machine has the first startedCount, and may take the first
	// admittedCount. startedCount <= admittedCount.
	entries                     []statemachine.Entry
	startedCount, admittedCount int
	// lastIndex is the index of the last entry that was ever added.
	lastIndex uint64
	// unadmittedSize and hasUrgentEntry describe entries[admittedCount:].
	unadmittedSize int
	hasUrgentEntry bool
	// responses tell Raft that their entries are applied.
	responses []*raftpb.Message
}

func (q *applyQueue) add(entry statemachine.Entry) {
	q.entries, q.lastIndex = append(q.entries, entry), entry.Raft.GetIndex()
	q.unadmittedSize += len(entry.Raft.Data)
	q.hasUrgentEntry = q.hasUrgentEntry || len(entry.Command.GetWrites()) == 0
}

func (q *applyQueue) hasUnadmitted() bool { return q.admittedCount < len(q.entries) }

func (q *applyQueue) canWait() bool { return !q.hasUrgentEntry && q.unadmittedSize < maxDelayedSize }

// markUrgent makes canWait false for the present entries.
func (q *applyQueue) markUrgent() { q.hasUrgentEntry = q.hasUnadmitted() }

func (q *applyQueue) admit() (size int) {
	size = q.unadmittedSize
	q.admittedCount, q.unadmittedSize, q.hasUrgentEntry = len(q.entries), 0, false
	return size
}

func (q *applyQueue) canStart() bool { return q.startedCount == 0 && q.admittedCount > 0 }

// start returns the next admitted entries. Only the last of them can be a control entry.
func (q *applyQueue) start() []statemachine.Entry {
	q.startedCount = q.admittedCount
	if index := slices.IndexFunc(q.entries[:q.admittedCount], statemachine.Entry.IsControl); index >= 0 {
		q.startedCount = index + 1
	}
	return q.getStarted()
}

func (q *applyQueue) getStarted() []statemachine.Entry { return q.entries[:q.startedCount] }

func (q *applyQueue) finish() {
	q.entries = slices.Delete(q.entries, 0, q.startedCount)
	q.admittedCount -= q.startedCount
	q.startedCount = 0
}

func (q *applyQueue) addResponses(responses []*raftpb.Message) {
	q.responses = append(q.responses, responses...)
}

// releaseResponses delivers the responses whose entries end at or before appliedIndex.
func (q *applyQueue) releaseResponses(appliedIndex uint64, deliver func([]*raftpb.Message)) {
	count := countLeading(q.responses, func(response *raftpb.Message) bool {
		return response.Entries[len(response.Entries)-1].GetIndex() <= appliedIndex
	})
	if count > 0 {
		deliver(q.responses[:count])
		q.responses = slices.Delete(q.responses, 0, count)
	}
}

func (q *applyQueue) dropResponses() { q.responses = nil }
