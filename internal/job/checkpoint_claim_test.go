package job

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/segment"
)

func TestClaimStopsASaveThatIsAboutToRename(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "check[point]*")
	first, second, neighbour := &checkpointFile{path: path}, &checkpointFile{path: path}, &checkpointFile{path: path + "2"}
	require.NoError(t, neighbour.claim())
	require.NoError(t, first.claim())
	staged := filepath.Join(first.stagingDirectory, "staged")
	require.NoError(t, os.WriteFile(staged, nil, 0o600))
	require.NoError(t, first.checkClaim())

	require.NoError(t, second.claim())
	require.Error(t, os.Rename(staged, path))
	require.ErrorIs(t, first.checkClaim(), ErrSuperseded)
	first.releaseClaim()
	assert.NoError(t, second.checkClaim())
	assert.NoError(t, neighbour.checkClaim())
}

func TestImportStopsEveryRegisteredProcessOfItsCommand(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	t.Setenv("HOME", t.TempDir())
	input := filepath.Join(t.TempDir(), "records.csv")
	require.NoError(t, os.WriteFile(input, nil, 0o600))
	registerStart := func(options ImportOptions, endpoints string) *importCheckpoint {
		t.Cleanup(options.RegisterStart(input, endpoints))
		return &importCheckpoint{start: options.start}
	}
	earlier, running := registerStart(ImportOptions{}, "a"), registerStart(ImportOptions{}, "a")
	unrelated := []*importCheckpoint{
		registerStart(ImportOptions{}, "b"), registerStart(ImportOptions{Prefix: []byte("p")}, "a"), registerStart(ImportOptions{DryRun: true}, "a"),
		registerStart(ImportOptions{Process: Process{Segment: segment.Segment{Index: 1, Count: 2}}}, "a"),
	}
	require.NoError(t, running.stopOtherProcesses())
	require.ErrorIs(t, earlier.stopOtherProcesses(), ErrSuperseded)

	later := registerStart(ImportOptions{}, "a")
	require.NoError(t, running.stopOtherProcesses())
	require.ErrorIs(t, later.stopOtherProcesses(), ErrSuperseded)
	for _, checkpoint := range unrelated {
		assert.NoError(t, checkpoint.stopOtherProcesses())
	}
}

func TestImportStopsAProcessThatReachesItsCheckpointThroughAnotherCommand(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	t.Setenv("HOME", t.TempDir())
	startImport := func(location, checkpointID string) *importCheckpoint {
		var options ImportOptions
		t.Cleanup(options.RegisterStart(location, location))
		path, err := prepareCachePath("import-%x.json", checkpointID)
		require.NoError(t, err)
		return &importCheckpoint{checkpointFile: checkpointFile{path: path}, start: options.start, takeovers: options.takeovers}
	}
	for range 2 { // The second iteration starts beside the records of the first.
		paused, unrelated, successor := startImport("-", "same"), startImport("s3://other", "other"), startImport("s3://mirror", "same")
		require.NoError(t, successor.registerImport())
		require.NoError(t, successor.stopOtherProcesses())
		successor.releaseClaim()
		require.ErrorIs(t, paused.registerImport(), ErrSuperseded)
		require.NoError(t, unrelated.registerImport())
	}
}
