package copyjob

import (
	"bytes"
	"errors"
	"maps"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/knownissue"
	"github.com/telwick/telwick/test/release"
)

// deliverLateImportWrite kills an import of binary, and delivers its last request after a successor and newer writes.
func deliverLateImportWrite(t *testing.T, binary string, sharesCheckpoint bool) (expected, actual jobtest.RecordMap) {
	cluster, proxy := startProxiedCluster(t, 1)
	input := jobtest.WriteTemporaryFile(t, "records.jsonl", jobtest.MakeSmallRecords(1000, "outdated").FormatLines())
	arguments := []string{"import", input, "--checkpoint", filepath.Join(t.TempDir(), "checkpoint")}
	command := cluster.NewCommand(t.Context(), append(arguments, "--max-rate", "10")...)
	command.Path = binary
	first := jobtest.StartCommand(t, command)
	jobtest.WaitUntil(t, "a record is written", func() bool { return len(cluster.ReadRecords(t)) > 0 })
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
	expected, actual := deliverLateImportWrite(t, jobtest.GetBinary(), true)
	require.Equal(t, expected, actual)
}

func TestLateWriteOfAnImportWithAnotherCheckpointHasNoEffect(t *testing.T) {
	t.Parallel()
	expected, actual := deliverLateImportWrite(t, jobtest.GetBinary(), false)
	require.Equal(t, expected, actual)
}

func TestLateWriteOfAnImportOfTheThirdReleaseHasNoEffect(t *testing.T) {
	t.Parallel()
	var violation error
	if expected, actual := deliverLateImportWrite(t, release.Third.GetBinary(t), false); !maps.Equal(expected, actual) {
		violation = errors.New("a late write of the killed import has replaced a newer value")
	}
	knownissue.ExpectFailure(t, violation)
}
