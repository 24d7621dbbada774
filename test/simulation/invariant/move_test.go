package invariant

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/position"
)

func TestMoveDemotesOnlyOnceTheAddedReplicaHoldsItsPromotion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		moving, err := statemachine.StartMove(pb.NewDescriptor(2, position.All(), []uint64{1, 2, 3}), &pb.MoveRequest{AddNodeId: 4, RemoveNodeId: 3})
		require.NoError(t, err)
		joint := statemachine.EnterJoint(moving)
		newChange := func(messageType raftpb.MessageType, index uint64, next *pb.Descriptor) *raftpb.Message {
			data, err := proto.Marshal(statemachine.BuildConfChange(moving, next))
			require.NoError(t, err)
			entry := &raftpb.Entry{Type: raftpb.EntryConfChangeV2.Enum(), Term: new(uint64(1)), Index: &index, Data: data}
			return &raftpb.Message{Type: &messageType, Entries: []*raftpb.Entry{entry}}
		}
		demote := func(acknowledgedIndex uint64, delay time.Duration, silentReplicaIDs ...uint64) error {
			var c moveChecker
			require.NoError(t, c.checkStep(newStep(1, raft.StateLeader, 1, 5, newChange(raftpb.MsgStorageApply, 5, joint))))
			require.NoError(t, c.checkStep(newStep(4, raft.StateFollower, 1, 5, &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), Index: &acknowledgedIndex})))
			time.Sleep(delay)
			proposal := newStep(1, raft.StateLeader, 1, 5, newChange(raftpb.MsgStorageAppend, 6, statemachine.LeaveJoint(joint)))
			proposal.SilentReplicaIDs = silentReplicaIDs
			return c.checkStep(proposal)
		}
		require.NoError(t, demote(5, 0))
		require.ErrorContains(t, demote(4, 29*time.Second, 2), "the added replica 4 holds entry 4")
		require.NoError(t, demote(4, 30*time.Second))
		require.NoError(t, demote(4, 0, 3))

		var c moveChecker
		repeated := proto.CloneOf(joint)
		repeated.Epoch++
		require.NoError(t, c.checkStep(newStep(1, raft.StateLeader, 1, 5, newChange(raftpb.MsgStorageApply, 5, joint))))
		require.NoError(t, c.checkStep(newStep(1, raft.StateLeader, 1, 5, newChange(raftpb.MsgStorageAppend, 6, repeated))))
	})
}
