package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestPositionAndCompleteSequenceSurviveRestartsAndReclamation(t *testing.T) {
	options := Options{FS: vfs.NewMem(), Directory: "log", RetainedSize: 32 << 10}
	idleID, busyID := GroupID{1, 1}, GroupID{2, 1}
	position, index := uint64(0), uint64(0)
	for restartCount := range uint64(4) {
		log, err := Open(options)
		require.NoError(t, err)
		require.Greater(t, log.GetSyncedPosition(), position)
		idle, busy := log.OpenGroup(idleID), log.OpenGroup(busyID)
		require.Equal(t, restartCount > 0, idle.IsStored())
		require.Equal(t, 1000*restartCount, idle.GetCompleteSequence())
		idle.SetCompleteSequence(1000 * (restartCount + 1))
		idle.Append(&raftpb.HardState{Term: &restartCount}, nil)
		for startAddress := log.GetStartAddress(); log.GetStartAddress() < startAddress+2*options.RetainedSize; {
			index++
			busy.Append(nil, []*raftpb.Entry{{Index: new(index), Term: new(uint64(1)), Data: make([]byte, 1000)}})
			busy.SetDurableApplied(index)
			reclaimWithRewrites(t, log)
			require.NoError(t, log.Sync())
			require.Greater(t, log.GetSyncedPosition(), position)
			position = log.GetSyncedPosition()
		}
		require.NoError(t, log.Close())
	}
}
