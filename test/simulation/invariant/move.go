package invariant

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/statemachine"
)

const (
	// minMoveWait is the time after which a move may take the added replica for failed, less the first partial tick.
	minMoveWait = 30*time.Second - group.TickInterval
	// maxSilenceAge allows for a message that arrives between a proposal and the step that shows it.
	maxSilenceAge = time.Second
)

// moveChecker requires that a move lowers no redundancy: it demotes and removes the old replica only once the new
// one holds every entry up to the previous step, unless either node is silent or the move has waited for minMoveWait.
type moveChecker struct {
	// descriptor is the newest that a committed membership change holds. index and time are of that commit.
	descriptor *pb.Descriptor
	index      uint64
	time       time.Time
	// heldIndexes holds, by replica ID, the last index that a replica has acknowledged or has got in a snapshot.
	heldIndexes map[uint64]uint64
	// silenceTimes holds, by the IDs of an observing and of an observed replica, when the latter was last silent.
	silenceTimes map[[2]uint64]time.Time
}

func (c *moveChecker) checkStep(step testhook.ReplicaStep) error {
	if c.heldIndexes == nil {
		c.heldIndexes, c.silenceTimes = map[uint64]uint64{}, map[[2]uint64]time.Time{}
	}
	for _, replicaID := range step.SilentReplicaIDs {
		c.silenceTimes[[2]uint64{step.Status.ID, replicaID}] = time.Now()
	}
	firstIndex, _ := step.Log.FirstIndex()
	c.recordHeldIndex(step.Status.ID, max(firstIndex-1, step.Status.Applied))
	for _, message := range step.Messages {
		if message.GetType() == raftpb.MsgAppResp && !message.GetReject() {
			c.recordHeldIndex(step.Status.ID, message.GetIndex())
		}
		for _, entry := range message.Entries {
			next := decodeDescriptor(entry)
			isProposal := message.GetType() == raftpb.MsgStorageAppend && step.Status.RaftState == raft.StateLeader && entry.GetTerm() == step.Status.GetTerm()
			switch {
			case next.GetEpoch() <= c.descriptor.GetEpoch():
			case message.GetType() == raftpb.MsgStorageApply:
				c.descriptor, c.index, c.time = next, entry.GetIndex(), time.Now()
			case next.Move != nil && c.descriptor != nil && statemachine.GetMoveStage(next) == statemachine.GetMoveStage(c.descriptor):
				// The leader repeats a step that had no effect, because another entry, as of read-only mode, had taken its epoch.
			case isProposal && c.isSameMove(next) && c.mustWait(step.Status.ID):
				addedID := c.descriptor.Move.AddedReplicaId
				return fmt.Errorf("it continues a move while the added replica %d holds entry %d, and not the previous step at %d",
					addedID, c.heldIndexes[addedID], c.index)
			}
		}
	}
	return nil
}

func (c *moveChecker) recordHeldIndex(replicaID, index uint64) {
	c.heldIndexes[replicaID] = max(c.heldIndexes[replicaID], index)
}

// isSameMove is false for the start of a later move. After Checker.Restart, descriptor may come from a replayed log.
func (c *moveChecker) isSameMove(next *pb.Descriptor) bool {
	return next.Move == nil || proto.Equal(next.Move, c.descriptor.GetMove())
}

func (c *moveChecker) mustWait(leaderID uint64) bool {
	move := c.descriptor.GetMove()
	if move.GetAddedReplicaId() == 0 || move.GetRemovedReplicaId() == 0 || statemachine.GetMoveStage(c.descriptor) == statemachine.StageCatchingUp {
		return false
	}
	isSilent := func(replicaID uint64) bool {
		return time.Since(c.silenceTimes[[2]uint64{leaderID, replicaID}]) < maxSilenceAge
	}
	hasFailed := isSilent(move.AddedReplicaId) || isSilent(move.RemovedReplicaId) || time.Since(c.time) >= minMoveWait
	return c.heldIndexes[move.AddedReplicaId] < c.index && !hasFailed
}

// decodeDescriptor returns nil unless entry is a membership change.
func decodeDescriptor(entry *raftpb.Entry) *pb.Descriptor {
	if entry.GetType() != raftpb.EntryConfChangeV2 {
		return nil
	}
	var change raftpb.ConfChangeV2
	var descriptor pb.Descriptor
	if proto.Unmarshal(entry.Data, &change) != nil || proto.Unmarshal(change.Context, &descriptor) != nil {
		return nil
	}
	return &descriptor
}
