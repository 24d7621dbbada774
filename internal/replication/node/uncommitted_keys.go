package node

import (
	"fmt"
	"io"
	"slices"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/jsonl"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/raftlog"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

// visitWrittenKeys visits the keys of request, which are valid until visit returns.
func visitWrittenKeys(request *pb.WriteRequest, visit func(key []byte)) {
	for _, mutation := range request.Mutations {
		visit(mutation.Key)
	}
	if request.Run != nil {
		// The leader has validated the run.
		_ = new(block.Decoder).VisitRecords(request.Run.Blocks, func(row *block.Row) error {
			visit(row.Key)
			return nil
		})
	}
}

// storeUncommittedKeys lists the keys that the uncommitted entries of a log write in the intervals that continue from it without a quorum.
// It must precede the replay of that log, after a part of which the entries pass for committed.
func (a *planApplier) storeUncommittedKeys(descriptor *pb.Descriptor, id raftlog.GroupID, tail logTail) error {
	kept := slices.DeleteFunc(slices.Clone(a.plan.GetIntervals()), func(rebuilt *pb.RebuiltInterval) bool {
		return rebuilt.Quorum != pb.Quorum_QUORUM_LOST || rebuilt.Partition.FindMemberOnNode(a.nodeID) == nil || !isReplacedBy(descriptor, rebuilt)
	})
	if len(kept) == 0 || descriptor.IsSystem() || tail.commitIndex >= tail.last.Index {
		return nil
	}
	var intervals position.Set
	for _, rebuilt := range kept {
		intervals.Add(rebuilt.Partition.Interval())
	}
	name := fmt.Sprintf("%s%d-partition-%d.keys", storage.UncommittedKeysPrefix, kept[0].Partition.GetLastRecovery().GetTime(), id.PartitionID)
	return a.engine.CreateQuarantineFile(name, func(file io.Writer) error {
		return a.logs.visitEntries(id, tail.commitIndex, tail.last.Index, func(entry statemachine.Entry) error {
			var lines []byte
			for _, request := range entry.Command.GetWrites() {
				visitWrittenKeys(request, func(key []byte) {
					if intervals.Contains(position.OfKey(key)) {
						lines = append(jsonl.AppendField(append(lines, '{'), "key", key), "}\n"...)
					}
				})
			}
			_, err := file.Write(lines)
			return err
		})
	})
}
