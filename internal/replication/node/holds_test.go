package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/protocol/pb"
)

type clusterAtLevel struct {
	Cluster
	level feature.Level
}

func (c clusterAtLevel) GetFeatureLevel() feature.Level { return c.level }

func TestWriteRoleRemovesNoHoldOfAUser(t *testing.T) {
	for _, test := range []struct{ sourceID, lockGeneration uint64 }{{0, 0}, {0, 1}, {1, 0}, {1, 1}} {
		change := &pb.HoldChange{IsRemoval: true, Holds: hold.Append(nil, hold.Hold{Key: []byte("key"), Case: "case", SourceID: test.sourceID})}
		request, isByCopy := &pb.WriteRequest{HoldChange: change, LockGeneration: test.lockGeneration}, test.sourceID != 0 && test.lockGeneration != 0
		require.True(t, needsAdminRole(request, clusterAtLevel{level: feature.Level3}), "%+v", test)
		require.Equal(t, !isByCopy, needsAdminRole(request, clusterAtLevel{level: feature.Level2}), "%+v", test)
	}
}

func TestWriteRoleSuspendsNoHold(t *testing.T) {
	change := &pb.HoldChange{Holds: hold.Append(nil, hold.Hold{Key: []byte("key"), Case: "case", SourceID: 1})}
	require.True(t, needsAdminRole(&pb.WriteRequest{HoldChange: change, LockGeneration: 1}, clusterAtLevel{level: feature.Level3}))
}

func TestWriteRoleAbandonsNoLock(t *testing.T) {
	change := &pb.LockChange{Next: &pb.WriteLock{State: pb.LockState_LOCK_STATE_ABANDONED}}
	require.True(t, needsAdminRole(&pb.WriteRequest{LockChange: change}, clusterAtLevel{level: feature.Level2}))
}
