package controller

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/setting"
	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// loseChanges returns a recovered system partition, and a directory with what that has lost: the
// join of node 4, the drain of node 3 and a setting.
func loseChanges(t *testing.T) (recovered *memoryStore, newer *directory.Table) {
	c, newer := startController(t, newStore(t))
	_, err := c.Register(t.Context(), makeRecord(4))
	require.NoError(t, err)
	_, err = c.Drain(t.Context(), &pb.NodeRequest{NodeId: 3})
	require.NoError(t, err)
	_, err = c.SetSetting(t.Context(), &pb.SettingRequest{Name: "dead-after", Value: "5s"})
	require.NoError(t, err)
	time.Sleep(time.Second)
	recovered = newStore(t)
	recovered.recoveryEpoch = 7
	return recovered, newer
}

func TestControllerAdoptsTheLostChangesThatItsHostHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, newer := loseChanges(t)
		assert.Equal(t, 5*time.Second, setting.DeadAfter.Get(startControllerOnHost(t, store, newer).table))
		_, successor := startController(t, store)
		assert.Equal(t, "5s", successor.GetSetting("dead-after"))
		assert.Equal(t, pb.Membership_MEMBERSHIP_DRAINING, successor.GetNode(3).Membership)
	})
}

func TestNodeThatWasDownDuringARecoveryDropsTheLostChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, newer := loseChanges(t)
		startController(t, store)
		host := directory.New()
		host.Apply(&pb.DirectoryUpdate{Version: 1, Nodes: []*pb.NodeRecord{makeRecord(1), makeRecord(2), makeRecord(3)}})
		startControllerOnHost(t, store, host)
		newer.Apply(host.ExportSince(newer.GetVersion()))
		assert.Empty(t, newer.GetSetting("dead-after"))
		assert.True(t, newer.GetNode(3).IsActive())
	})
}

func TestNodeIDOfALostJoinIsNotReused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, _ := loseChanges(t)
		startController(t, store)
		successor, _ := startController(t, store)
		record, err := successor.Register(t.Context(), &pb.NodeRecord{Address: "new:7400", StoreId: 77})
		require.NoError(t, err)
		assert.Equal(t, uint64(4+recoveryNodeIDGap), record.Id)
	})
}

func TestOnlyARecoveryWithoutAQuorumMayLoseJobRecords(t *testing.T) {
	present, lost := pb.Quorum_QUORUM_PRESENT, pb.Quorum_QUORUM_LOST
	for name, quorums := range map[string][]pb.Quorum{"present": {present}, "lost": {lost}, "lost before a controller ran": {lost, present}} {
		synctest.Test(t, func(t *testing.T) {
			store, host, descriptor := newStore(t), directory.New(), pb.NewDescriptor(pb.SystemPartitionID, position.All(), []uint64{1})
			for index, quorum := range quorums {
				descriptor.Recoveries = append(descriptor.Recoveries, &pb.RecoveryRecord{Timeline: uint64(index + 1), Quorum: quorum})
			}
			store.recoveryEpoch = uint64(len(quorums)) << pb.TimelineEpochBits
			descriptor.Epoch, descriptor.RecoveryEpoch = store.recoveryEpoch, store.recoveryEpoch
			host.MergeRoutes([]*pb.Route{{Partition: descriptor}})
			startControllerOnHost(t, store, host)
			records, err := store.ReadSystem(t.Context())
			require.NoError(t, err)
			handled, err := decodeRecoveryRecord(records)
			require.NoError(t, err)
			assert.Equal(t, slices.Contains(quorums, lost), handled.jobLossTimeMs != 0, name)
		})
	}
}
