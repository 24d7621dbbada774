package lineage

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMarkerFileLastsForOneBootAndOneHolder(t *testing.T) {
	const storeID, revision, logPosition = 7, 8, 9
	directory := MarkerDirectory(t.TempDir())
	marker, release, err := directory.OpenMarker(storeID)
	require.NoError(t, err)
	require.False(t, marker.matches(0, logPosition), "a directory without a record")
	marker.revision.Store(revision)
	marker.logPosition.Store(logPosition)
	_, _, err = directory.OpenMarker(storeID)
	require.ErrorContains(t, err, "copy of the data directory")
	require.NoError(t, release())

	marker, release, err = directory.OpenMarker(storeID)
	require.NoError(t, err)
	require.True(t, marker.matches(revision, logPosition))
	require.False(t, marker.matches(revision, logPosition-1))
	require.False(t, marker.matches(revision+1, logPosition))
	require.NoError(t, release())

	path := filepath.Join(string(directory), "telwick-0000000000000007")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[0]++ // The boot ID.
	require.NoError(t, os.WriteFile(path, content, 0o600))
	marker, release, err = directory.OpenMarker(storeID)
	require.NoError(t, err)
	require.False(t, marker.matches(revision, logPosition))
	require.NoError(t, release())
}
