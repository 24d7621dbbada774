// Package offline reads the state of a node that does not run: it applies the Raft log to a copy of the store, and changes neither original.
package offline

import (
	"context"
	"errors"
	"os"

	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/raftlog"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

// Options names a node's store and log.
type Options struct {
	storage.SalvageOptions
	LogDirectory string
}

// Copy is the readable part of a node's records, after every entry of its logs.
type Copy struct {
	// Engine is in Options.WorkDirectory. The caller closes it.
	Engine *storage.Engine
	// Owned holds the intervals in which the records of Engine are the node's.
	Owned position.Set
	// Histories holds the parts of Owned whose replica has a readable state.
	Histories []*pb.SpanHistory
	// HoldTables has the legal holds of each part of Histories, and those that the logs without a state add.
	HoldTables []*hold.Table
	// logged holds the applied write entries of the replicas without a state, in the order of their versions.
	logged []loggedEntry
	// deletionIndexes holds, for each key that those entries delete, the index in logged of the last that does.
	deletionIndexes map[string]int
}

// IsDamage reports whether problem says something about the data. After any other, another attempt may read more.
func IsDamage(problem error) bool {
	return !storage.IsTemporary(problem) && !errors.Is(problem, os.ErrPermission)
}

// Open returns the node's current records.
func Open(ctx context.Context, options Options) (*Copy, error) {
	isCorrupt, reportProblem := false, options.OnProblem
	options.OnProblem = func(problem error) {
		isCorrupt = true
		reportProblem(problem)
	}
	engine, err := storage.OpenSalvaged(options.SalvageOptions)
	if err != nil {
		return nil, err
	}
	states, retained, err := loadStates(engine)
	if errors.Is(err, storage.ErrCorrupt) {
		options.OnProblem(errors.Join(err, engine.Close()))
		return OpenMerged(ctx, options)
	} else if err != nil {
		return nil, errors.Join(err, engine.Close())
	}
	// The applied entries are most of the log, and need no memory.
	logs := raftlog.SalvageFrom(options.FS, options.LogDirectory, options.OnProblem, func(partitionID uint64) uint64 {
		if state := states[partitionID]; state != nil {
			return state.AppliedIndex()
		}
		return 0
	})
	r := replayer{Copy: Copy{Engine: engine}, logs: logs, reportProblem: options.OnProblem}
	if isCorrupt {
		r.tables = newTableFinder(options, logs, states)
	}
	r.addRetainedSpans(retained)
	return r.finish(r.replayLogs(ctx, states, isCorrupt))
}

// OpenMerged returns, for each key, the newest value that any readable file or the log has. It follows
// Open for the intervals whose recent writes are unreadable, and does not repeat the log's problems.
func OpenMerged(ctx context.Context, options Options) (*Copy, error) {
	engine, err := storage.OpenMerged(options.SalvageOptions)
	if err != nil {
		return nil, err
	}
	r := replayer{Copy: Copy{Engine: engine}, logs: raftlog.Salvage(options.FS, options.LogDirectory, func(error) {}), reportProblem: options.OnProblem}
	r.tables = newTableFinder(options, r.logs, nil)
	return r.finish(r.replayLogs(ctx, nil, true))
}

// loadStates returns the states of the data partitions by their IDs. That of a removed replica is nil.
func loadStates(engine *storage.Engine) (states map[uint64]*statemachine.State, retained []*pb.RetainedSpan, err error) {
	stored, err := engine.LoadMetadata()
	if err != nil {
		return nil, nil, err
	}
	spans, err := statemachine.LoadRetainedSpans(engine, stored[statemachine.RetainedSpansID])
	if err != nil {
		return nil, nil, err
	}
	delete(stored, statemachine.RetainedSpansID)
	delete(stored, pb.SystemPartitionID)
	states = map[uint64]*statemachine.State{}
	for partitionID, metadata := range stored {
		if states[partitionID] = nil; statemachine.HasState(metadata) {
			if states[partitionID], err = statemachine.Load(metadata); err != nil {
				return nil, nil, err
			}
		}
	}
	return states, spans.Spans, nil
}
