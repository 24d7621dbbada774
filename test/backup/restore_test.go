package backup

import (
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/test/testcluster"
)

func TestImportOfAMergeDoesNotResumeThatOfItsInput(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	original, merged, checkpointPath := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "checkpoint.json")
	keys := testcluster.MakeKeys("key", recordCount)
	f.runCommand(t, 0, "export", "--output", original)
	f.runCommand(t, 0, "backup", "merge", original, "--output", merged, "--exclude", writeTemporaryFile(t, "key\n"+keys[0]+"\n"))
	f.DeleteKeys(t, keys)
	f.startCommand(t, "import", original, "--checkpoint", checkpointPath, "--max-rate", "1").killAfterFile(t, checkpointPath)
	f.runCommand(t, 2, "import", merged, "--checkpoint", checkpointPath)
	assert.Contains(t, f.runCommand(t, 0, "import", original, "--checkpoint", checkpointPath), "after resuming")
}

func TestExportWithoutItsManifestDeletesNoKey(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	location := f.bucket.NewURL()
	f.denyWrites("/manifest")
	f.runCommand(t, 3, "export", "--output", location)
	assert.Contains(t, f.runCommand(t, 2, "import", location, "--allow-partial", "--delete"), "cannot tell which keys the export lacks")
	assert.Contains(t, f.runCommand(t, 0, "import", location, "--allow-partial", "--if-absent"), "is unfinished, so any interval may lack")
}

func TestMergeOfAStaleStateStaysStale(t *testing.T) {
	t.Parallel()
	f, root := startFixture(t), t.TempDir()
	basePath, changesPath, laterPath := filepath.Join(root, "monday"), filepath.Join(root, "changes"), filepath.Join(root, "tuesday")
	f.runCommand(t, 0, "export", "--output", basePath)
	f.overwriteRecords(t, "second")
	f.runCommand(t, 0, "export", "--output", laterPath)

	base, err := archive.OpenComplete(t.Context(), basePath, testcluster.Timeout)
	require.NoError(t, err)
	header := archive.Header{Format: base.Format, ClusterID: base.ClusterID, StartTime: time.Now().UTC()}
	header.Base, err = base.NewLink(changesPath)
	require.NoError(t, err)
	changes, err := archive.StartContinuous(t.Context(), openStore(t, changesPath), header, func(archive.Header) error { return nil })
	require.NoError(t, err)
	writer, err := changes.TakeOver(t.Context(), segment.Segment{}, base)
	require.NoError(t, err)
	syncTime := time.Now().UTC().Add(-time.Hour).Truncate(time.Second)
	require.NoError(t, writer.Commit(t.Context(), syncTime, time.Now()))

	inputPath := changesPath
	for _, name := range []string{"merged", "merged-again"} {
		outputPath := filepath.Join(root, "merges", name)
		f.runCommand(t, 0, "backup", "merge", inputPath, "--output", outputPath, "--allow-inconsistent")
		assert.Contains(t, f.runCommand(t, 0, "backup", "list", filepath.Dir(outputPath), "--json"), `"sync_time": "`+syncTime.Format(time.RFC3339))
		assert.Contains(t, f.runCommand(t, 2, "import", outputPath, "--delete"), "--allow-stale")
		f.runCommand(t, 0, "import", outputPath, "--delete", "--allow-stale")
		inputPath = outputPath
	}
}

func TestMergeRefusesAnInputThatAPruneIsDeleting(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	base, increment, merged := f.bucket.NewURL(), f.bucket.NewURL(), f.bucket.NewURL()
	f.runCommand(t, 0, "export", "--output", base)
	f.overwriteRecords(t, "second")
	f.runCommand(t, 0, "export", "--output", increment, "--base", base)
	arguments := []string{"backup", "merge", increment, "--output", merged}

	require.NoError(t, archive.Mark(t.Context(), openStore(t, base)))
	assert.Contains(t, f.runCommand(t, 2, arguments...), "`backup prune` is deleting")
	assert.Empty(t, listFiles(t, merged, ""))
	require.NoError(t, archive.Unmark(t.Context(), openStore(t, base)))

	checkpoints := f.blockRequests(t, http.MethodPut, "/checkpoint-")
	command := f.startCommand(t, arguments...)
	checkpoints.waitForArrival(t)
	require.NoError(t, archive.Mark(t.Context(), openStore(t, increment)))
	checkpoints.release()
	assert.Contains(t, command.waitForExit(t, 2), "`backup prune` is deleting")
	require.NoError(t, archive.Unmark(t.Context(), openStore(t, increment)))

	f.runCommand(t, 0, arguments...)
	f.assertExport(t, merged, "second")
}
