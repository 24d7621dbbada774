package segments

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/archive/archivetest"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/jobtest"
)

const passManifests = "segment-????.json"

func TestSegmentsWaitForTheManifestAndNameOneThatNeverRuns(t *testing.T) {
	t.Parallel()
	records, cluster := jobtest.MakeSmallRecords(300, "value"), jobtest.StartCluster(t, 3, 2)
	cluster.PutRecords(t, records)
	blobtest.RunOnEachStore(t, func(t *testing.T, location string) {
		t.Parallel()
		export := jobtest.SegmentedExport{Cluster: cluster, Location: location, Count: 3}
		for _, command := range []*jobtest.RunningCommand{export.Start(t, 0, "--timeout", "8s"), export.Start(t, 2, "--timeout", "8s")} {
			assert.Contains(t, command.WaitForExit(t, 3).Stderr, "no sign of life for 8s from segment 1/3.")
		}
		assert.False(t, jobtest.OpenExport(t, location).IsFinished())
		assert.Contains(t, export.Start(t, 1).WaitForExit(t, 0).Stdout, "the export is finished, with 300 records")
		jobtest.AssertFinishedExport(t, location, records)
	})
}

func TestSegmentWaitsBeyondItsTimeoutForOneThatIsAlive(t *testing.T) {
	t.Parallel()
	const timeout = 8 * time.Second
	records, cluster := jobtest.MakeSmallRecords(300, "value"), jobtest.StartCluster(t, 3, 2)
	cluster.PutRecords(t, records)
	export := jobtest.SegmentedExport{Cluster: cluster, Location: t.TempDir(), Count: 2}
	slow := export.Start(t, 0, "--max-rate", "16")
	export.WaitForFiles(t, "data-*", 1)
	startTime := time.Now()
	export.Start(t, 1, "--timeout", timeout.String()).WaitForExit(t, 0)
	assert.True(t, jobtest.OpenExport(t, export.Location).IsFinished())
	assert.Greater(t, time.Since(startTime), timeout)
	slow.WaitForExit(t, 0)
}

func TestEverySegmentUpdatesItsOwnIntervalAfterTheLastPass(t *testing.T) {
	t.Parallel()
	cluster, server := jobtest.StartCluster(t, 3, 3), blobtest.StartServer(t)
	export, lastStart := jobtest.SegmentedExport{Cluster: cluster, Location: server.NewURL(), Count: 4}, make(chan struct{})
	var writersBySegment sync.Map
	server.SetFault(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		_, sequence, isCheckpoint := strings.Cut(request.URL.Path, "/checkpoint-1000")
		var checkpoint struct {
			Owner struct {
				ProcessID int `json:"process_id"`
			}
		}
		if isCheckpoint && sequence[1:3] == "01" && json.Unmarshal(body, &checkpoint) == nil {
			writersBySegment.Store(sequence[:1], checkpoint.Owner.ProcessID)
		}
		if strings.HasSuffix(request.URL.Path, "/segment-0003.json") && request.Method == http.MethodPut {
			<-lastStart
		}
		serve(response, request)
	})
	var commands []*jobtest.RunningCommand
	for index := range export.Count - 1 {
		commands = append(commands, export.Start(t, index))
	}
	export.WaitForFiles(t, passManifests, export.Count-1)
	cluster.DeleteCuts(t)
	commands = append(commands, export.Start(t, export.Count-1))
	export.WaitForFiles(t, "data-10003*", 1)
	records := jobtest.MakeSmallRecords(400, "written after its interval was read")
	cluster.PutRecords(t, records)
	close(lastStart)
	for index, command := range commands {
		command.WaitForExit(t, 0)
		writer, _ := writersBySegment.Load(fmt.Sprint(index))
		assert.Equal(t, command.Process.Pid, writer, "the process that updated segment %d", index)
	}
	jobtest.AssertFinishedExport(t, export.Location, records)
}

// At its share of the rate, the last process would need 128 s, which exceeds testTimeout.
func TestLastOfSequentialSegmentsUpdatesAtTheWholeRate(t *testing.T) {
	t.Parallel()
	const maxRate = 2000
	cluster := jobtest.StartCluster(t, 3, 2)
	// In a directory, the syncs of 32 updates would count against the timeout, which is to bound only the rate.
	export := jobtest.SegmentedExport{Cluster: cluster, Location: blobtest.StartServer(t).NewURL(), Count: 32}
	for index := range export.Count - 1 {
		assert.Contains(t, export.Start(t, index, "--no-wait").WaitForExit(t, 0).Stdout, fmt.Sprint("unfinished segments: ", export.Count-1-index))
	}
	records := jobtest.MakeSmallRecords(8000, "value")
	cluster.PutRecords(t, records)
	cluster.DeleteCuts(t)
	startTime, last := time.Now(), export.Start(t, export.Count-1, "--no-wait", "--max-rate", fmt.Sprint(maxRate))
	export.WaitForFiles(t, archive.ManifestName, 1)
	assert.Greater(t, time.Since(startTime).Seconds()+1, float64(len(records))/maxRate)
	last.WaitForExit(t, 0)
	jobtest.AssertFinishedExport(t, export.Location, records)
}

func TestSegmentThatIsKilledInItsUpdateIsNamedAndResumes(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 2)
	export := jobtest.SegmentedExport{Cluster: cluster, Location: t.TempDir(), Count: 3}
	export.Start(t, 0, "--no-wait").WaitForExit(t, 0)
	killed := export.Start(t, 1, "--max-rate", "30")
	export.WaitForFiles(t, passManifests, 2)
	records := jobtest.MakeSmallRecords(3000, "value").SelectInterval(position.Segment(1, 3))
	cluster.PutRecords(t, records)
	cluster.DeleteCuts(t)
	survivor := export.Start(t, 2, "--timeout", "8s")
	export.WaitForFiles(t, "data-1000101*", 1)
	killed.Kill(t)
	assert.Contains(t, survivor.WaitForExit(t, 3).Stderr, "from segment 1/3.")
	cluster.Run(t, 1, "verify", export.Location)
	assert.Contains(t, export.Start(t, 1).WaitForExit(t, 0).Stdout, "already exported; the export is finished")
	jobtest.AssertFinishedExport(t, export.Location, records)
}

func TestSegmentedExportIsExactWhateverProcessesAreKilled(t *testing.T) {
	t.Parallel()
	cluster, records := jobtest.StartCluster(t, 3, 4), jobtest.MakeSmallRecords(3000, "first")
	cluster.PutRecords(t, records)
	blobtest.RunOnEachStore(t, func(t *testing.T, location string) {
		export := jobtest.SegmentedExport{Cluster: cluster, Location: location, Count: 4}
		commands := make([]*jobtest.RunningCommand, export.Count)
		start := func(index int) { commands[index] = export.Start(t, index, "--max-rate", "1000", "--timeout", "1m") }
		killOne := func(limit int) {
			time.Sleep(rand.N(time.Second))
			index := rand.N(limit)
			_ = commands[index].Process.Kill() // It may have exited with the manifest.
			_ = commands[index].Wait()
			start(index)
		}
		for index := range export.Count - 1 {
			start(index)
		}
		for len(export.ListNames(t, passManifests)) < export.Count-1 {
			killOne(export.Count - 1)
		}
		records = jobtest.MakeSmallRecords(len(records), location)
		cluster.PutRecords(t, records)
		cluster.DeleteCuts(t)
		start(export.Count - 1)
		for deadline := time.Now().Add(jobtest.Timeout); time.Now().Before(deadline) && len(export.ListNames(t, archive.ManifestName)) == 0; {
			killOne(export.Count)
		}
		for _, command := range commands {
			_ = command.Wait() // A process that starts after the manifest refuses the destination.
			if command.ProcessState.ExitCode() != 0 {
				assert.Contains(t, command.WaitForExit(t, 2).Stderr, "finished export")
			}
		}
		cluster.Run(t, 0, "verify", location)
		jobtest.AssertSameRecords(t, records, jobtest.ReadState(t, location))
	})
}

// copyFiles replaces the files of destination that have the same names.
func copyFiles(t *testing.T, pattern, destination string) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.WriteFile(filepath.Join(destination, filepath.Base(path)), []byte(jobtest.ReadMatchingFiles(t, path)), 0o600))
	}
}

func TestSegmentsOfSeparateDirectoriesFinishOnceMerged(t *testing.T) {
	t.Parallel()
	cluster, records := jobtest.StartCluster(t, 3, 2), jobtest.MakeSmallRecords(300, "first")
	cluster.PutRecords(t, records)
	directories := []string{t.TempDir(), t.TempDir()}
	assert.Contains(t, jobtest.SegmentedExport{Cluster: cluster, Location: directories[0], Count: 2}.Start(t, 0, "--timeout", "5s").WaitForExit(t, 3).Stderr, "all hosts must share")
	jobtest.SegmentedExport{Cluster: cluster, Location: directories[1], Count: 2}.Start(t, 1, "--no-wait").WaitForExit(t, 0)
	records = jobtest.MakeSmallRecords(400, "second")
	cluster.PutRecords(t, records)
	for name, patterns := range map[string][]string{"every file": {"*"}, "no checkpoints": {"data-*", "segment-*"}} {
		t.Run(name, func(t *testing.T) {
			merged := jobtest.SegmentedExport{Cluster: cluster, Location: t.TempDir(), Count: 2}
			for _, directory := range directories {
				for _, pattern := range patterns {
					copyFiles(t, filepath.Join(directory, pattern), merged.Location)
				}
			}
			assert.Contains(t, jobtest.SegmentedExport{Cluster: cluster, Location: merged.Location, Count: 3}.Start(t, 0).WaitForExit(t, 2).Stderr, "--segment I/2")
			merged.Start(t, 1).WaitForExit(t, 0)
			jobtest.AssertFinishedExport(t, merged.Location, records)
			assert.Equal(t, jobtest.OpenExport(t, directories[0]).StartTime, jobtest.OpenExport(t, merged.Location).StartTime)
		})
	}
}

func TestMergedSegmentOfAnotherExportIsRefused(t *testing.T) {
	t.Parallel()
	cluster, other := jobtest.StartCluster(t, 3, 1), jobtest.StartCluster(t, 3, 1)
	cluster.PutRecords(t, jobtest.MakeSmallRecords(100, "value"))
	mergeAndFinish := func(foreign jobtest.SegmentedExport, flags ...string) string {
		export := jobtest.SegmentedExport{Cluster: cluster, Location: t.TempDir(), Count: 2}
		export.Start(t, 1, "--no-wait").WaitForExit(t, 0)
		copyFiles(t, filepath.Join(foreign.Location, "segment-*"), export.Location)
		copyFiles(t, filepath.Join(foreign.Location, "data-*"), export.Location)
		defer func() { assert.Empty(t, export.ListNames(t, archive.ManifestName)) }()
		return export.Start(t, 1, flags...).WaitForExit(t, 2).Stderr
	}
	ofOtherCluster := jobtest.SegmentedExport{Cluster: other, Location: t.TempDir(), Count: 2}
	ofOtherPrefix, old := jobtest.SegmentedExport{Cluster: cluster, Location: t.TempDir(), Count: 2}, jobtest.SegmentedExport{Cluster: cluster, Location: t.TempDir(), Count: 2}
	ofOtherCluster.Start(t, 0, "--no-wait").WaitForExit(t, 0)
	ofOtherPrefix.Start(t, 0, "--no-wait", "--prefix", "key1").WaitForExit(t, 0)
	old.Start(t, 0, "--no-wait").WaitForExit(t, 0)
	path := filepath.Join(old.Location, "segment-0000.json")
	backdated := strings.Replace(jobtest.ReadMatchingFiles(t, path), `"start_time": "2`, `"start_time": "1`, 1)
	require.NoError(t, os.WriteFile(path, archivetest.UpdateChecksum([]byte(backdated)), 0o600))
	assert.Contains(t, mergeAndFinish(ofOtherCluster), "segment-0000.json of another export")
	assert.Contains(t, mergeAndFinish(ofOtherPrefix), "segment-0000.json of another export")
	assert.Contains(t, mergeAndFinish(old), "--max-checkpoint-age")
}

func TestLostClaimAdmitsNoOtherSegmentCount(t *testing.T) {
	t.Parallel()
	cluster, records := jobtest.StartCluster(t, 3, 1), jobtest.MakeSmallRecords(100, "value")
	cluster.PutRecords(t, records)
	export := jobtest.SegmentedExport{Cluster: cluster, Location: t.TempDir(), Count: 2}
	export.Start(t, 0, "--no-wait").WaitForExit(t, 0)
	require.NoError(t, os.Remove(filepath.Join(export.Location, "checkpoint-00000001.json")))
	assert.Contains(t, jobtest.SegmentedExport{Cluster: cluster, Location: export.Location, Count: 4}.Start(t, 1, "--no-wait").WaitForExit(t, 2).Stderr, "--segment I/2")
	export.Start(t, 1).WaitForExit(t, 0)
	jobtest.AssertFinishedExport(t, export.Location, records)
}

// A record that moves out of the repeated segment is in the export only if the other one is updated again.
func TestRepeatedPassIsFollowedByANewUpdate(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 2)
	export := jobtest.SegmentedExport{Cluster: cluster, Location: t.TempDir(), Count: 2}
	records := jobtest.MakeSmallRecords(100, "value")
	moved, target := records.SelectInterval(position.Segment(1, 2)), records.SelectInterval(position.Segment(0, 2))
	cluster.PutRecords(t, moved)
	export.Start(t, 1, "--no-wait").WaitForExit(t, 0)
	cluster.PutRecords(t, moved)
	cluster.DeleteCuts(t)
	killed := export.Start(t, 0, "--max-rate", "2")
	export.WaitForFiles(t, "segment-update-01-0000.json", 1)
	killed.Kill(t)

	lostName := export.ListNames(t, "data-1000100*")[0]
	require.NoError(t, os.Remove(filepath.Join(export.Location, lostName)))
	assert.Contains(t, export.Start(t, 0).WaitForExit(t, 3).Stderr, lostName+" is missing or truncated: run --segment 1/2 again")
	require.NoError(t, os.Remove(filepath.Join(export.Location, "segment-0001.json")))
	cluster.PutRecords(t, target)
	cluster.DeleteKeys(t, slices.Collect(maps.Keys(moved))...)
	export.Start(t, 1).WaitForExit(t, 0)
	jobtest.AssertFinishedExport(t, export.Location, target)
}
