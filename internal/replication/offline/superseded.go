package offline

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/raftlog"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

// findSupersededIntervals returns the parts of bounds that log has split off, and that a snapshot has replaced since.
// The store's records there are newer than the writes in log, and no log has the writes in between.
func findSupersededIntervals(log *raftlog.SalvagedGroup, bounds position.Interval, others []*raftlog.SalvagedGroup) (intervals []position.Interval) {
	others = slices.DeleteFunc(slices.Clone(others), func(other *raftlog.SalvagedGroup) bool { return other == log })
	for _, entry := range log.Entries {
		split := statemachine.DecodeEntry(entry).Command.GetSplit()
		if split == nil {
			continue
		}
		// A split that was not applied has no right side.
		right := findNewestLog(others, split.RightPartitionId)
		start, err := position.Decode(split.Position)
		if right == nil || err != nil || !bounds.Contains(start) {
			continue
		}
		rightBounds := position.Interval{Start: start, End: bounds.End}
		bounds.End = start
		if statemachine.FollowsInitialIndex(right.ResetIndex) {
			intervals = append(intervals, rightBounds)
		} else {
			intervals = append(intervals, findSupersededIntervals(right, rightBounds, others)...)
		}
	}
	return intervals
}

// removeSupersededWrites removes from request the writes in superseded whose key has a record of the store.
// The other keys keep their logged writes, since the damage may have taken their records. It treats
// every add as superseded, because the record may already include it.
func removeSupersededWrites(engine *storage.Engine, request *pb.WriteRequest, superseded *position.Set) (err error) {
	if run := request.Run; run != nil && superseded.Overlaps(run.Interval()) {
		request.Run = nil
		request.Mutations, err = decodeMutations(run)
	}
	request.Mutations = slices.DeleteFunc(request.Mutations, func(mutation *pb.Mutation) bool {
		at := position.OfKey(mutation.Key)
		if !superseded.Contains(at) && mutation.Add == nil {
			return false
		}
		_, version, getErr := engine.Get(storage.KeyspaceData, at.Hash(), mutation.Key)
		err = cmp.Or(err, getErr)
		return version != 0 && version < UnknownVersion
	})
	return err
}

func decodeMutations(run *pb.Run) (mutations []*pb.Mutation, err error) {
	var decoder block.Decoder
	err = decoder.VisitRecords(run.Blocks, func(row *block.Row) error {
		mutation := &pb.Mutation{Key: bytes.Clone(row.Key), Value: bytes.Clone(row.Value), Ordinal: uint32(len(mutations))}
		if run.IfAbsent {
			mutation.Condition = pb.Condition_CONDITION_ABSENT
		}
		mutations = append(mutations, mutation)
		return nil
	})
	return mutations, err
}
