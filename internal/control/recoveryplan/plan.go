// Package recoveryplan decides what `cluster recover` rebuilds, as a pure function of the present nodes' reports.
//
// The planner divides the order at every bound that it knows, and chooses a source for each part: the records that
// continue if the part is rebuilt. A part whose partition can serve on the present nodes is kept. A replica is kept or
// replaced as a whole, so one that has missed a split ties the parts of its span together.
//
// Invariant: unless the histories have forked or the records are damaged, the source of a part has every
// acknowledged write that a present node holds of it. journal/decisions/recovery-planner.md has the argument.
//
// Five voters without a quorum have one exception. Node 1 leads term 1 and appends a put. Node 3 wins term 2 without it. Node 2 wins
// term 3, and commits the put on nodes 2, 4 and 5. Nodes 1 and 3 look as if node 3 had committed its own entries, so its log continues.
package recoveryplan

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/splitpolicy"
	"github.com/telwick/telwick/position"
)

const (
	// maxTimeline keeps versions, which rise by 2^48 for each timeline, within the limit of statemachine.State.SkipTimelines.
	maxTimeline = 1 << 12
	// replicaIDGap exceeds the replica IDs that a lost history can have used.
	replicaIDGap = 1 << 16
)

// Input is what a plan depends on.
type Input struct {
	// Reports has an element for each present node.
	Reports []*pb.SealReport
	// Directory is any copy of the directory. Plan does not change it.
	Directory *directory.Table
	// Timeline is the number of the new timeline, which starts at Time.
	Timeline uint64
	Time     time.Time
}

type planner struct {
	Input
	// committed holds the newest committed descriptors.
	committed *directory.Table
	epoch     uint64
}

// Plan returns the intervals to rebuild, which are none if every partition can serve. It does not depend on the order of the reports.
func Plan(input Input) (*pb.RecoveryPlan, error) {
	if err := input.validate(); err != nil {
		return nil, fmt.Errorf("plan the recovery: %w", err)
	}
	p := &planner{Input: input, committed: directory.New(), epoch: input.Timeline << pb.TimelineEpochBits}
	p.Reports = slices.SortedFunc(slices.Values(input.Reports), compareNodeIDs)
	p.mergeDescriptors()
	plan := &pb.RecoveryPlan{Timeline: input.Timeline}
	system, data := p.divideSpans()
	system.chooseSource()
	if !system.canServe() {
		plan.Intervals = append(plan.Intervals, p.rebuild(system))
	}
	for _, linked := range groupLinkedParts(data) {
		plan.Intervals = append(plan.Intervals, p.planLinkedParts(linked)...)
	}
	return plan, nil
}

func (input Input) validate() error {
	if input.Timeline == 0 || input.Timeline > maxTimeline {
		return fmt.Errorf("the timeline number is %d, expected 1 to %d", input.Timeline, maxTimeline)
	}
	if len(input.Reports) == 0 {
		return errors.New("no node has reported")
	}
	hasReported := map[uint64]bool{}
	for _, report := range input.Reports {
		if report.GetNodeId() == 0 || hasReported[report.NodeId] {
			return fmt.Errorf("a report has the node ID %d, which is 0 or that of another report", report.GetNodeId())
		}
		hasReported[report.NodeId] = true
		for _, span := range report.Spans {
			if interval := span.Interval(); interval.IsEmpty() || span.Applied.Interval().Intersect(interval) != interval {
				return fmt.Errorf("node %d reports the span %v, which is empty or outside its partition %d", report.NodeId, interval, span.Applied.GetPartitionId())
			}
		}
	}
	return nil
}

// mergeDescriptors fills p.committed, and raises p.epoch above it.
func (p *planner) mergeDescriptors() {
	routes := append(p.Directory.FindRoutes(position.All()), p.Directory.GetRoute(pb.SystemPartitionID))
	for _, report := range p.Reports {
		for _, span := range report.Spans {
			routes = append(routes, &pb.Route{Partition: span.Applied})
		}
		for _, descriptor := range report.KnownPartitions {
			routes = append(routes, &pb.Route{Partition: descriptor})
		}
	}
	p.committed.MergeRoutes(routes)
	for _, route := range routes {
		p.epoch = max(p.epoch, (route.GetPartition().GetEpoch()>>pb.TimelineEpochBits+1)<<pb.TimelineEpochBits)
	}
}

// planLinkedParts returns nothing if each of parts can serve, and otherwise rebuilds all of them.
func (p *planner) planLinkedParts(parts []*part) (intervals []*pb.RebuiltInterval) {
	for _, part := range parts {
		part.chooseSource()
	}
	if slices.ContainsFunc(parts, func(part *part) bool { return part.isForked }) {
		for _, part := range parts {
			part.chooseForkSource()
		}
	}
	if !slices.ContainsFunc(parts, func(part *part) bool { return !part.canServe() }) {
		return nil
	}
	for _, part := range mergeEqualParts(parts) {
		intervals = append(intervals, p.rebuild(part))
	}
	return intervals
}

func (p *planner) rebuild(part *part) *pb.RebuiltInterval {
	rebuilt, newest := &pb.RebuiltInterval{Quorum: part.classifyQuorum(), HolderNodeIds: part.listHolderNodeIDs()}, part.committed
	var host *pb.SealReport
	if source := part.source; source != nil {
		host = source.report
		if last := source.GetLastDescriptor(); last.Epoch > newest.GetEpoch() {
			newest = last
		}
		if rebuilt.Quorum == pb.Quorum_QUORUM_LOST {
			if !part.isForked { // The other history has writes from before that time.
				rebuilt.LastWriteTime = source.WriteTime
			}
			rebuilt.UncommittedRecordCount = source.UncommittedRecordCount
			rebuilt.UncommittedKeys = slices.DeleteFunc(slices.Clone(source.UncommittedKeys), func(key []byte) bool { return !part.interval.Contains(position.OfKey(key)) })
		}
	} else if part.isSystem {
		host = slices.MaxFunc(p.Reports, compareDirectoryVersions)
	}
	record := &pb.RecoveryRecord{Timeline: p.Timeline, Time: p.Time.UnixMilli(), Quorum: rebuilt.Quorum, HolderNodeIds: rebuilt.HolderNodeIds}
	// The system partition keeps its ID, and routes order its terms by the recovery epoch.
	recoveryEpoch := p.epoch
	if rebuilt.Quorum == pb.Quorum_QUORUM_PRESENT && !part.isSystem {
		recoveryEpoch = newest.RecoveryEpoch
	}
	replicaID := newest.GetNextReplicaId() + replicaIDGap
	rebuilt.Partition = &pb.Descriptor{
		PartitionId: p.choosePartitionID(part), Start: part.interval.Start.Encode(), End: part.interval.End.Encode(),
		Epoch: p.epoch, RecoveryEpoch: recoveryEpoch, NextReplicaId: replicaID + 1, IsReadOnly: newest.GetIsReadOnly(),
		RecoveryTimes: newest.GetRecoveryTimes(), Recoveries: append(slices.Clone(newest.GetRecoveries()), record), FailedChecks: newest.GetFailedChecks(),
	}
	if host != nil {
		rebuilt.Partition.Members, rebuilt.LineageSequence = []*pb.Member{{ReplicaId: replicaID, NodeId: host.NodeId, UptimeBound: p.computeUptimeBound(host, newest)}}, host.LineageSequence
	}
	return rebuilt
}

// computeUptimeBound makes the only voter, on host, a witness for as long as a majority of the voters of former have been.
func (p *planner) computeUptimeBound(host *pb.SealReport, former *pb.Descriptor) uint64 {
	witnessedTime := former.MeasureMajorityTime(func(voter *pb.Member) time.Duration {
		index, isPresent := slices.BinarySearchFunc(p.Reports, &pb.SealReport{NodeId: voter.NodeId}, compareNodeIDs)
		if !isPresent {
			return 0
		}
		return voter.LimitUptime(p.Reports[index].UptimeId, time.Duration(p.Reports[index].UptimeDuration))
	})
	duration := time.Duration(host.UptimeDuration)
	return pb.ComputeUptimeBound(host.UptimeId, duration, min(witnessedTime, duration))
}

func (p *planner) choosePartitionID(part *part) uint64 {
	if part.isSystem {
		return pb.SystemPartitionID
	}
	seed := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(part.interval.Start.Encode(), p.epoch), uint64(p.Time.UnixNano()))
	return splitpolicy.DerivePartitionID(xxh3.Hash(seed))
}
