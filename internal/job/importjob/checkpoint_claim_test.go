package importjob

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job"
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
	require.ErrorIs(t, first.checkClaim(), job.ErrSuperseded)
	first.releaseClaim()
	assert.NoError(t, second.checkClaim())
	assert.NoError(t, neighbour.checkClaim())
}

func TestImportStopsEveryProcessOfItsCheckpointAndNoOther(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	t.Setenv("HOME", t.TempDir())
	for _, isExplicit := range []bool{false, false, true} { // The second iteration starts beside the records of the first.
		startImport := func(location, checkpointID string) *importCheckpoint {
			path, err := prepareCachePath("import-%x.json", checkpointID)
			require.NoError(t, err)
			var options ImportOptions
			if isExplicit {
				options.CheckpointPath = path
			}
			t.Cleanup(options.RegisterStart(location))
			return &importCheckpoint{checkpointFile: checkpointFile{path: path}, start: options.start, takeovers: options.takeovers}
		}
		takeOver := func(checkpoint *importCheckpoint) error {
			if err := checkpoint.registerImport(); err != nil {
				return err
			}
			return checkpoint.stopOtherProcesses()
		}
		earlier, running := startImport("s3://mirror", "same"), startImport("s3://bucket", "same")
		unrelated := startImport("s3://bucket", "another content")
		require.NoError(t, takeOver(running))
		require.ErrorIs(t, takeOver(earlier), job.ErrSuperseded)

		later := startImport("s3://bucket", "same")
		require.NoError(t, takeOver(unrelated))
		require.NoError(t, running.stopOtherProcesses())
		running.releaseClaim()
		require.ErrorIs(t, takeOver(later), job.ErrSuperseded)
		require.NoError(t, unrelated.stopOtherProcesses())
	}
}

func TestImportThatNamesTheDefaultCheckpointStopsAProcessThatChecksItsInput(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	t.Setenv("HOME", t.TempDir())
	path, err := prepareCachePath("import-%x.json", "job")
	require.NoError(t, err)
	first, second := ImportOptions{}, ImportOptions{CheckpointPath: path}
	t.Cleanup(first.RegisterStart("s3://bucket"))
	t.Cleanup(second.RegisterStart("s3://bucket"))
	successor := &importCheckpoint{checkpointFile: checkpointFile{path: path}, start: second.start, takeovers: second.takeovers}
	require.NoError(t, successor.registerImport())
	require.NoError(t, successor.stopOtherProcesses())
	replaced := &importCheckpoint{checkpointFile: checkpointFile{path: path}, takeovers: first.takeovers}
	require.ErrorIs(t, replaced.registerImport(), job.ErrSuperseded)
}
