package scan

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/testcluster"
)

// A cursor that holds only a hash skips or repeats keys here.
func TestEqualHashesAtPageBoundaries(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, 3)
	tagged := testcluster.MakeKeys("{tag}", 50)
	// The tagged keys are large enough to hold the median, so a partition bound falls among them.
	cluster.PutKeys(t, tagged, func(int) []byte { return []byte(strings.Repeat("v", 1000)) })
	_, err := cluster.Admin.SplitPartition(t.Context(), cluster.LocatePartition(t, tagged[0]).ID)
	require.NoError(t, err)
	require.NotEqual(t, cluster.LocatePartition(t, tagged[0]).ID, cluster.LocatePartition(t, tagged[49]).ID)
	others := testcluster.MakeKeys("other", 1000)
	cluster.PutKeys(t, others, makeSmallValue)
	expected := testcluster.SortKeys(tagged, others)

	scanWithEachPageSize := func(t *testing.T) {
		for _, name := range testcluster.ListInterfaces() {
			readers := connectToEachNode(t, cluster, name)
			for _, limit := range []int{1, 2, 7, 50} {
				if name == testcluster.InterfaceGo || limit == 50 {
					requireStableKeysOnce(t, expected, new(cursor).readToEnd(t, limit, readers...))
					continue
				}
				// The slower interfaces read only the equal hashes in small pages.
				scan := cursor{token: getToken(tagged[0])}
				for !slices.ContainsFunc(scan.keys, isUntagged) {
					scan.readPage(t, readers[scan.pageCount%len(readers)], limit)
				}
				requireStableKeysOnce(t, tagged, slices.DeleteFunc(scan.keys, isUntagged))
			}
		}
	}
	t.Run("no writes", scanWithEachPageSize)
	t.Run("inserts and deletes with the same hash", func(t *testing.T) {
		defer repeatInBackground(t, 1, func(_, i int) error {
			_, err := cluster.Client.Batch(t.Context(), []client.Mutation{
				{Key: []byte(tagged[i*7%50] + "unstable")},
				{Key: []byte(tagged[(i+40)*7%50] + "unstable"), Delete: true},
			})
			time.Sleep(5 * time.Millisecond)
			return err
		})()
		scanWithEachPageSize(t)
	})
}

func isUntagged(key string) bool { return !strings.HasPrefix(key, "{") }

// A cursor that counts records, or that needs its last key to exist, skips keys here.
func TestDeletingEachPageAfterReadingIt(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, 3)
	for name, keyCount := range map[string]int{
		testcluster.InterfaceGo: 100_000, testcluster.InterfaceGRPC: 5000, testcluster.InterfaceHTTP: 5000, testcluster.InterfaceCLI: 5000,
	} {
		expected, readers := testcluster.MakeKeys(name, keyCount), connectToEachNode(t, cluster, name)
		// 30 MB of values pass through flushes and compactions while the scan runs.
		cluster.PutKeys(t, expected, func(int) []byte { return []byte(strings.Repeat("v", 300)) })
		var scan cursor
		for !scan.isDone {
			cluster.DeleteKeys(t, scan.readPage(t, readers[scan.pageCount%len(readers)], 1000))
		}
		requireEqualKeys(t, expected, scan.keys)
		require.Empty(t, new(cursor).readToEnd(t, 1000, readers...), name)
	}
}

// A client that takes an empty page for the end stops early here.
func TestThreeKeysIn200Partitions(t *testing.T) {
	t.Parallel()
	cluster, destination := startCluster(t, 3, 200), startCluster(t, 3, 3)
	expected := testcluster.MakeKeys("key", 3)
	cluster.PutKeys(t, expected, makeSmallValue)
	for _, name := range testcluster.ListInterfaces() {
		var scan cursor
		requireEqualKeys(t, expected, scan.readToEnd(t, 2, connectToEachNode(t, cluster, name)...))
		require.True(t, name != testcluster.InterfaceGo || scan.pageCount >= 200, "the scan had only %d pages", scan.pageCount)
	}
	requireEqualKeys(t, expected, scanInParallel(t, cluster.Client, client.ParallelOptions{}))

	run := func(arguments ...string) string {
		output, _, err := cluster.RunCommand(t.Context(), nil, arguments...)
		require.NoError(t, err)
		return string(output)
	}
	require.Equal(t, "3\n", run("scan", "--count"))
	records, err := testcluster.ParseRecords([]byte(run("scan", "--workers", "4")))
	require.NoError(t, err)
	requireEqualKeys(t, expected, testcluster.SortKeys(testcluster.ListKeys(records)))

	export, holds := filepath.Join(t.TempDir(), "export"), filepath.Join(t.TempDir(), "holds.csv")
	run("export", "--output", export)
	require.Regexp(t, `^3\b`, run("verify", export))
	require.Empty(t, run("diff", export, "telwick://"+cluster.Endpoints()[0]))
	require.NoError(t, os.WriteFile(holds, fmt.Appendf(nil, "key\n%s\n", strings.Join(expected, "\n")), 0o600))
	require.Empty(t, run("audit", "--holds", holds))
	run("copy", "--to", destination.Endpoints()[0], "--checkpoint", filepath.Join(t.TempDir(), "checkpoint"))
	requireEqualKeys(t, expected, scanInParallel(t, destination.Client, client.ParallelOptions{}))
}

// A cursor that depends on a node, a session or a partition fails here.
func TestTokenSurvivesRestartOfEveryNodeAndResumesOnNewNode(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, 2)
	expected := testcluster.MakeKeys("key", 2000)
	cluster.PutKeys(t, expected, makeSmallValue)
	var before cursor
	before.readPage(t, cluster.Connect(t, testcluster.InterfaceHTTP, cluster.Nodes()[0], wire.TCP{}), 300)
	require.NotEmpty(t, before.keys)
	unread := expected[len(before.keys):]

	cluster.RestartAll(t)
	added, err := cluster.AddNode(t.Context())
	require.NoError(t, err)
	testcluster.WaitUntilReady(t, added)
	for _, name := range testcluster.ListInterfaces() {
		resumed := cursor{token: before.token}
		requireEqualKeys(t, unread, resumed.readToEnd(t, 500, cluster.Connect(t, name, added, wire.TCP{})))
	}

	// The new node also serves the token from a replica of its own.
	partition := cluster.LocatePartition(t, unread[0])
	cluster.MoveReplica(t, partition, partition.Leader)
	resumed := cursor{token: before.token}
	resumed.readFromReplica(t, added, 100)
	require.NotEmpty(t, resumed.keys)
	requireEqualKeys(t, unread[:len(resumed.keys)], resumed.keys)

	// A client from before the restart continues too.
	from, err := position.ParseToken(before.token)
	require.NoError(t, err)
	options := client.ScanOptions{Interval: &position.Interval{Start: from, End: position.End()}}
	requireEqualKeys(t, unread, scanInParallel(t, cluster.Client, client.ParallelOptions{ScanOptions: options}))
}
