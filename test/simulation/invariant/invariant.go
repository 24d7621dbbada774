// Package invariant checks the state of every replica after each of its steps. A history shows a
// forgotten entry only if further faults then lose it and a client reads it; these checks show it at once.
package invariant

import (
	"cmp"
	"fmt"
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/bench/checker"
)

// Checker holds what all replicas of a cluster have done. Its zero value is ready, and it and its
// processes are safe for concurrent use.
type Checker struct {
	mu         sync.Mutex
	partitions map[uint64]*partition
	// endedCount orders the starts and ends of processes.
	endedCount int
	isStopped  bool
}

// Process is one run of a node.
type Process struct {
	checker *Checker
	name    string
	diskID  int64
	// predecessorCount is the number of processes that had ended when this one started. endOrder is 0
	// while it runs, and then its rank among the ended processes.
	predecessorCount, endOrder int
}

// StartProcess registers a process. Equal values of diskID, which must be positive, promise that the
// later process finds everything that the earlier one has synced.
func (c *Checker) StartProcess(name string, diskID int64) *Process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return &Process{checker: c, name: name, diskID: diskID, predecessorCount: c.endedCount}
}

// Stop ends all checks. No invariant survives the loss of a majority.
func (c *Checker) Stop() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.isStopped = true
}

// Restart resumes the checks after Stop, with no memory of earlier steps.
func (c *Checker) Restart() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.partitions, c.isStopped = nil, false
}

// End makes the checker ignore the later steps of the process.
func (p *Process) End() {
	p.checker.mu.Lock()
	defer p.checker.mu.Unlock()
	if p.endOrder == 0 {
		p.checker.endedCount++
		p.endOrder = p.checker.endedCount
	}
}

// CheckStep records step, and returns the invariant that it violates. The first violation stops the checker.
func (p *Process) CheckStep(step testhook.ReplicaStep) error {
	c := p.checker
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isStopped || p.endOrder != 0 {
		return nil
	}
	// A rebuilt system partition keeps its ID, but is another Raft group, whose replica IDs follow a gap.
	const replicaIDGapBits, partitionIDBits = 16, 53
	state := c.getPartition(step.PartitionID + step.Status.ID>>replicaIDGapBits<<partitionIDBits)
	err := cmp.Or(state.checkLeader(p, step), state.recordMessages(p, step), state.checkAcknowledgements(p, step),
		state.moves.checkStep(step), state.checkLedTerms(p, step), checkWait(step))
	if err == nil {
		return nil
	}
	c.isStopped = true
	return fmt.Errorf("replica %d of partition %d on %s, in term %d: %w", step.Status.ID, step.PartitionID, p.name, step.Status.GetTerm(), err)
}

// CheckLogReclaim requires that a log has discarded no entry that the store could lose in a crash.
func (p *Process) CheckLogReclaim(partitionID, discardedIndex, durableIndex uint64) error {
	c := p.checker
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isStopped || p.endOrder != 0 || discardedIndex <= durableIndex {
		return nil
	}
	c.isStopped = true
	return fmt.Errorf("partition %d on %s: the log has discarded entry %d, and the store is durable only up to %d",
		partitionID, p.name, discardedIndex, durableIndex)
}

func (c *Checker) getPartition(partitionID uint64) *partition {
	if c.partitions == nil {
		c.partitions = map[uint64]*partition{}
	}
	if c.partitions[partitionID] == nil {
		c.partitions[partitionID] = &partition{
			leaderships: map[uint64]*leadership{}, committedEntries: map[uint64]entryDigest{}, acknowledgedIndexes: map[uint64]map[acknowledger]uint64{},
		}
	}
	return c.partitions[partitionID]
}

// succeeds is false for a process that has run beside p on a copy of its disk. Neither can know what
// the other has acknowledged; the checks of leaders and of committed entries cover them.
func (p *Process) succeeds(other *Process) bool {
	return other == p || (other.endOrder != 0 && other.endOrder <= p.predecessorCount)
}

type partition struct {
	// leaderships is indexed by term, committedEntries by index, and acknowledgedIndexes by replica ID.
	leaderships         map[uint64]*leadership
	committedEntries    map[uint64]entryDigest
	acknowledgedIndexes map[uint64]map[acknowledger]uint64
	moves               moveChecker
}

type leadership struct {
	process                *Process
	replicaID, commitIndex uint64
}

type entryDigest struct{ term, dataHash uint64 }

// acknowledger is a process that has acknowledged entries to the leader of term.
type acknowledger struct {
	process *Process
	term    uint64
}

// checkLeader requires one leader for each term, who holds every entry that earlier terms have committed.
func (s *partition) checkLeader(p *Process, step testhook.ReplicaStep) error {
	if step.Status.RaftState != raft.StateLeader {
		return nil
	}
	term := step.Status.GetTerm()
	if s.leaderships[term] == nil {
		for earlierTerm, earlier := range s.leaderships {
			if earlierTerm < term && !s.holdsEntry(step.Log, earlier.commitIndex) {
				return fmt.Errorf("the new leader lacks entry %d, which was committed by term %d", earlier.commitIndex, earlierTerm)
			}
		}
		s.leaderships[term] = &leadership{process: p, replicaID: step.Status.ID}
	}
	current := s.leaderships[term]
	if current.process != p || current.replicaID != step.Status.ID {
		return fmt.Errorf("the term has a second leader, replica %d on %s", current.replicaID, current.process.name)
	}
	current.commitIndex = max(current.commitIndex, step.Status.GetCommit())
	return nil
}

// recordMessages requires that all replicas commit the same entry at each index.
func (s *partition) recordMessages(p *Process, step testhook.ReplicaStep) error {
	if s.acknowledgedIndexes[step.Status.ID] == nil {
		s.acknowledgedIndexes[step.Status.ID] = map[acknowledger]uint64{}
	}
	indexes := s.acknowledgedIndexes[step.Status.ID]
	for _, message := range step.Messages {
		if message.GetType() == raftpb.MsgAppResp && !message.GetReject() {
			key := acknowledger{p, message.GetTerm()}
			indexes[key] = max(indexes[key], message.GetIndex())
		}
		if message.GetType() != raftpb.MsgStorageApply {
			continue
		}
		for _, entry := range message.Entries {
			actual := entryDigest{entry.GetTerm(), checker.HashValue(entry.Data)}
			if expected, ok := s.committedEntries[entry.GetIndex()]; ok && actual != expected {
				return fmt.Errorf("it commits entry %d as %+v, and another replica has committed it as %+v", entry.GetIndex(), actual, expected)
			}
			s.committedEntries[entry.GetIndex()] = actual
		}
	}
	return nil
}

// checkAcknowledgements requires that a replica holds each committed entry that it has acknowledged:
// outside its fence on any disk, and always on the same disk. A later leader may replace the others.
func (s *partition) checkAcknowledgements(p *Process, step testhook.ReplicaStep) error {
	for key, acknowledgedIndex := range s.acknowledgedIndexes[step.Status.ID] {
		leader := s.leaderships[key.term]
		if leader == nil || !p.succeeds(key.process) {
			continue
		}
		index := min(acknowledgedIndex, leader.commitIndex)
		switch {
		case s.holdsEntry(step.Log, index):
		case !step.IsFenced:
			return fmt.Errorf("it is outside its fence without entry %d, which it acknowledged in term %d", index, key.term)
		case key.process.diskID == p.diskID:
			return fmt.Errorf("it has an intact disk without entry %d, which it acknowledged in term %d", index, key.term)
		}
	}
	return nil
}

// holdsEntry reports whether log, or the state that precedes it, has the committed entry at index.
func (s *partition) holdsEntry(log raft.Storage, index uint64) bool {
	if firstIndex, _ := log.FirstIndex(); index < firstIndex {
		return true
	}
	term, err := log.Term(index)
	committed, isKnown := s.committedEntries[index]
	return err == nil && (!isKnown || term == committed.term)
}
