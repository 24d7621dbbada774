package formats

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/ratelimit"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/archive/archivetest"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/copyjob"
	"github.com/telwick/telwick/internal/job/diffjob"
	"github.com/telwick/telwick/internal/job/exportjob"
	"github.com/telwick/telwick/internal/job/importjob"
	"github.com/telwick/telwick/internal/job/writejob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/testcluster"
)

// The fixtures of interrupted jobs. The export and the copy read the stored cluster.
const (
	unfinishedExport           = "unfinished"
	copyCheckpointFile         = "copy-checkpoint.json"
	exportImportCheckpointFile = "import-export-checkpoint.json"
	textImportCheckpointFile   = "import-text-checkpoint.json"
	// destinationPlaceholder stands in a checkpoint for the ID of the cluster that the job writes to.
	destinationPlaceholder = "DESTINATION"
	// interruptedRate keeps a job running for several seconds.
	interruptedRate = 10
)

// jobCheckpoint is the part of the checkpoint of an import or a copy that predicts its resume.
type jobCheckpoint struct {
	Scan        *kvclient.Checkpoint
	RecordCount int `json:"record_count"`
}

func readJobCheckpoint(t *testing.T, path string) (checkpoint jobCheckpoint) {
	require.NoError(t, json.Unmarshal(readFile(t, path), &checkpoint))
	return checkpoint
}

// selectRemaining returns the records that a resume must write.
func (c jobCheckpoint) selectRemaining() map[string]string {
	records, unread := buildRecords(), position.NewSet(c.Scan.Unread...)
	for index, key := range slices.Sorted(maps.Keys(records)) {
		if start := position.OfKey([]byte(key)); index < c.RecordCount || !unread.Overlaps(position.Interval{Start: start, End: start.Successor()}) {
			delete(records, key)
		}
	}
	return records
}

func getClusterID(t *testing.T, cluster *kvclient.Client) []byte {
	clusterID, err := cluster.GetClusterID(t.Context())
	require.NoError(t, err)
	return []byte(clusterID)
}

// checkpointedJob runs a job that writes to destination, with the checkpoint at path. The
// counts of an import cover only the records that the checkpoint leaves.
type checkpointedJob func(ctx context.Context, destination *kvclient.Client, path string, maxRate float64) (writejob.WriteCounts, error)

// listCheckpointedJobs returns the jobs by the names of their fixtures.
func listCheckpointedJobs(t *testing.T, directory string, source *kvclient.Client) map[string]checkpointedJob {
	var lines strings.Builder
	for _, key := range slices.Sorted(maps.Keys(buildRecords())) {
		line, err := json.Marshal(map[string][]byte{"key_base64": []byte(key), "value_base64": []byte(buildRecords()[key])})
		require.NoError(t, err)
		fmt.Fprintf(&lines, "%s\n", line)
	}
	textPath := filepath.Join(t.TempDir(), "records.jsonl")
	require.NoError(t, os.WriteFile(textPath, []byte(lines.String()), 0o644))
	newImportOptions := func(path string, maxRate float64) importjob.ImportOptions {
		return importjob.ImportOptions{CheckpointPath: path, Process: job.Process{Limiter: ratelimit.New(maxRate)}, MaxCheckpointAge: math.MaxInt64}
	}
	return map[string]checkpointedJob{
		copyCheckpointFile: func(ctx context.Context, destination *kvclient.Client, path string, maxRate float64) (writejob.WriteCounts, error) {
			return copyjob.Copy(ctx, source, destination,
				copyjob.CopyOptions{CheckpointPath: path, Process: job.Process{Limiter: ratelimit.New(maxRate)}, Workers: 1, MaxCheckpointAge: math.MaxInt64})
		},
		exportImportCheckpointFile: func(ctx context.Context, destination *kvclient.Client, path string, maxRate float64) (writejob.WriteCounts, error) {
			export, err := archive.Open(ctx, filepath.Join(directory, "native"), time.Minute)
			require.NoError(t, err)
			result, err := importjob.ImportExport(ctx, destination, export, newImportOptions(path, maxRate))
			return result.WriteCounts, err
		},
		textImportCheckpointFile: func(ctx context.Context, destination *kvclient.Client, path string, maxRate float64) (writejob.WriteCounts, error) {
			file, err := os.Open(textPath)
			require.NoError(t, err)
			defer file.Close()
			result, err := importjob.ImportText(ctx, destination, file, newImportOptions(path, maxRate))
			return result.WriteCounts, err
		},
	}
}

func runExport(ctx context.Context, source *kvclient.Client, location string, maxRate float64) error {
	store, err := blob.Open(ctx, location, time.Minute)
	if err == nil {
		_, err = exportjob.Export(ctx, source, store, exportjob.ExportOptions{Format: archive.FormatNative, Workers: 1,
			Process: job.Process{Limiter: ratelimit.New(maxRate)}, MaxCheckpointAge: math.MaxInt64})
	}
	return err
}

// writeJobFixtures interrupts each job after two seconds.
func writeJobFixtures(t *testing.T, directory string) {
	dataDirectory := t.TempDir()
	runTar(t, "-xzf", filepath.Join(directory, dataArchive), "-C", dataDirectory)
	source := startStoredCluster(t, dataDirectory, nil).store
	require.Equal(t, buildRecords(), scanRecords(t, source, kvclient.ScanOptions{}))
	interrupt := func(run func(context.Context) error) {
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(2*time.Second, cancel)
		require.ErrorIs(t, run(ctx), context.Canceled)
	}
	interrupt(func(ctx context.Context) error {
		return runExport(ctx, source, filepath.Join(directory, unfinishedExport), interruptedRate)
	})
	ownerPattern := regexp.MustCompile(`"host":"[^"]*"`)
	for _, path := range listFiles(t, filepath.Join(directory, unfinishedExport, "checkpoint-*")) {
		require.NoError(t, os.WriteFile(path, archivetest.UpdateChecksum(ownerPattern.ReplaceAll(readFile(t, path), []byte(`"host":"backup"`))), 0o644))
	}
	for name, run := range listCheckpointedJobs(t, directory, source) {
		destination := testcluster.Start(t, localcluster.Config{NodeCount: 3, PartitionCount: 1}).NewInternalClient(t)
		path := filepath.Join(directory, name)
		interrupt(func(ctx context.Context) error {
			_, err := run(ctx, destination, path, interruptedRate)
			return err
		})
		require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(readFile(t, path), getClusterID(t, destination), []byte(destinationPlaceholder)), 0o644))
	}
}

func TestUnfinishedExportStillResumesAndANewerOneIsRefused(t *testing.T) {
	forEachFixtureSet(t, func(t *testing.T, directory string) {
		source, location := startStoredCluster(t, directory, nil).store, filepath.Join(directory, unfinishedExport)
		unfinished, err := archive.OpenComplete(t.Context(), location, time.Minute)
		require.ErrorIs(t, err, archive.ErrUnfinished)
		require.Positive(t, archive.CountRecords(unfinished.Files))

		names := listFiles(t, filepath.Join(location, "*"))
		content := readFile(t, names[0])
		require.NoError(t, os.WriteFile(names[0], raiseFormatVersion(t, content), 0o644))
		require.ErrorContains(t, runExport(t.Context(), source, location, 0), "version 999")
		_, err = archive.OpenPartial(t.Context(), location, time.Minute)
		require.ErrorContains(t, err, "version 999")
		require.Equal(t, names, listFiles(t, filepath.Join(location, "*")))

		require.NoError(t, os.WriteFile(names[0], content, 0o644))
		require.NoError(t, runExport(t.Context(), source, location, 0))
		finished, err := archive.OpenComplete(t.Context(), location, time.Minute)
		require.NoError(t, err)
		require.Subset(t, finished.Files, unfinished.Files)
		var differences strings.Builder
		_, err = diffjob.Diff(t.Context(), job.Source{Export: finished}, job.Source{Cluster: source}, &differences, diffjob.DiffOptions{})
		require.NoError(t, err)
		require.Empty(t, differences.String())
	})
}

// A resume into an empty cluster writes the records that the checkpoint leaves, and then finds that
// the others are missing.
func TestJobCheckpointsStillResumeAndNewerOnesAreRefused(t *testing.T) {
	forEachFixtureSet(t, func(t *testing.T, directory string) {
		destination := testcluster.Start(t, localcluster.Config{NodeCount: 3, PartitionCount: 1}).NewInternalClient(t)
		for name, run := range listCheckpointedJobs(t, directory, startStoredCluster(t, directory, nil).store) {
			path := filepath.Join(directory, name)
			content := bytes.ReplaceAll(readFile(t, path), []byte(destinationPlaceholder), getClusterID(t, destination))
			if name != copyCheckpointFile {
				// An import's heads and counters would show that this is another destination. The copy's stay, and it repairs that.
				content = regexp.MustCompile(`,"heads":\[[^\]]*\]|,"next_version":"\d+"`).ReplaceAll(content, nil)
			}
			require.NoError(t, os.WriteFile(path, raiseFormatVersion(t, content), 0o644))
			_, err := run(t.Context(), destination, path, 0)
			require.ErrorContains(t, err, "version 999", name)

			require.NoError(t, os.WriteFile(path, content, 0o644))
			expected := readJobCheckpoint(t, path).selectRemaining()
			require.NotEmpty(t, expected, name)
			require.Less(t, len(expected), len(buildRecords()), name)
			if name == copyCheckpointFile {
				expected = buildRecords() // A destination without the copy's lock is compared whole.
			}
			counts, err := run(t.Context(), destination, path, 0)
			require.NoError(t, err, name)
			require.EqualValues(t, len(expected), counts.Written, name)
			require.Equal(t, buildRecords(), scanRecords(t, destination, kvclient.ScanOptions{}), name)
			for key := range buildRecords() {
				require.NoError(t, destination.Delete(t.Context(), []byte(key)))
			}
		}
	})
}
