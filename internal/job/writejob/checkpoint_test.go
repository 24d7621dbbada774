package writejob

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTakeoverStopsASaveThatIsAboutToRename(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "check[point]*")
	first, second, neighbour := &CheckpointFile{Path: path}, &CheckpointFile{Path: path}, &CheckpointFile{Path: path + "2"}
	require.NoError(t, first.Prepare())
	firstPath, err := first.writeTemporaryFile(nil)
	require.NoError(t, err)
	neighbourPath, err := neighbour.writeTemporaryFile(nil)
	require.NoError(t, err)

	require.NoError(t, second.Prepare())
	require.Error(t, os.Rename(firstPath, first.Path))
	require.NoError(t, os.Rename(neighbourPath, neighbour.Path))
}

func TestFinishedProcessLeavesTheCheckpointOfALaterOne(t *testing.T) {
	file := &CheckpointFile{Path: filepath.Join(t.TempDir(), "checkpoint"), savedContent: []byte("own")}
	require.NoError(t, os.WriteFile(file.Path, []byte("later"), 0o600))
	require.NoError(t, file.Remove())
	require.FileExists(t, file.Path)
	require.NoError(t, os.WriteFile(file.Path, file.savedContent, 0o600))
	require.NoError(t, file.Remove())
	require.NoFileExists(t, file.Path)
}
