package statemachine

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// NoReplicaID makes Applier.Apply continue through any removal. It is for a state that never runs as a replica again.
const NoReplicaID = 0

// PreviewDescriptors returns the descriptor after entry, which is descriptor unless entry changes it, and the right side if entry splits it.
func PreviewDescriptors(descriptor *pb.Descriptor, entry Entry) (next, right *pb.Descriptor) {
	if !entry.IsControl() {
		return descriptor, nil
	}
	state := New(descriptor)
	switch command := entry.Command; {
	case entry.Raft.GetType() != raftpb.EntryNormal:
		if _, next, err := decodeConfChange(entry.Raft); err == nil {
			state.ApplyDescriptor(next)
		}
	case command.GetSplit() != nil:
		if rightState := state.ApplySplit(command.Split); rightState != nil {
			right = rightState.descriptor
		}
	case command.GetReadOnly() != nil:
		state.ApplyReadOnly(command.ReadOnly)
	case command.GetFailedCheck() != nil:
		state.ApplyFailedCheck(command.FailedCheck)
	case command.GetForcedLostReplicaId() != 0:
		state.ApplyForcedLoss(command.ForcedLostReplicaId)
	}
	return state.descriptor, right
}

// Rebuild returns the first state of the partition that a recovery has given descriptor, within the span of s. It has the
// history, the locks, the holds and the deduplication table of s, and versions above those that a lost history can have used.
func (s *State) Rebuild(descriptor *pb.Descriptor) (*State, error) {
	survivor := Import(s.exportWithoutTable())
	if err := survivor.SkipTimelines(descriptor.GetLastRecovery().GetTimeline() - s.descriptor.GetLastRecovery().GetTimeline()); err != nil {
		return nil, err
	}
	exported := survivor.Export()
	exported.Partition, exported.Splits = descriptor, nil
	exported.Applied.Index, exported.Applied.Term = initialIndex, initialTerm
	rebuilt := Import(exported)
	rebuilt.fileMarks = slices.Clone(s.fileMarks)
	return rebuilt, nil
}

// GetHeadBranchID returns the ID of the history's last branch.
func (s *State) GetHeadBranchID() uint64 { return s.history.getLastBranch().Id }

// HasWritesOf reports whether s provably has every write of earlier, a state of an overlapping interval.
func (s *State) HasWritesOf(earlier *State) bool {
	head := earlier.history.AddHead(&pb.Watermark{})
	return s.history.VerifyHead(head.HeadBranchId, head.HeadVersion) == pb.HeadVerdict_HEAD_VERDICT_CONTAINED
}
