package scan

import (
	"context"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/testcluster"
)

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

// startCluster gives the nodes the least memory, so that small tests reach flushes and admission limits.
func startCluster(t *testing.T, nodeCount, partitionCount int) *testcluster.Cluster {
	t.Helper()
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: nodeCount, PartitionCount: partitionCount, ExtraArguments: []string{"--memory", "256MiB"}})
	cluster.AllowDividedTags(t)
	return cluster
}

func makeSmallValue(int) []byte { return []byte("value") }

// makeRandomValues returns incompressible values that photo.ParseValue verifies.
func makeRandomValues(size int) func(int) []byte {
	return func(index int) []byte { return photo.AppendRandomValue(nil, uint64(index), 1, size) }
}

func getToken(key string) string { return position.OfKey([]byte(key)).Token() }

// connectToEachNode returns the interface with name on each node.
func connectToEachNode(t *testing.T, cluster *testcluster.Cluster, name string) []testcluster.PageReader {
	var readers []testcluster.PageReader
	for _, node := range cluster.Nodes() {
		readers = append(readers, cluster.Connect(t, name, node, wire.TCP{}))
	}
	return readers
}

// cursor is what an application holds during a scan.
type cursor struct {
	token     string
	keys      []string
	isDone    bool
	pageCount int
}

// addPage checks that page respects limit and advances, and returns its keys.
func (c *cursor) addPage(t *testing.T, page testcluster.Page, limit int) []string {
	t.Helper()
	require.True(t, limit == 0 || len(page.Records) <= limit, "the page has %d records; the limit is %d", len(page.Records), limit)
	require.True(t, page.Done || page.NextToken != c.token, "the page did not advance from %q", c.token)
	keys := testcluster.ListKeys(page.Records)
	c.token, c.keys, c.isDone, c.pageCount = page.NextToken, append(c.keys, keys...), page.Done, c.pageCount+1
	return keys
}

func (c *cursor) readPage(t *testing.T, reader testcluster.PageReader, limit int) []string {
	t.Helper()
	page, err := reader.ReadPage(t.Context(), c.token, limit)
	require.NoError(t, err)
	return c.addPage(t, page, limit)
}

// readToEnd sends each page to the next of readers, and returns every key of the scan.
func (c *cursor) readToEnd(t *testing.T, limit int, readers ...testcluster.PageReader) []string {
	t.Helper()
	for !c.isDone {
		c.readPage(t, readers[c.pageCount%len(readers)], limit)
	}
	return c.keys
}

// requireEqualKeys reports the first difference, since a diff of long lists is slow and unreadable.
func requireEqualKeys(t *testing.T, expected, actual []string) {
	t.Helper()
	for i := range min(len(expected), len(actual)) {
		if expected[i] != actual[i] {
			require.Failf(t, "keys differ", "index %d: expected %q, actual %q; %d and %d keys", i, expected[i], actual[i], len(expected), len(actual))
		}
	}
	require.Equal(t, len(expected), len(actual), "key count")
}

// requireStableKeysOnce checks that no key repeats, and that actual without the keys that contain
// "unstable" is expected.
func requireStableKeysOnce(t *testing.T, expected, actual []string) {
	t.Helper()
	requireEqualKeys(t, slices.Compact(testcluster.SortKeys(actual)), actual)
	requireEqualKeys(t, expected, slices.DeleteFunc(slices.Clone(actual), func(key string) bool { return strings.Contains(key, "unstable") }))
}

func requireRetryable(t *testing.T, err error) {
	t.Helper()
	require.True(t, pb.ToError(err).IsRetryable(), "the error is not retryable: %v", err)
}

// scanInParallel returns the keys in position order.
func scanInParallel(t *testing.T, store *client.Client, options client.ParallelOptions) []string {
	var mu sync.Mutex
	var keys []string
	assert.NoError(t, store.ScanParallel(t.Context(), options, func(_ context.Context, page *client.Page) error {
		mu.Lock()
		defer mu.Unlock()
		keys = append(keys, testcluster.ListKeys(page.Records)...)
		return nil
	}))
	return testcluster.SortKeys(keys)
}

// repeatInBackground calls step on each of workerCount goroutines until stop is called, and at
// least once. An error fails the test.
func repeatInBackground(t *testing.T, workerCount int, step func(worker, iteration int) error) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for iteration := 0; assert.NoError(t, step(worker, iteration)) && ctx.Err() == nil; {
				iteration++
			}
		})
	}
	stop = func() {
		cancel()
		workers.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// readFromReplica reads one page from the replica on node, after any retryable refusals.
func (c *cursor) readFromReplica(t *testing.T, node *localcluster.Node, limit int) {
	t.Helper()
	testcluster.WaitUntil(t, "the replica on "+node.Address+" serves", func() bool {
		page, err := testcluster.ReplicaReader{Node: node}.ReadPage(t.Context(), c.token, limit)
		if err != nil {
			requireRetryable(t, err)
			return false
		}
		c.addPage(t, page, limit)
		return true
	})
}
