package membership

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/simnet"
)

func TestCheckInLearnsARecoveryFromAPeerThatHasRebooted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New(1)
		records := []*pb.NodeRecord{{Id: 1, Address: "n1:7400", StoreId: 1}, {Id: 2, Address: "n2:7400", StoreId: 2}, {Id: 3, Address: "n3:7400", StoreId: 3}}
		first := buildFirstDirectory(&pb.BootstrapConfig{ClusterId: "test", PartitionCount: 1, Nodes: records})
		suspended := startMember(t, network, records[0], first, &fakeNode{})
		survivor := startMember(t, network, records[1], first, &fakeNode{})
		require.NoError(t, suspended.guard.checkInAfterSuspension(t.Context())) // This opens the connection.

		suspended.host.SetPaused(true)
		survivor.host.PowerOff()
		time.Sleep(time.Millisecond)
		survivor = startMember(t, network, records[1], first, &fakeNode{})
		require.NoError(t, survivor.AdoptTimeline(&pb.TimelineChange{
			Timeline: &pb.Timeline{Number: 1, Id: 7, PresentNodeIds: []uint64{2, 3}, LastNodeId: 3}, LeaseMembership: &pb.LeaseMembership{TimelineNumber: 1},
		}))
		suspended.gate.renewalTime.Store(nil)
		suspended.host.SetPaused(false)

		require.ErrorIs(t, suspended.guard.checkInAfterSuspension(t.Context()), ErrIdentityLost)
	})
}
