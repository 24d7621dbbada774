package encoding

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/virtualcluster"
)

const (
	keptWrites    = `telwick_encoded_writes_total{outcome="kept"}`
	refusedWrites = `telwick_encoded_writes_total{outcome="refused"}`

	keyCount = 200
)

// testCluster is three nodes whose segments are small enough for keyCount records to get a symbol table.
type testCluster struct {
	*virtualcluster.Cluster
	// expected holds the records that the test has written.
	expected map[string]string
	// formatValue returns a value that is unique to revision.
	formatValue func(revision int) string
	revision    int
}

func runCluster(t *testing.T, hooks testhook.Hooks, test func(*testCluster)) {
	t.Parallel()
	sizes := map[testhook.Size]int64{testhook.DataBlockSize: 2 << 10, testhook.DataFileSize: 256 << 10, testhook.SharedTableSavings: 1 << 10}
	maps.Copy(sizes, hooks.Sizes)
	hooks.Sizes = sizes
	synctest.Test(t, func(t *testing.T) {
		cluster := virtualcluster.StartOfSize(t, 3, 2, func(config *server.Config) { config.Hooks = &hooks })
		test(&testCluster{Cluster: cluster, expected: map[string]string{}, formatValue: formatPhoto})
	})
}

func formatPhoto(revision int) string {
	return fmt.Sprintf(`{"revision":%d,"album":"holiday photos","camera":{"make":"Example","lens":"wide angle"},"width":%d,"visibility":"friends and family"}`,
		revision, revision*7919%4000)
}

func (c *testCluster) put(key, value string) {
	_, err := c.Store.Put(c.Context(), []byte(key), []byte(value))
	require.NoError(c, err)
	c.expected[key] = value
}

// putRecords overwrites the next count of keyCount keys.
func (c *testCluster) putRecords(count int) {
	for range count {
		c.revision++
		c.put(fmt.Sprint("photo", c.revision%keyCount), c.formatValue(c.revision))
	}
}

// writeUntilEncoded writes until many writes in a row enter the logs with encoded values.
func (c *testCluster) writeUntilEncoded() {
	c.WaitUntil("every write stays encoded", func() bool {
		const writeCount = 40
		time.Sleep(time.Second)
		earlierCount := c.SumMetric(keptWrites)
		c.putRecords(writeCount)
		return c.SumMetric(keptWrites) >= earlierCount+writeCount
	})
}

func (c *testCluster) startEncoding() {
	c.putRecords(keyCount)
	c.writeUntilEncoded()
}

// requireRecords checks gets, a scan, and that all replicas are equal.
func (c *testCluster) requireRecords() {
	actual := map[string]string{}
	for record, err := range c.Store.Scan(c.Context(), kvclient.ScanOptions{Prefix: []byte("photo")}) {
		require.NoError(c, err)
		actual[string(record.Key)] = string(record.Value)
	}
	require.Equal(c, c.expected, actual)
	for _, key := range slices.Sorted(maps.Keys(c.expected)) {
		record, err := c.Store.Get(c.Context(), []byte(key))
		require.NoError(c, err)
		require.Equal(c, c.expected[key], string(record.Value))
	}
	checks, err := c.Admin.CheckCluster(c.Context(), nil)
	require.NoError(c, err)
	require.Empty(c, checks.Differences)
	require.Zero(c, c.SumMetric("telwick_replicas_damaged_total"))
}

func (c *testCluster) newPool() *wire.Pool {
	discovery := rpc.NewDiscovery(c.Context(), rpc.DiscoveryConfig{Network: c.Network.StartHost(fmt.Sprint("caller", time.Now().UnixNano()))})
	pool := wire.NewPool(discovery.Dialer)
	c.Cleanup(pool.Close)
	return pool
}

// fetchTable returns the table that node offers to clients, or nil.
func (c *testCluster) fetchTable(node *virtualcluster.Node) *symbols.Shared {
	response, err := wire.MethodGetSharedTable.Call(c.Context(), c.newPool(), wire.Target{Address: node.Config.Listen}, &pb.SharedTableRequest{})
	require.NoError(c, err)
	if len(response.Symbols) == 0 {
		return nil
	}
	table, err := symbols.ParseShared(response.Symbols)
	require.NoError(c, err)
	return table
}

func (c *testCluster) findFilesWith(directory, content string) (paths []string) {
	synctest.Wait()
	for _, node := range c.Nodes {
		paths = append(paths, virtualcluster.FindFilesWith(c.T, node.Disk, directory, []byte(content))...)
	}
	return paths
}
