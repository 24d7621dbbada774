package identity

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
)

func openAtLevel1(fs vfs.FS) (*Store, error) {
	return Open(Config{FS: fs, Directory: "/member", Hooks: &testhook.Hooks{MaxFeatureLevel: func() uint32 { return uint32(feature.Level1) }}})
}

func TestRequiredLevelKeepsAnOlderBinaryFromOpeningTheData(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store, err := Open(Config{FS: fs, Directory: "/member"})
	require.NoError(t, err)
	require.NoError(t, store.RaiseFeatureLevels(&pb.FeatureLevels{Required: 1, Active: 1}))
	_, err = openAtLevel1(fs)
	require.NoError(t, err, "a rollback is possible at level 1")

	require.NoError(t, store.RaiseFeatureLevels(&pb.FeatureLevels{Required: 2}))
	assert.Equal(t, feature.Level1, store.GetFeatureLevel())
	_, err = openAtLevel1(fs.CrashClone(vfs.CrashCloneCfg{}))
	assert.ErrorContains(t, err, "run a newer telwick")
	assert.NotErrorIs(t, err, ErrCorruptFile)

	require.NoError(t, store.RaiseFeatureLevels(&pb.FeatureLevels{Required: 2, Active: 2}))
	require.NoError(t, store.RaiseFeatureLevels(&pb.FeatureLevels{}))
	restarted, err := Open(Config{FS: fs.CrashClone(vfs.CrashCloneCfg{}), Directory: "/member"})
	require.NoError(t, err)
	assert.Equal(t, feature.Level2, restarted.GetFeatureLevel())
}

func TestUnsupportedLevelIsNotStored(t *testing.T) {
	fs := vfs.NewMem()
	store, err := openAtLevel1(fs)
	require.NoError(t, err)
	assert.ErrorIs(t, store.RaiseFeatureLevels(&pb.FeatureLevels{Required: 2, Active: 2}), ErrOutdatedBinary)
	assert.Zero(t, store.GetFeatureLevel())
	_, err = openAtLevel1(fs)
	assert.NoError(t, err)
}
