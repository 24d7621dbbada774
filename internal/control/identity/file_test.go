package identity

import (
	"encoding/binary"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
)

func encodeSampleFile(t testing.TB) []byte {
	content, err := encodeFile(baseFormatVersion, &pb.MemberState{StoreId: 7, ClusterId: "sample", NodeId: 3, LostNodeIds: []uint64{1}})
	require.NoError(t, err)
	return content
}

func TestEveryCorruptByteIsDetected(t *testing.T) {
	content := encodeSampleFile(t)
	for index := range content {
		corrupt := slices.Clone(content)
		corrupt[index] ^= 0x10
		assert.ErrorIs(t, decodeFile(corrupt, baseFormatVersion, &pb.MemberState{}), ErrCorruptFile, "byte %d", index)
		assert.ErrorIs(t, decodeFile(content[:index], baseFormatVersion, &pb.MemberState{}), ErrCorruptFile, "length %d", index)
	}
}

func TestNewerFormatIsRefusedAndIsNotCorruption(t *testing.T) {
	content := encodeSampleFile(t)
	binary.BigEndian.PutUint32(content[len(fileMagic):], baseFormatVersion+1)
	binary.BigEndian.PutUint32(content[len(fileMagic)+4:], computeFileChecksum(content))
	err := decodeFile(content, baseFormatVersion, &pb.MemberState{})
	assert.ErrorContains(t, err, "format version 3")
	assert.NotErrorIs(t, err, ErrCorruptFile)
}

func TestFileOfTheFirstReleaseIsReadAndMigrated(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/version1")))
	for range 2 {
		store, err := Open(Config{FS: vfs.Default, Directory: directory})
		require.NoError(t, err)
		assert.Equal(t, uint64(1), store.GetNodeID())
		assert.Equal(t, []uint64{3}, store.GetState().LostNodeIds)
		require.NoError(t, store.ObserveIncarnation(store.GetIncarnation()))
	}
}

// The fixture is from node 3 of five, in a recovery without nodes 4 and 5.
func TestFilesOfARecoveryAreRead(t *testing.T) {
	store, err := Open(Config{FS: vfs.Default, Directory: "testdata/timeline"})
	require.NoError(t, err)
	state := store.GetState()
	assert.Equal(t, uint64(1), state.Timeline.GetNumber())
	assert.Equal(t, []uint64{1, 2, 3}, state.LeaseMembership.ListNodeIDs())
	for nodeID, isEvicted := range map[uint64]bool{3: false, 4: true, 5: true, 6: false} {
		assert.Equal(t, isEvicted, store.IsEvicted(nodeID), "node %d", nodeID)
	}

	change := &pb.TimelineChange{}
	require.NoError(t, store.ReadFile("timeline-change", change))
	assert.True(t, proto.Equal(state.Timeline, change.Timeline))
	assert.Equal(t, store.GetClusterID(), change.Reference.GetNextClusterId())
	assert.Equal(t, pb.ChangeOutcome_CHANGE_OUTCOME_COMMIT, change.Vote.GetDecided())
	require.Len(t, change.Plan.GetIntervals(), 1)
	assert.Equal(t, uint64(6284801504728224), change.Plan.Intervals[0].Partition.GetPartitionId())
}

func TestStateSurvivesAPowerLoss(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store, err := Open(Config{FS: fs, Directory: "/data/member"})
	require.NoError(t, err)
	require.NoError(t, store.Update(func(state *pb.MemberState) error {
		state.LostNodeIds = []uint64{4, 9}
		return nil
	}))

	restarted, err := Open(Config{FS: fs.CrashClone(vfs.CrashCloneCfg{}), Directory: "/data/member"})
	require.NoError(t, err)
	assert.Equal(t, store.GetState().StoreId, restarted.GetState().StoreId)
	assert.Equal(t, []uint64{4, 9}, restarted.GetState().LostNodeIds)
}

func FuzzDecodeFile(f *testing.F) {
	f.Add(encodeSampleFile(f))
	f.Fuzz(func(t *testing.T, content []byte) {
		decoded, again := &pb.MemberState{}, &pb.MemberState{}
		if decodeFile(content, baseFormatVersion, decoded) != nil {
			return
		}
		content, err := encodeFile(baseFormatVersion, decoded)
		require.NoError(t, err)
		require.NoError(t, decodeFile(content, baseFormatVersion, again))
		require.True(t, proto.Equal(decoded, again))
	})
}
