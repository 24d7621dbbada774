package node

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/internal/replication/raftlog"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"google.golang.org/protobuf/proto"
)

// maxUncommittedKeyCount bounds HeldSpan.UncommittedKeys. ApplyPlan stores all of them.
const maxUncommittedKeyCount = 1000

// spanReporter builds a SealReport from the store and the logs.
type spanReporter struct {
	config  *Config
	logs    storedLogs
	lineage *lineage.State
	// states holds, by partition ID, what the store and the log do not show of the replicas that run.
	states map[uint64]pb.SpanState
	report *pb.SealReport
}

// ReportSpans returns what Seal would, while the replicas run.
func (n *Node) ReportSpans(ctx context.Context) (*pb.SealReport, error) {
	reporter, err := callLoop(ctx, n.executor, func(l *loop, done func(*spanReporter, error)) { done(l.newSpanReporter(), nil) })
	if err != nil {
		return nil, err
	}
	reporter.logs.executor = n.executor
	return reporter.buildReport()
}

// Seal stops the replicas, as Close does, and describes them as the next Start would find them, also after a crash.
// It waits for the disk. Later calls have the result of the first.
func (n *Node) Seal() (*pb.SealReport, error) { return n.sealOnce() }

func (n *Node) seal() (*pb.SealReport, error) {
	reporter, err := callLoop(n.executor.ctx, n.executor, func(l *loop, done func(*spanReporter, error)) { done(l.newSpanReporter(), nil) })
	if err != nil {
		return nil, err
	}
	n.Close()
	if cause := context.Cause(n.executor.ctx); !errors.Is(cause, errStopped) {
		return nil, cause
	}
	// The flush fixes the bounds of the replicas: a crash could otherwise undo a split, and make a kept replica overlap a rebuilt one.
	if err := errors.Join(n.config.Log.Sync(), n.config.Engine.Flush()); err != nil {
		return nil, fmt.Errorf("make the sealed replicas durable: %w", err)
	}
	return reporter.buildReport()
}

// ReportStoredSpans is Seal in place of Start. No replica counts as having passed its fence.
func ReportStoredSpans(config Config) (*pb.SealReport, error) {
	manager, err := openLineage(&config)
	if err != nil {
		return nil, err
	}
	return newSpanReporter(&config, manager.GetState()).buildReport()
}

func newSpanReporter(config *Config, state *lineage.State) *spanReporter {
	uptime := config.Marker.GetUptime()
	return &spanReporter{
		config: config, logs: storedLogs{log: config.Log}, lineage: state, states: map[uint64]pb.SpanState{},
		report: &pb.SealReport{
			NodeId: config.NodeID, LineageSequence: state.GetBaseSequence(), UptimeId: uptime.ID, UptimeDuration: int64(time.Since(uptime.StartTime)),
		},
	}
}

func (l *loop) newSpanReporter() *spanReporter {
	reporter := newSpanReporter(l.config, l.environment.Lineage)
	for _, r := range l.replicas.ordered {
		partitionID, replicaFence := r.group.PartitionID(), r.group.Fence()
		switch {
		case r.isContradicted() || (r.isRunning() && r.group.HasLostDescriptor()):
			reporter.states[partitionID] = pb.SpanState_SPAN_STATE_CONTRADICTED
		case r.state == stateCorrupt:
			reporter.states[partitionID] = pb.SpanState_SPAN_STATE_CORRUPT
		case r.isRunning() && r.group.IsReady():
			reporter.states[partitionID] = pb.SpanState_SPAN_STATE_READY
		case r.isRunning() && !replicaFence.IsActive():
			reporter.states[partitionID] = pb.SpanState_SPAN_STATE_FENCED
		}
		if known := replicaFence.GetDescriptor(); known.Epoch > r.group.Descriptor().Epoch {
			reporter.report.KnownPartitions = append(reporter.report.KnownPartitions, known)
		}
	}
	return reporter
}

func (r *spanReporter) buildReport() (*pb.SealReport, error) {
	data, err := loadStoredData(r.config.Engine)
	if err != nil {
		return nil, fmt.Errorf("load the replicas: %w", err)
	}
	for _, replica := range data.replicas {
		if err := r.addReplica(replica); err != nil {
			return nil, fmt.Errorf("read the log of partition %d: %w", replica.state.Descriptor().PartitionId, err)
		}
	}
	for _, retained := range data.retained {
		if retained.IsDifferent {
			continue
		}
		span := describeState(statemachine.Import(retained.State))
		span.Start, span.End, span.State = retained.Start, retained.End, pb.SpanState_SPAN_STATE_RETAINED
		r.addSpan(span)
	}
	r.report.KnownPartitions = append(r.report.KnownPartitions, data.removals...)
	return r.report, nil
}

// describeState returns the span of a replica whose log ends at the applied entry.
func describeState(state *statemachine.State) *pb.HeldSpan {
	return &pb.HeldSpan{
		Applied: state.Descriptor(), LastTerm: state.AppliedTerm(), LastIndex: state.AppliedIndex(), AppliedIndex: state.AppliedIndex(),
		WriteTime: state.WriteTime(), BranchId: state.GetHeadBranchID(),
	}
}

func (r *spanReporter) addReplica(replica storedReplica) error {
	descriptor, span := replica.state.Descriptor(), describeState(replica.state)
	id := raftlog.GroupID{PartitionID: descriptor.PartitionId, ReplicaID: descriptor.FindMemberOnNode(r.config.NodeID).GetReplicaId()}
	tail, err := r.logs.findTail(id, getAppliedEntryID(replica.state))
	if err != nil {
		return err
	}
	if !tail.isStored {
		tail.completeSequence, _ = binary.Uvarint(replica.metadata[inheritedSequenceName]) // It is 0 if the metadata is absent.
	}
	state, isKnown := r.states[descriptor.PartitionId]
	switch reason, isQuarantined := replica.metadata[quarantineName]; {
	case isKnown:
		span.State = state
	case isQuarantined && string(reason) == contradictionReason:
		span.State = pb.SpanState_SPAN_STATE_CONTRADICTED
	case isQuarantined:
		span.State = pb.SpanState_SPAN_STATE_DIFFERENT
	default:
		span.State = r.classifyFencedLog(tail)
	}
	return r.addLog(span, id, tail)
}

func (r *spanReporter) classifyFencedLog(tail logTail) pb.SpanState {
	if r.lineage.IsOldSince(tail.completeSequence) {
		return pb.SpanState_SPAN_STATE_OLD_DISK
	}
	return pb.SpanState_SPAN_STATE_FENCED
}

// addLog continues span, which describes an applied state, through the log of id, and adds a span for each side of its splits.
func (r *spanReporter) addLog(span *pb.HeldSpan, id raftlog.GroupID, tail logTail) error {
	span.LastTerm, span.LastIndex = tail.last.Term, tail.last.Index
	var rightSides []*pb.HeldSpan
	err := r.logs.visitEntries(id, span.AppliedIndex, tail.last.Index, func(entry statemachine.Entry) error {
		recordWrites(span, entry, entry.Raft.GetIndex() <= tail.commitIndex)
		next, right := statemachine.PreviewDescriptors(span.GetLastDescriptor(), entry)
		if right != nil {
			rightSides = append(rightSides, cloneWithDescriptor(span, right))
		}
		if next != span.GetLastDescriptor() {
			span.Unapplied = append(span.Unapplied, next)
		}
		return nil
	})
	if err != nil {
		return err
	}
	span.Start, span.End = span.GetLastDescriptor().Start, span.GetLastDescriptor().End
	r.addSpan(span)
	for _, right := range rightSides {
		if err := r.addRightSide(right, id.ReplicaID); err != nil {
			return err
		}
	}
	return nil
}

// addRightSide adds the right side of an unapplied split. If that has a log, a crash has undone the split, and the log may have acknowledged entries.
func (r *spanReporter) addRightSide(span *pb.HeldSpan, replicaID uint64) error {
	descriptor := span.GetLastDescriptor()
	id, initial := raftlog.GroupID{PartitionID: descriptor.PartitionId, ReplicaID: replicaID}, getAppliedEntryID(statemachine.New(descriptor))
	tail, err := r.logs.findTail(id, initial)
	if err != nil {
		return err
	}
	if !tail.isStored {
		span.Start, span.End = descriptor.Start, descriptor.End
		r.addSpan(span)
		return nil
	}
	span.Applied, span.Unapplied, span.AppliedIndex, span.UncommittedKeys, span.UncommittedRecordCount = descriptor, nil, initial.Index, nil, 0
	if span.State == pb.SpanState_SPAN_STATE_READY || span.State == pb.SpanState_SPAN_STATE_FENCED {
		span.State = r.classifyFencedLog(tail)
	}
	return r.addLog(span, id, tail)
}

func cloneWithDescriptor(span *pb.HeldSpan, descriptor *pb.Descriptor) *pb.HeldSpan {
	clone := proto.CloneOf(span)
	clone.Unapplied = append(clone.Unapplied, descriptor)
	return clone
}

func recordWrites(span *pb.HeldSpan, entry statemachine.Entry, isCommitted bool) {
	for _, request := range entry.Command.GetWrites() {
		if isCommitted {
			span.WriteTime = entry.Command.Time
			return
		}
		span.UncommittedRecordCount += uint64(len(request.Mutations)) + uint64(request.Run.GetRecordCount())
		if len(span.UncommittedKeys) < maxUncommittedKeyCount {
			visitWrittenKeys(request, func(key []byte) { addUncommittedKey(span, key) })
		}
	}
}

func addUncommittedKey(span *pb.HeldSpan, key []byte) {
	if len(span.UncommittedKeys) < maxUncommittedKeyCount {
		span.UncommittedKeys = append(span.UncommittedKeys, bytes.Clone(key))
	}
}

// addSpan also adds the newer descriptors that the node's directory has for span.
func (r *spanReporter) addSpan(span *pb.HeldSpan) {
	r.report.Spans = append(r.report.Spans, span)
	routes := []*pb.Route{r.config.Cluster.GetRoute(pb.SystemPartitionID)}
	if !span.Applied.IsSystem() {
		routes = r.config.Cluster.FindRoutes(span.Interval())
	}
	for _, route := range routes {
		if route.GetPartition().GetEpoch() > span.Applied.Epoch {
			r.report.KnownPartitions = append(r.report.KnownPartitions, route.Partition)
		}
	}
}
