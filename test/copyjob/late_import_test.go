package copyjob

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/jobtest"
)

// deliverLateImportWrite kills an import, and delivers its last request after a successor and newer writes.
func deliverLateImportWrite(t *testing.T, sharesCheckpoint bool) (expected, actual jobtest.RecordMap) {
	cluster, proxy := startProxiedCluster(t, 1)
	input := jobtest.WriteTemporaryFile(t, "records.jsonl", jobtest.MakeSmallRecords(1000, "outdated").FormatLines())
	arguments := []string{"import", input, "--checkpoint", filepath.Join(t.TempDir(), "checkpoint")}
	first := cluster.StartUntil(t, func() bool { return len(cluster.ReadRecords(t)) > 0 }, append(arguments, "--max-rate", "10")...)
	held := proxy.hold()
	// A write that has already applied may be repeated to each other replica.
	jobtest.WaitUntil(t, "a new write is held", func() bool {
		held.mutex.Lock()
		defer held.mutex.Unlock()
		return bytes.Count(held.heldBytes, []byte("outdated")) > 3
	})
	first.Kill(t)
	proxy.admitNewConnections()
	if !sharesCheckpoint {
		arguments[len(arguments)-1] += "-successor"
	}
	cluster.Run(t, 0, arguments...)
	records := jobtest.MakeSmallRecords(1000, "newest")
	cluster.PutRecords(t, records)
	held.deliver(t)
	return records, cluster.ReadRecords(t)
}

func TestLateWriteOfAnEarlierImportHasNoEffect(t *testing.T) {
	t.Parallel()
	expected, actual := deliverLateImportWrite(t, true)
	require.Equal(t, expected, actual)
}

func TestLateWriteOfAnImportWithAnotherCheckpointHasNoEffect(t *testing.T) {
	t.Parallel()
	expected, actual := deliverLateImportWrite(t, false)
	require.Equal(t, expected, actual)
}
