package storage

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestDamagedManifestIsCorruptionUnlessItLooksTorn(t *testing.T) {
	fs := vfs.NewCrashableMem()
	var engine *Engine
	for session := range uint64(2) {
		engine = openEngine(t, fs)
		loadRecords(t, engine, 10, 10, session+1)
		require.NoError(t, engine.Flush())
		require.NoError(t, engine.Close())
	}
	description, err := pebble.Peek(fs.PathJoin(engine.options.Directory, "pebble"), fs)
	require.NoError(t, err)
	content, err := fs.UnsafeGetFileDataBuffer(description.ManifestFilename)
	require.NoError(t, err)
	_, snapshotSize := measureValidRecords(content[:manifestChunkHeaderSize+int(binary.LittleEndian.Uint16(content[4:]))])

	openAfterEdit := func(edit func([]byte) []byte) error {
		clone := fs.CrashClone(vfs.CrashCloneCfg{})
		editFile(t, clone, description.ManifestFilename, edit)
		reopened, err := Open(buildTestOptions(clone))
		if err == nil {
			require.NoError(t, reopened.Close())
		}
		return err
	}
	for offset := range snapshotSize + manifestChunkHeaderSize + 1 {
		require.ErrorIs(t, openAfterEdit(func(damaged []byte) []byte {
			damaged[offset] ^= 1
			return damaged
		}), ErrCorrupt, "offset %d", offset)
	}
	require.NoError(t, openAfterEdit(func(torn []byte) []byte { return append(torn, 1, 2, 3, 4, 200, 0, 1, 9, 9) }))
}
