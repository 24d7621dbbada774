package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/base/chanlock"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

const (
	retainedSpanCheckInterval = time.Second
	laterReplicaTimeout       = 2 * time.Second
)

var errNotRetained = pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, "the node no longer retains the records of the interval")

// retainedSpanStore holds the records that a replica gave up without applying the splits in its span.
// The node may still be a voter of their right sides, and have the last copy. It also holds those of the replicas that a recovery has replaced. Only a patch reads them.
// They stay until a snapshot replaces them, a recovery continues from them, or a route lacks the replica and a later one answers.
//
// Invariant: no retained span overlaps a stored replica. The store is thread-safe.
type retainedSpanStore struct {
	config *Config
	// current is replaced under changeLock, after the engine has the change.
	current    atomic.Pointer[pb.RetainedSpans]
	changeLock chanlock.Lock
}

// retainedSpanChange is the effect of a storage.Replacement on the retained spans.
type retainedSpanChange struct {
	// added is nil, or the span of the replaced replica.
	added *pb.RetainedSpan
	// released holds the intervals that are cleared or get a replica.
	released []position.Interval
	// mustBeRetained makes the change fail with errNotRetained unless all of released is retained.
	mustBeRetained bool
}

// listSpans returns an immutable slice.
func (s *retainedSpanStore) listSpans() []*pb.RetainedSpan { return s.current.Load().GetSpans() }

// exportPatchSource is State.ExportRetainedSpan for records that are right wherever they are readable.
func exportPatchSource(state *statemachine.State) *pb.RetainedSpan {
	span := state.ExportRetainedSpan()
	span.LastWriteHashes = state.HashLastWrites()
	return span
}

// useSpan calls use with the retained span at p, if there is one. The store holds its records until use returns.
func (s *retainedSpanStore) useSpan(p position.Position, use func(*pb.RetainedSpan)) {
	s.changeLock.Lock()
	defer s.changeLock.Unlock()
	for _, span := range s.listSpans() {
		if span.Interval().Contains(p) {
			use(span)
		}
	}
}

func collectIntervals(spans []*pb.RetainedSpan) *position.Set {
	intervals := position.NewSet()
	for _, span := range spans {
		intervals.Add(span.Interval())
	}
	return intervals
}

func subtractIntervals(spans []*pb.RetainedSpan, intervals []position.Interval) (remaining []*pb.RetainedSpan) {
	subtracted := position.NewSet(intervals...)
	for _, span := range spans {
		for _, interval := range subtracted.Complement(span.Interval()).Intervals() {
			remaining = append(remaining, &pb.RetainedSpan{
				Start: interval.Start.Encode(), End: interval.End.Encode(), State: span.State,
				IsDifferent: span.IsDifferent, LastWriteHashes: span.LastWriteHashes,
			})
		}
	}
	return remaining
}

// applyReplacement applies replacement and change atomically. It waits for the disk.
func (s *retainedSpanStore) applyReplacement(replacement storage.Replacement, change retainedSpanChange) error {
	var added []*pb.RetainedSpan
	if change.added != nil {
		added = subtractIntervals([]*pb.RetainedSpan{change.added}, change.released)
	}
	if len(added) == 0 && !change.mustBeRetained && !slices.ContainsFunc(change.released, collectIntervals(s.listSpans()).Overlaps) {
		return s.config.Engine.Replace(replacement)
	}
	s.changeLock.Lock()
	defer s.changeLock.Unlock()
	for _, interval := range change.released {
		if change.mustBeRetained && !collectIntervals(s.listSpans()).Covers(interval) {
			return errNotRetained
		}
	}
	next := &pb.RetainedSpans{Spans: append(subtractIntervals(s.listSpans(), change.released), added...)}
	statemachine.StoreRetainedSpans(&replacement, next)
	if err := s.config.Engine.Replace(replacement); err != nil {
		return err
	}
	s.current.Store(next)
	return nil
}

// isFromBeforeRecovery reports whether newer follows a recovery that former, a descriptor of the same positions, lacks.
func isFromBeforeRecovery(former, newer *pb.Descriptor) bool {
	return newer.RecoveryEpoch > former.RecoveryEpoch || newer.CountRecoveries() > former.CountRecoveries()
}

// retainedSpanCleaner deletes the retained records of the intervals of which the node is no member. It runs outside the loop.
type retainedSpanCleaner struct {
	*shared
	router *rpc.Router
}

func (c retainedSpanCleaner) run() {
	for wakeup.Sleep(c.executor.ctx, retainedSpanCheckInterval) == nil {
		for _, span := range c.retained.listSpans() {
			c.deleteRemovedParts(span)
		}
	}
}

func (c retainedSpanCleaner) deleteRemovedParts(span *pb.RetainedSpan) {
	former := span.State.Partition
	replicaID := former.FindMemberOnNode(c.config.NodeID).GetReplicaId()
	for _, part := range c.routes.listParts(former, span.Interval()) {
		// Until repair has ended, a second recovery may need the records.
		isReplaced := isFromBeforeRecovery(former, part.descriptor)
		if part.descriptor.HasReplica(replicaID, c.config.NodeID) || (isReplaced && len(part.descriptor.ListVoters()) < pb.ReplicationFactor) {
			continue
		}
		cleared := storage.Span{Keyspace: storage.KeyspaceData, Interval: part.interval}
		// A recovery from another replica may have lost writes that these records include.
		if isReplaced {
			history := statemachine.DescribeRetainedSpan(span)
			history.PartitionId = part.descriptor.PartitionId
			if err := c.quarantineSpan(cleared, nil, history, replicaID); err != nil {
				c.config.Logger.Warn("retained records are not deleted", "error", err)
				continue
			}
		} else if !c.hasLaterReplica(part) {
			continue
		}
		err := c.retained.applyReplacement(storage.Replacement{Clear: cleared, PartitionID: statemachine.RetainedSpansID},
			retainedSpanChange{released: []position.Interval{part.interval}, mustBeRetained: true})
		if err != nil && !errors.Is(err, errNotRetained) {
			c.executor.fail(fmt.Errorf("delete the retained records in %v: %w", part.interval, err))
		}
	}
}

// hasLaterReplica reports whether a member of part's descriptor has its records. The directory alone does not
// show that, because it outlasts a restore or a loss of those members.
func (c retainedSpanCleaner) hasLaterReplica(part spanPart) bool {
	return slices.ContainsFunc(part.descriptor.Members, func(member *pb.Member) bool {
		ctx, cancel := context.WithTimeout(c.executor.ctx, laterReplicaTimeout)
		defer cancel()
		report, err := rpc.CallNode(ctx, c.router, member.NodeId, wire.MethodGetReplica, &pb.PartitionRequest{PartitionId: part.descriptor.PartitionId})
		return err == nil && position.NewSet(report.Route.GetPartition().Interval()).Covers(part.interval)
	})
}
