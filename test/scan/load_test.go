package scan

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/test/testcluster"
)

// A page that is bounded only by its records stalls the server here.
func TestScanAcrossMillionDeletedKeys(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, 1)
	keys := testcluster.MakeKeys("", 1_000_000)
	cluster.PutKeys(t, keys, func(int) []byte { return nil })
	cluster.DeleteKeys(t, keys[1:len(keys)-1])
	defer repeatInBackground(t, 1, func(int, int) error {
		_, err := cluster.Client.Put(t.Context(), []byte(keys[0]), nil)
		time.Sleep(time.Millisecond)
		return err
	})()
	for _, name := range testcluster.ListInterfaces() {
		var scan cursor
		requireEqualKeys(t, []string{keys[0], keys[len(keys)-1]}, scan.readToEnd(t, 10, connectToEachNode(t, cluster, name)[0]))
		t.Logf("%s: %d pages", name, scan.pageCount)
	}
}

// Pages that are buffered without a bound exhaust memory here, and clients that stop reading
// starve the others.
func TestScannersProgressWhileHalfStopReading(t *testing.T) {
	t.Parallel()
	const scannerCount = 400
	cluster := startCluster(t, 3, 1)
	large, small := testcluster.MakeKeys("large", 2), testcluster.MakeKeys("small", 500)
	cluster.PutKeys(t, large, makeRandomValues(client.MaxValueSize))
	cluster.PutKeys(t, small, makeRandomValues(1000))
	expected := testcluster.SortKeys(large, small)

	for i := range scannerCount / 2 {
		pending, err := testcluster.ReplicaReader{Node: cluster.Nodes()[i%3]}.Connect(t.Context())
		require.NoError(t, err)
		defer pending.Close()
		require.NoError(t, pending.SendRequest("", 0))
	}
	var scanners sync.WaitGroup
	for i := range scannerCount / 2 {
		options := client.ParallelOptions{Workers: 1, ScanOptions: client.ScanOptions{JobID: uint64(i + 1), PageRecords: 1 << 30, PageBytes: 1 << 30}}
		if i == 0 {
			options.PageRecords = 1
		}
		scanners.Go(func() {
			assert.True(t, slices.Equal(expected, scanInParallel(t, cluster.Client, options)), "scanner %d returned other keys", i)
		})
	}
	scanners.Wait()
	t.Logf("%+v", cluster.Client.Stats())
}
