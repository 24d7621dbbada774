package node

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/raftlog"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/storage"
)

// addUnloadedReplica replaces the stored replica of exported by a retained span. It then adds the writes in unapplied,
// which a recovery needs, and which no crash may leave in a replica. It waits for the disk.
func (s *retainedSpanStore) addUnloadedReplica(exported *pb.ReplicaState, unapplied []*raftpb.Entry) error {
	s.changeLock.Lock()
	defer s.changeLock.Unlock()
	state, others := statemachine.Import(proto.CloneOf(exported)), slices.Clip(s.listSpans())
	removal := storage.Replacement{PartitionID: exported.Partition.PartitionId}
	if err := s.storeSpansLocked(removal, append(others, state.ExportRetainedSpan())); err != nil || len(unapplied) == 0 {
		return err
	}
	span, err := state.ApplyToRetainedSpan(s.config.Engine, unapplied)
	if errors.Is(err, statemachine.ErrCommit) {
		return err
	} else if err != nil {
		s.config.Logger.Warn("retained records lack the last entries of their log", "partition", removal.PartitionID, "error", err)
	}
	return s.storeSpansLocked(removal, append(others, span))
}

// listUnloadedReplicas returns the applied index of each replica whose own side is retained. Its log is no orphan.
func (s *retainedSpanStore) listUnloadedReplicas() map[raftlog.GroupID]uint64 {
	appliedIndexes := map[raftlog.GroupID]uint64{}
	for _, span := range s.listSpans() {
		if former := span.State.Partition; span.Interval().Start == former.Interval().Start {
			appliedIndexes[getLogID(former, s.config.NodeID)] = span.State.Applied.Index
		}
	}
	return appliedIndexes
}

func getLogID(descriptor *pb.Descriptor, nodeID uint64) raftlog.GroupID {
	return raftlog.GroupID{PartitionID: descriptor.PartitionId, ReplicaID: descriptor.FindMemberOnNode(nodeID).GetReplicaId()}
}
