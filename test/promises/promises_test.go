package promises

import (
	"bytes"
	"context"
	"flag"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/position"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
	"github.com/telwick/telwick/test/testcluster"
)

// roundDuration is how long one cluster of a long run lives, which bounds its history.
const roundDuration = time.Minute

var duration = flag.Duration("duration", 0, "inject random faults for this long, on a new cluster each minute, instead of each fault once")

var faultPattern = flag.String("faults", "", "with -duration, inject only the faults whose names match this regular expression")

var seed = flag.Uint64("seed", rand.Uint64(), "with -duration, selects each round's node count and order of faults; timing and workload stay random")

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

func TestPromises(t *testing.T) {
	totals := map[string]int{}
	if *duration == 0 {
		totals = runRound(t, roundConfig{nodeCount: 4, maxFaultDuration: 300 * time.Millisecond, purgeAfter: "24h"}, slices.Values(faults))
	}
	isEnabled := regexp.MustCompile(*faultPattern).MatchString
	enabledFaults := slices.DeleteFunc(slices.Concat(faults, slowFaults), func(f fault) bool { return !isEnabled(f.name) })
	require.NotEmpty(t, enabledFaults, "-faults %q matches no fault", *faultPattern)
	for start, roundIndex := time.Now(), uint64(0); time.Since(start) < *duration; roundIndex++ {
		t.Run("round", func(t *testing.T) {
			t.Logf("round %d of -seed %d", roundIndex, *seed)
			random := rand.New(rand.NewPCG(*seed, roundIndex))
			nodeCounts := []int{3, 4, 4, 5, 6}
			deadline := time.Now().Add(min(roundDuration, *duration))
			config := roundConfig{
				nodeCount: nodeCounts[random.IntN(len(nodeCounts))], maxFaultDuration: pickRandom(300*time.Millisecond, 3*time.Second),
				purgeAfter: pickRandom("24h", "24h", "20s"),
			}
			counts := runRound(t, config, func(yield func(fault) bool) {
				for time.Now().Before(deadline) && yield(enabledFaults[random.IntN(len(enabledFaults))]) {
					time.Sleep(rand.N(time.Second))
				}
			})
			for name, count := range counts {
				totals[name] += count
			}
		})
	}
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%10d %s", totals[name], name)
	}
	for _, name := range []string{"go", "http", "grpc"} {
		for _, call := range []string{"get ok", "write ok", "conditional write ok", "conditional write condition_failed", "page ok"} {
			assert.Positive(t, totals[name+" "+call], "%s %s", name, call)
		}
	}
	assert.Positive(t, totals["splits"]+totals["moves"], "splits and moves")
	expectedMetrics := requiredMetrics
	if *duration >= minRareDuration && *faultPattern == "" {
		expectedMetrics = slices.Concat(requiredMetrics, rareMetrics)
	}
	for _, name := range expectedMetrics {
		assert.Positive(t, totals["seen: "+name], name)
	}
}

var requiredMetrics = []string{
	`telwick_storage_spliced_blocks_total{kind="symbols"}`, "telwick_storage_mixed_splices_total",
	"telwick_storage_reused_tables_total", "telwick_storage_merges_total",
	`telwick_storage_rows_total{form="encoded"}`,
}

// A run of all faults that lasts minRareDuration must also reach rareMetrics.
const minRareDuration = 10 * time.Minute

var rareMetrics = []string{
	"telwick_snapshots_resumed_total", "telwick_storage_epochs_total", `telwick_storage_key_filters_total{event="rebuilt"}`,
	`telwick_storage_run_existing_records_total{outcome="kept"}`, `telwick_storage_run_existing_records_total{outcome="replaced"}`,
	"telwick_storage_cached_splices_total",
}

// countStoragePaths counts the running nodes on which each of requiredMetrics and rareMetrics is positive.
func countStoragePaths(cluster *testcluster.Cluster, h *history) {
	for _, node := range cluster.Nodes() {
		metrics, _ := testcluster.ReadMetrics(node)
		for _, name := range slices.Concat(requiredMetrics, rareMetrics) {
			h.addCount("seen: "+name, int(min(metrics[name], 1)))
		}
	}
}

type roundConfig struct {
	nodeCount        int
	maxFaultDuration time.Duration
	// A short purgeAfter ends epochs, and expires the log and staged snapshots.
	purgeAfter string
}

// runRound checks one cluster under schedule, and returns the counts of what happened.
func runRound(t *testing.T, config roundConfig, schedule func(func(fault) bool)) map[string]int {
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: config.nodeCount, PartitionCount: 4, ExtraArguments: []string{"--memory", "256MiB"}})
	t.Cleanup(func() { saveLogs(t, cluster) })
	require.NoError(t, cluster.Admin.SetSetting(t.Context(), "balancer", pickRandom("on", "off")))
	require.NoError(t, cluster.Admin.SetSetting(t.Context(), "dead-after", pickRandom("1s", "5m")))
	cluster.AllowDividedTags(t)
	require.NoError(t, cluster.Admin.SetSetting(t.Context(), "purge-after", config.purgeAfter))
	w := newWorkload(t, cluster)
	t.Logf("%+v; the clock starts at %s", config, w.origin.Format(time.RFC3339Nano))
	// A cluster that does not recover ends the test, and its history is still checked.
	defer func() {
		for _, violation := range w.checkKeys() {
			t.Error(violation)
		}
	}()

	ctx, cancel := context.WithCancel(t.Context())
	var changes sync.WaitGroup
	changes.Go(func() { changePartitions(ctx, cluster.Admin, w.history) })
	stopLoad := w.startLoad()
	stopAll := func() { cancel(); changes.Wait(); stopLoad() }
	defer stopAll()
	i := &injector{t: t, cluster: cluster, workload: w, maxFaultDuration: config.maxFaultDuration, images: map[*localcluster.Node][]string{}}
	for f := range schedule {
		t.Logf("%s: %s", w.readClock(), f.name)
		i.injectFault(f)
		w.addCount("fault: "+f.name, 1)
		countStoragePaths(cluster, w.history)
	}
	stopAll()

	ctx, cancel = context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	require.True(t, w.scanInOrder(ctx, scanOptions{segmentCount: 1}), "the final scan finishes")
	report, err := cluster.Admin.CheckCluster(t.Context(), nil)
	require.NoError(t, err)
	assert.Empty(t, report.Differences)
	countLogEvents(t, cluster, w.history)
	return w.copyCounts()
}

var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE).*|internal error in a copy.*`)

// countLogEvents shows that the faults had an effect on the nodes.
func countLogEvents(t *testing.T, cluster *testcluster.Cluster, h *history) {
	for _, node := range cluster.Nodes() {
		log, err := os.ReadFile(node.LogPath)
		require.NoError(t, err)
		for _, event := range []string{"left service", "lost acknowledged entries", "snapshot installed", "replica removed", "set-aside-"} {
			h.addCount("log: "+event, bytes.Count(log, []byte(event)))
		}
		assert.Empty(t, string(crashPattern.Find(log)), node.LogPath)
	}
}

// newWorkload loads the keys, and connects to each node through each interface.
func newWorkload(t *testing.T, cluster *testcluster.Cluster) *workload {
	w := &workload{history: newHistory(listKeyNames()), stores: make([][]store, 3)}
	w.runKeys = w.listKeys(position.All(), []byte(runPrefix))
	loadedKeys := slices.DeleteFunc(slices.Clone(w.keys), func(k *keyHistory) bool { return bytes.HasPrefix(k.key, []byte(runPrefix)) })
	rand.Shuffle(len(loadedKeys), func(a, b int) { loadedKeys[a], loadedKeys[b] = loadedKeys[b], loadedKeys[a] })
	w.mutableKeys = loadedKeys[:mutableKeyCount]
	for keys := range slices.Chunk(loadedKeys, 2000) {
		require.Equal(t, outcomeOK, w.writeBatch(t.Context(), goStore{cluster.Client}, keys, 0))
	}
	var err error
	w.clusterID, err = cluster.Client.GetClusterID(t.Context())
	require.NoError(t, err)
	httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: pointWorkerCount}}
	t.Cleanup(httpClient.CloseIdleConnections)
	for _, node := range cluster.Nodes() {
		goClient := cluster.NewClient(t, client.Config{Endpoints: []string{node.Address}})
		connection, err := grpc.NewClient(node.Address, grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: errorDelay, MaxDelay: errorDelay}, MinConnectTimeout: callTimeout}))
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		w.goClients = append(w.goClients, goClient)
		for index, s := range []store{goStore{goClient}, httpStore{httpClient, node.HTTPAddress}, grpcStore{telwickv1.NewKeyValueClient(connection)}} {
			w.stores[index] = append(w.stores[index], s)
		}
	}
	return w
}

// saveLogs keeps the whole log of each node of a failed round.
func saveLogs(t *testing.T, cluster *testcluster.Cluster) {
	if !t.Failed() {
		return
	}
	directory, err := os.MkdirTemp("", "telwick-promises-")
	require.NoError(t, err)
	for _, node := range cluster.Nodes() {
		require.NoError(t, os.Rename(node.LogPath, filepath.Join(directory, filepath.Base(node.LogPath))))
	}
	t.Logf("the logs of the nodes are in %s", directory)
}
