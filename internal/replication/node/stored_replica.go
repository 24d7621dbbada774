package node

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/fence"
	"github.com/telwick/telwick/internal/replication/raftlog"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/storage"
)

// maxStoredReadSize bounds one read of a stored log.
const maxStoredReadSize = 1 << 20

// storedData is the content of a store's metadata.
type storedData struct {
	// replicas is in the order of the partition IDs.
	replicas []storedReplica
	retained []*pb.RetainedSpan
	// removals holds the descriptors of the tombstones.
	removals   []*pb.Descriptor
	tombstones tombstoneSet
}

type storedReplica struct {
	state    *statemachine.State
	metadata map[string][]byte
}

func loadStoredData(engine *storage.Engine) (*storedData, error) {
	stored, err := engine.LoadMetadata()
	if err != nil {
		return nil, err
	}
	retained, err := statemachine.LoadRetainedSpans(engine, stored[statemachine.RetainedSpansID])
	if err != nil {
		return nil, err
	}
	delete(stored, statemachine.RetainedSpansID)
	data := &storedData{retained: retained.Spans, tombstones: tombstoneSet{}}
	for _, partitionID := range slices.Sorted(maps.Keys(stored)) {
		metadata := stored[partitionID]
		if tombstone, isRemoved := metadata[tombstoneName]; isRemoved && len(metadata) == 1 {
			removal, err := data.tombstones.load(partitionID, tombstone)
			if err != nil {
				return nil, err
			}
			data.removals = append(data.removals, removal)
			continue
		}
		state, err := statemachine.Load(metadata)
		if err != nil {
			return nil, err
		}
		data.replicas = append(data.replicas, storedReplica{state, metadata})
	}
	return data, nil
}

func loadStoredReplica(engine *storage.Engine, partitionID uint64) (storedReplica, error) {
	stored, err := engine.LoadMetadata()
	if err != nil {
		return storedReplica{}, err
	}
	state, err := statemachine.Load(stored[partitionID])
	return storedReplica{state, stored[partitionID]}, err
}

// storedLogs reads the logs of a node's replicas, whether or not they run.
type storedLogs struct {
	log *raftlog.Log
	// executor is nil unless an event loop owns log.
	executor *executor
}

// logTail describes a log relative to an applied entry.
type logTail struct {
	// last and commitIndex are those of the applied entry, unless the log continues from it.
	last             fence.EntryID
	commitIndex      uint64
	completeSequence uint64
	isStored         bool
}

// access calls use with the log of id, or nil if none is stored.
func (s storedLogs) access(id raftlog.GroupID, use func(*raftlog.Group)) error {
	if s.executor == nil {
		use(s.log.FindGroup(id))
		return nil
	}
	_, err := callLoop(context.Background(), s.executor, func(_ *loop, done func(struct{}, error)) {
		use(s.log.FindGroup(id))
		done(struct{}{}, nil)
	})
	return err
}

// findTail follows group.Group.reconcileLog, which discards a log that lacks the applied entry.
func (s storedLogs) findTail(id raftlog.GroupID, applied fence.EntryID) (logTail, error) {
	tail := logTail{last: applied, commitIndex: applied.Index}
	err := s.access(id, func(log *raftlog.Group) {
		if tail.isStored = log != nil; !tail.isStored {
			return
		}
		if firstIndex, _ := log.FirstIndex(); firstIndex <= applied.Index+1 { // FirstIndex and LastIndex never fail.
			tail.completeSequence = log.GetCompleteSequence()
		}
		if term, err := log.Term(applied.Index); err == nil && term == applied.Term {
			tail.last.Index, _ = log.LastIndex()
			tail.last.Term, _ = log.Term(tail.last.Index)
			tail.commitIndex = max(applied.Index, log.HardState().GetCommit())
		}
	})
	return tail, err
}

// visitEntries visits the entries in (appliedIndex, lastIndex]. A log that runs may end earlier.
func (s storedLogs) visitEntries(id raftlog.GroupID, appliedIndex, lastIndex uint64, visit func(statemachine.Entry) error) error {
	for low := appliedIndex + 1; low <= lastIndex; {
		var read *raftlog.Read
		release, err := s.holdFiles()
		if err != nil {
			return err
		}
		err = s.access(id, func(log *raftlog.Group) {
			if log != nil {
				read = log.PrepareRead(low, lastIndex+1, maxStoredReadSize)
			}
		})
		if err != nil || read == nil {
			release()
			return err
		}
		entries, err := read.Run()
		if release(); err != nil || len(entries) == 0 {
			return err
		}
		for _, entry := range entries {
			if err := visit(statemachine.DecodeEntry(entry)); err != nil {
				return fmt.Errorf("entry %d of partition %d: %w", entry.GetIndex(), id.PartitionID, err)
			}
		}
		low += uint64(len(entries))
	}
	return nil
}

// holdFiles keeps the log from being reclaimed until release is called.
func (s storedLogs) holdFiles() (release func(), err error) {
	if s.executor == nil {
		return func() {}, nil
	}
	return callLoop(context.Background(), s.executor, func(l *loop, done func(func(), error)) {
		l.logReads.runningCount++
		done(func() { s.executor.post(func(l *loop) { l.logReads.endRead() }) }, nil)
	})
}

func getAppliedEntryID(state *statemachine.State) fence.EntryID {
	return fence.EntryID{Term: state.AppliedTerm(), Index: state.AppliedIndex()}
}
