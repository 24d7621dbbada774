package node

import (
	"golang.org/x/sync/semaphore"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/statemachine"
)

const (
	// maxPendingBatchSize bounds the applied records that wait for a replica's next tick or read.
	maxPendingBatchSize = 128 << 10
	// maxReadingAppliers bounds the replicas that evaluate conditions at a time, and
	// maxIngestingAppliers those that store a run, which takes several MiB.
	maxReadingAppliers   = 8
	maxIngestingAppliers = 1
)

// applyState is a replica's applier and the work that waits for it.
type applyState struct {
	applier *statemachine.Applier
	// isOnWorker is true while another goroutine than the loop's uses the applier.
	isOnWorker bool
	// waiters come first, in order, then entries, and then needsCommit.
	waiters     []func(statemachine.Committed)
	entries     []statemachine.Entry
	needsCommit bool
}

// afterCommit makes loop.runEffects call waiter once the store holds every applied entry, and no
// worker uses the applier. The replica may have stopped by then.
func (s *applyState) afterCommit(waiter func(statemachine.Committed)) {
	s.waiters = append(s.waiters, waiter)
}

func (s *applyState) hasWork() bool {
	return !s.isOnWorker && (len(s.waiters) > 0 || len(s.entries) > 0 || s.needsCommit)
}

// applyHandler takes the results of an applyScheduler, on the loop.
type applyHandler interface {
	finishApply(r *replica, entries []statemachine.Entry, result statemachine.Result, err error)
	runEffects(r *replica)
}

// applyScheduler runs the replicas' appliers. Unconditional writes and commits that need not wait
// run on the loop, because a handoff would cost more than they do. All else runs on a worker, of
// which each replica has at most one, so a slow file delays only its own partition.
type applyScheduler struct {
	executor *executor
	handler  applyHandler
	// slots limits the workers by access. Commits need no limit, since the store serializes them.
	slots map[statemachine.Access]*semaphore.Weighted
}

func newApplyScheduler(executor *executor, handler applyHandler) *applyScheduler {
	return &applyScheduler{executor: executor, handler: handler, slots: map[statemachine.Access]*semaphore.Weighted{
		statemachine.AccessRead:   semaphore.NewWeighted(maxReadingAppliers),
		statemachine.AccessIngest: semaphore.NewWeighted(maxIngestingAppliers),
	}}
}

// advance takes the next step of r, whose applyState has work.
func (s *applyScheduler) advance(r *replica) {
	switch state := &r.apply; {
	case len(state.waiters) > 0:
		committed, isCommitted := s.commitBatch(r)
		if isCommitted {
			waiter := state.waiters[0]
			state.waiters[0], state.waiters = nil, state.waiters[1:]
			waiter(committed)
		}
	case len(state.entries) > 0:
		entries := state.entries
		state.entries = nil
		if r.isRunning() {
			s.applyEntries(r, entries)
		}
	default:
		s.commitBatch(r)
	}
}

func (s *applyScheduler) applyEntries(r *replica, entries []statemachine.Entry) {
	applier, replicaID, access := r.apply.applier, r.group.ReplicaID(), statemachine.GetAccess(entries)
	if access == statemachine.AccessMemory {
		result, err := applier.Apply(entries, replicaID)
		s.finishApply(r, entries, result, err)
		return
	}
	s.startWorker(r, access, func() func() {
		result, err := applier.Apply(entries, replicaID)
		return func() { s.finishApply(r, entries, result, err) }
	})
}

func (s *applyScheduler) finishApply(r *replica, entries []statemachine.Entry, result statemachine.Result, err error) {
	s.handler.finishApply(r, entries, result, err)
	if r.apply.applier.GetPendingSize() >= maxPendingBatchSize {
		s.commitBatch(r)
	}
}

// commitBatch commits r's pending batch, or else starts a worker that does.
func (s *applyScheduler) commitBatch(r *replica) (committed statemachine.Committed, isCommitted bool) {
	r.apply.needsCommit = false
	committed, isCommitted, err := r.apply.applier.TryCommit()
	if !isCommitted {
		s.startCommitWorker(r, err)
	}
	return committed, isCommitted
}

// startCommitWorker commits, unless err is the error of an earlier attempt. After an error the
// node stops, and the applier never returns to the loop, so nothing reads the incomplete store.
func (s *applyScheduler) startCommitWorker(r *replica, err error) {
	s.startWorker(r, statemachine.AccessCommit, func() func() {
		if err == nil {
			err = r.apply.applier.Commit()
		}
		if err != nil {
			s.executor.fail(err)
		}
		return func() {}
	})
}

// startWorker gives r's applier to a goroutine that calls work. Unless the node has stopped, the
// loop then gets the applier back, and calls the result of work.
func (s *applyScheduler) startWorker(r *replica, access statemachine.Access, work func() (finish func())) {
	r.apply.isOnWorker = true
	slots := s.slots[access]
	if r.group.PartitionID() == pb.SystemPartitionID {
		slots = nil
	}
	s.executor.spawn(func() {
		if slots != nil {
			if slots.Acquire(s.executor.ctx, 1) != nil {
				return
			}
			defer slots.Release(1)
		}
		finish := work()
		if s.executor.ctx.Err() != nil {
			return
		}
		s.executor.post(func() {
			r.apply.isOnWorker = false
			finish()
			s.handler.runEffects(r)
		})
	})
}
