package bench

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench"
	"github.com/telwick/telwick/internal/bench/localcluster"
)

func TestBench(t *testing.T) {
	binary, err := localcluster.BuildBinary(t.TempDir())
	require.NoError(t, err)
	t.Run("quick profile", func(t *testing.T) { testQuickProfile(t, binary) })
	t.Run("workers on an existing cluster", func(t *testing.T) { testExistingCluster(t, binary) })
	t.Run("single pass", func(t *testing.T) { testSinglePass(t, binary) })
	t.Run("reused store", func(t *testing.T) { testReusedStore(t, binary) })
	t.Run("links with gateway", func(t *testing.T) { testLinks(t, binary, "gateway") })
	for _, name := range []string{"go", "grpc", "http"} {
		t.Run("links with "+name, func(t *testing.T) { testLinks(t, binary, name) })
		t.Run("listings with "+name, func(t *testing.T) { testListings(t, binary, name) })
	}
}

func runNightly(t *testing.T, binary string, expectedExitCode int, arguments string) bench.Report {
	command := exec.CommandContext(t.Context(), binary,
		append([]string{"bench", "nightly", "--json", "--directory", t.TempDir()}, strings.Fields(arguments)...)...)
	var log bytes.Buffer
	command.Stderr = &log
	output, err := command.Output()
	require.Equal(t, expectedExitCode, command.ProcessState.ExitCode(), "%v\n%s\n%s", err, &log, output)
	var report bench.Report
	require.NoError(t, json.Unmarshal(output, &report))
	assert.Zero(t, report.ViolationCount, "%v", report.ViolationExamples)
	assert.Positive(t, report.RecordsPerServerCPUSecond)
	return report
}

func testQuickProfile(t *testing.T, binary string) {
	report := runNightly(t, binary, 0, "--cut-interval 2s --export-segments 2 --export "+t.TempDir())
	assert.GreaterOrEqual(t, report.PassCount, int64(40))
	assert.Greater(t, report.RecordCount, int64(39*report.Parameters.KeyCount))
	assert.Greater(t, report.AuditedKeyCount, int64(report.Parameters.KeyCount))
	assert.Equal(t, map[string]int{"kill": 1}, report.Faults)
	assert.Positive(t, report.Moves)
	assert.Positive(t, report.Splits)
	assert.Positive(t, report.Cuts.Pause.P50)
	assert.InEpsilon(t, report.Parameters.KeyCount, report.Export.RestoredRecordCount, 0.02)
	var timelineWriteCount int64
	for _, period := range report.Timeline {
		timelineWriteCount += period.Write.Count
	}
	assert.GreaterOrEqual(t, len(report.Timeline), 3)
	assert.InDelta(t, report.Write.Count, timelineWriteCount, float64(report.UnsentWriteCount))
}

func testListings(t *testing.T, binary, listingInterface string) {
	const keyCount, jobCount = 2000, 2
	report := runNightly(t, binary, 0, fmt.Sprintf("--profile throughput --cores-per-node 0 --keys %d --write-rate 0 --jobs %d --single-pass --stagger 1s "+
		"--write-only-duration 500ms --settle-timeout 0s --max-write-p99 0 --listing-rate 100 --listing-interface %s", keyCount, jobCount, listingInterface))
	assert.Positive(t, report.Listing.Count)
	assert.Positive(t, report.ListingWithoutScans.Count)
	assert.EqualValues(t, jobCount*keyCount, report.RecordCount, "jobs do not count the records of listings")
}

func testSinglePass(t *testing.T, binary string) {
	report := runNightly(t, binary, 0, "--profile throughput --cores-per-node 0 --keys 20000 --write-rate 200 --jobs 4 --single-pass --duration 1h --stagger 1s "+
		"--write-only-duration 0s --settle-timeout 0s --max-write-p99 0")
	assert.EqualValues(t, 4, report.PassCount)
	assert.Len(t, report.JobSeconds, 4)
	assert.NotContains(t, report.JobSeconds, 0.0)
	assert.Positive(t, report.Page.P50)
}

func testReusedStore(t *testing.T, binary string) {
	arguments := "--profile dense --cores-per-node 0 --link-mbit 0 --memory-limit 0 --keys 2000 --write-rate 200 --jobs 4 --duration 1s --stagger 0s " +
		"--partial-passes=false --warm-up-duration 0s --write-only-duration 0s --settle-timeout 0s --max-write-p99 0 --store " + t.TempDir()
	// The second run would report the overwrites, deletes and inserts of the first as violations, unless it undid them.
	for _, seed := range []string{"1", "2"} {
		report := runNightly(t, binary, 0, arguments+" --seed "+seed)
		assert.GreaterOrEqual(t, report.PassCount, int64(4))
		assert.InDelta(t, 4*2000/(37*200.0), report.Parameters.ScanDuration.Seconds(), 1e-6)
	}
	output, err := exec.CommandContext(t.Context(), binary, strings.Fields("bench nightly "+arguments+" --keys 2001")...).CombinedOutput()
	require.Error(t, err)
	assert.Contains(t, string(output), "it was loaded with --nodes=3 --keys=2000")
}

func testLinks(t *testing.T, binary, scanInterface string) {
	t.Parallel()
	if output, err := exec.Command("unshare", "--net", "tc", "qdisc", "show").CombinedOutput(); err != nil {
		t.Skipf("links need root, util-linux and iproute2: %v: %s", err, output)
	}
	report := runNightly(t, binary, 0, "--profile production --nodes 3 --cores-per-node 0 --link-mbit 20 --memory-limit 0 --keys 3000 --write-rate 100 --jobs 3 --duration 2s --stagger 0s "+
		"--rest-duration 1ms --warm-up-duration 0s --bulk-load-duration 200ms --write-only-duration 500ms --settle-timeout 0s --max-write-p99 0 --scan-interface "+scanInterface)
	assert.GreaterOrEqual(t, report.PassCount, int64(3))
	assert.Positive(t, report.LinkPageShare)
	assert.Less(t, report.LinkShare, 1.05, "a link passes its rate and one burst")
	assert.Greater(t, report.WriteCost.Packets, 2.0, "a write needs at least an append, its reply and the reply to the client")
	assert.Positive(t, report.WriteCost.Syncs)
	assert.Positive(t, report.WriteCost.Wakeups)
	assert.Positive(t, report.SpaceOverFresh)
	assert.Greater(t, report.WrittenBytesPerReplicaWrite, 500.0, "the log holds each record")
}

func testExistingCluster(t *testing.T, binary string) {
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{Binary: binary, NodeCount: 4, Directory: t.TempDir()})
	require.NoError(t, err)
	defer cluster.Close()
	require.NoError(t, cluster.NewCommand(t.Context(), "put", "photo/mine", "kept").Run())
	startWorkers := func() string { return startWorker(t, cluster) + "," + startWorker(t, cluster) }
	common := "--jobs 3 --scan-duration 0s --duration 2s --stagger 0s --write-only-duration 0s --endpoints " + strings.Join(cluster.Endpoints(), ",")

	report := runNightly(t, binary, 0, common+" --keys 9000 --jobs 1 --external-faults --deleted-keys 500 --writers "+startWorkers()+" --scanners "+startWorkers())
	assert.Equal(t, 4, report.Parameters.NodeCount)
	assert.Greater(t, report.AuditedKeyCount, int64(9000))

	// Only a second pass reads changes, and on a busy machine the first can outlast a short run.
	for _, duration := range []string{"2s", "10s", "50s"} {
		report = runNightly(t, binary, 0, common+" --keys 9000 --scan-interface changes --duration "+duration)
		if report.PassCount > 3 {
			break
		}
	}
	assert.Greater(t, report.PassCount, int64(3), "no job has made a second pass")

	// A smaller run must not see the records of the first. No run can meet its gate.
	report = runNightly(t, binary, 1, common+" --keys 2000 --max-requests-per-page 0.5")
	assert.Contains(t, report.FailedGates[0], "--max-requests-per-page")

	output, err := cluster.NewCommand(t.Context(), strings.Fields("bench nightly "+common+" --keys 2000 --export "+t.TempDir())...).CombinedOutput()
	require.Error(t, err)
	assert.Contains(t, string(output), "keys that are not the benchmark's")

	value, err := cluster.NewCommand(t.Context(), "get", "photo/mine").Output()
	require.NoError(t, err)
	assert.Equal(t, "kept", string(value))
}

func startWorker(t *testing.T, cluster *localcluster.Cluster) (address string) {
	command := cluster.NewCommand(t.Context(), "bench", "worker")
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	line, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	return strings.TrimSpace(line)
}
