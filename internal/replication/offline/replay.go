package offline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/raftlog"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/position"
)

// UnknownVersion starts the versions of a partition whose counter is lost. No condition expects it.
const UnknownVersion = 1 << 62

// replayer applies every entry of the logs, committed or not: a follower learns of a commit only
// after the write has been acknowledged.
type replayer struct {
	Copy
	// logs holds the logs that are not applied yet.
	logs          []*raftlog.SalvagedGroup
	reportProblem func(error)
	// tables is nil if the node's state is intact. A write that the state cannot decode was then refused.
	tables *tableFinder
}

// finish returns the copy, or closes it after err.
func (r *replayer) finish(err error) (*Copy, error) {
	if err != nil {
		return nil, errors.Join(err, r.Engine.Close())
	}
	return &r.Copy, nil
}

func (r *replayer) addRetainedSpans(spans []*pb.RetainedSpan) {
	for _, span := range spans {
		r.Owned.Add(span.Interval())
		r.Histories = append(r.Histories, statemachine.DescribeRetainedSpan(span))
		holds, _ := hold.ParseTable(span.GetState().GetHoldChunks()) // LoadRetainedSpans has checked them.
		r.HoldTables = append(r.HoldTables, holds.Clip(span.Interval()))
	}
}

// replayLogs applies the logs of the replicas that have states and, if the node's state is damaged, the others.
func (r *replayer) replayLogs(ctx context.Context, states map[uint64]*statemachine.State, isCorrupt bool) error {
	r.takeLog(pb.SystemPartitionID)
	for _, partitionID := range slices.Sorted(maps.Keys(states)) {
		if state := states[partitionID]; state == nil {
			r.takeLog(partitionID) // The replica was removed.
		} else if err := r.replayReplica(ctx, state); err != nil {
			return err
		}
	}
	if len(states) == 0 && isCorrupt {
		r.Owned.Add(position.All())
	}
	for len(r.logs) > 0 && isCorrupt {
		if err := r.replayWithoutState(ctx, r.logs[0].ID.PartitionID); err != nil {
			return err
		}
	}
	return nil
}

// takeLog removes the logs of a partition, and returns that of its newest replica, which may be empty.
func (r *replayer) takeLog(partitionID uint64) *raftlog.SalvagedGroup {
	newest := cmp.Or(findNewestLog(r.logs, partitionID), &raftlog.SalvagedGroup{})
	r.logs = slices.DeleteFunc(r.logs, func(log *raftlog.SalvagedGroup) bool { return log.ID.PartitionID == partitionID })
	return newest
}

// findNewestLog returns the log of the newest replica of a partition, or nil.
func findNewestLog(logs []*raftlog.SalvagedGroup, partitionID uint64) (newest *raftlog.SalvagedGroup) {
	for _, log := range logs {
		if log.ID.PartitionID == partitionID && (newest == nil || log.ID.ReplicaID >= newest.ID.ReplicaID) {
			newest = log
		}
	}
	return newest
}

// replayReplica applies the entries that follow state, and then those of the partitions that they split off.
func (r *replayer) replayReplica(ctx context.Context, state *statemachine.State) error {
	r.Owned.Add(state.Span().Interval)
	partitionID, applier, lastIndex := state.Descriptor().PartitionId, statemachine.NewApplier(r.Engine, state), state.AppliedIndex()
	log := r.takeLog(partitionID)
	for _, entry := range log.Entries {
		if entry.GetIndex() == lastIndex && entry.GetTerm() != state.AppliedTerm() {
			break // A snapshot has superseded this log.
		}
		if entry.GetIndex() <= lastIndex {
			continue
		}
		if entry.GetIndex() > lastIndex+1 {
			r.reportProblem(fmt.Errorf("the log of partition %d lacks the entries %d to %d, so records may be missing or outdated",
				partitionID, lastIndex+1, entry.GetIndex()-1))
		}
		lastIndex = entry.GetIndex()
		right, err := r.applyEntry(ctx, applier, state, statemachine.DecodeEntry(entry))
		if err == nil && right != nil {
			err = r.replayReplica(ctx, right)
		}
		if err != nil {
			return err
		}
	}
	r.Histories, r.HoldTables = append(r.Histories, state.DescribeHistory()), append(r.HoldTables, state.GetHolds())
	return nil
}

// replayWithoutState applies the writes in the log of a partition whose bounds and versions are unknown.
func (r *replayer) replayWithoutState(ctx context.Context, partitionID uint64) error {
	superseded := position.NewSet(findSupersededIntervals(findNewestLog(r.logs, partitionID), position.All(), r.logs)...)
	entries := r.takeLog(partitionID).Entries
	if len(entries) == 0 {
		return nil
	}
	state := statemachine.Import(&pb.ReplicaState{
		Partition: &pb.Descriptor{PartitionId: partitionID, Start: position.Start().Encode(), End: position.End().Encode()},
		Applied:   &pb.AppliedState{NextVersion: r.getNextUnknownVersion()},
	})
	r.Owned.Add(position.All())
	r.reportProblem(fmt.Errorf("the state that precedes the log of partition %d is unreadable, so its writes with a condition on the version, "+
		"and its adds to stored records, are skipped", partitionID))
	applier := statemachine.NewApplier(r.Engine, state)
	firstLoggedIndex := len(r.logged)
	defer func() { linkTerms(r.logged[firstLoggedIndex:]) }()
	for _, stored := range entries {
		if entry := statemachine.DecodeEntry(stored); len(entry.Command.GetWrites()) > 0 {
			// The locks are unknown too, and would refuse their holder's writes.
			entry.Command.Writes = slices.DeleteFunc(entry.Command.Writes, func(request *pb.WriteRequest) bool {
				return request.Kind() == pb.WriteLockChange
			})
			for _, request := range entry.Command.Writes {
				request.LockGeneration = 0
				if err := removeSupersededWrites(r.Engine, request, superseded); err != nil {
					r.reportProblem(fmt.Errorf("entry %d of partition %d may overwrite newer records: %w", stored.GetIndex(), partitionID, err))
				}
			}
			if _, err := r.applyEntry(ctx, applier, state, entry); err != nil {
				return err
			}
			r.recordDeletions(entry)
			r.logged = append(r.logged, loggedEntry{term: stored.GetTerm(), index: stored.GetIndex(), endVersion: state.NewWatermark().NextVersion})
		}
	}
	r.HoldTables = append(r.HoldTables, state.GetHolds())
	return nil
}

// applyEntry returns the right side of a split. It skips an entry that needs an unreadable record.
func (r *replayer) applyEntry(ctx context.Context, applier *statemachine.Applier, state *statemachine.State,
	entry statemachine.Entry) (*statemachine.State, error) {
	if r.tables != nil {
		if err := r.tables.decodeWrites(entry); err != nil {
			r.reportProblem(fmt.Errorf("entry %d of partition %d: %w", entry.Raft.GetIndex(), state.Descriptor().PartitionId, err))
		}
	}
	result, err := applier.Apply([]statemachine.Entry{entry}, statemachine.NoReplicaID)
	if errors.Is(err, statemachine.ErrCommit) {
		return nil, err
	}
	if err != nil {
		r.reportProblem(fmt.Errorf("entry %d of partition %d is skipped: %w", entry.Raft.GetIndex(), state.Descriptor().PartitionId, err))
	}
	return result.Right, cmp.Or(context.Cause(ctx), applier.Commit())
}
