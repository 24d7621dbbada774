// Package scanoutput tests the formats and sources of `telwick scan` on real processes. python/tests reads its streams with other libraries.
package scanoutput

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/testcluster"
)

var tokenPattern = regexp.MustCompile(`(?m)^t1\.\S+$`)

func TestMain(m *testing.M) { jobtest.Main(m) }

// arrowStream is what a reader has processed.
type arrowStream struct {
	records    jobtest.RecordMap
	checkpoint map[string]any
	read       []position.Interval
	err        error
}

// readStream adds at most maxBatchCount batches of text to records, and requires that none is repeated or outside its interval.
func readStream(t *testing.T, text string, records jobtest.RecordMap, maxBatchCount int) arrowStream {
	t.Helper()
	reader, err := ipc.NewReader(strings.NewReader(text))
	require.NoError(t, err)
	getMetadata := func(key string) []byte {
		value, _ := reader.RecordBatch().(arrow.RecordBatchWithMetadata).Metadata().GetValue("telwick." + key)
		return []byte(value)
	}
	stream := arrowStream{records: records}
	require.True(t, reader.Next())
	decoder := json.NewDecoder(strings.NewReader(string(getMetadata("checkpoint"))))
	decoder.UseNumber()
	require.NoError(t, decoder.Decode(&stream.checkpoint))
	for len(stream.read) < maxBatchCount && reader.Next() {
		var interval position.Interval
		require.NoError(t, interval.Start.UnmarshalText(getMetadata("start")))
		require.NoError(t, interval.End.UnmarshalText(getMetadata("end")))
		stream.read = append(stream.read, interval)
		keys, values := reader.RecordBatch().Column(0).(*array.Binary), reader.RecordBatch().Column(1).(*array.Binary)
		for index := range keys.Len() {
			_, isRepeated := records[keys.ValueString(index)]
			require.False(t, isRepeated || !interval.Contains(position.OfKey(keys.Value(index))), "key %q", keys.Value(index))
			records[string(keys.Value(index))] = string(values.Value(index))
		}
	}
	stream.err = reader.Err()
	return stream
}

func (s arrowStream) saveCheckpoint(t *testing.T) (path string) {
	s.checkpoint["read"] = s.read
	text, err := json.Marshal(s.checkpoint)
	require.NoError(t, err)
	return jobtest.WriteTemporaryFile(t, "checkpoint.json", string(text))
}

// readWithResumes processes only a few batches of each run.
func readWithResumes(t *testing.T, cluster *jobtest.TestCluster, flags ...string) jobtest.RecordMap {
	t.Helper()
	const batchCount = 3
	records := jobtest.RecordMap{}
	for resumeFlags := []string(nil); ; {
		stream := readStream(t, cluster.Run(t, 0, slices.Concat([]string{"scan", "--format", "arrow"}, flags, resumeFlags)...).Stdout, records, batchCount)
		require.NoError(t, stream.err)
		if len(stream.read) < batchCount {
			return records
		}
		resumeFlags = []string{"--resume", stream.saveCheckpoint(t)}
	}
}

func TestEveryKindOfBackupPrintsWhatItsClusterDid(t *testing.T) {
	t.Parallel()
	cluster, records, key := jobtest.StartCluster(t, 3, 4), jobtest.MakeStableRecords(2500), testcluster.GenerateKeyPair(t)
	base, increment, continuous, lines, encrypted := t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()
	cluster.PutRecords(t, records)
	cluster.Run(t, 0, "export", "--output", base)
	cluster.ChangeRecords(t, records, 50)
	cluster.Run(t, 0, "export", "--output", increment, "--base", base)
	cluster.Run(t, 0, "export", "--output", lines, "--format", "jsonl")
	cluster.Run(t, 0, "export", "--output", encrypted, "--encrypt-to", key.Recipient)
	stateTime := cluster.RecordState(t, continuous, base)
	token := position.Segment(1, 3).Start.Token()
	selections := []string{
		"", "--count", "--keys-only", "--prefix added/", "--prefix {u1}/", "--prefix {absent}/ --segment 0/2", "--segment 1/3", "--limit 700",
		"--limit 5 --prefix photo/ --token " + token, "--end " + token, "--token " + position.End().Token(),
		"--contains 17", "--contains 17 --keys-only --limit 9", "--contains absent --count",
	}
	expected := map[string]jobtest.CommandResult{}
	for _, selection := range selections {
		expected[selection] = cluster.Run(t, 0, strings.Fields("scan "+selection)...)
	}
	jobtest.AssertSameRecords(t, records, readWithResumes(t, cluster))
	jobtest.AssertSameRecords(t, records, readWithResumes(t, cluster, "--workers", "1"))
	cluster.ChangeRecords(t, maps.Clone(records), 10)
	cluster.RecordState(t, continuous, base)
	require.NoError(t, cluster.Close())

	for _, source := range [][]string{{increment}, {lines}, {encrypted, "--identity", key.Path}, {continuous, "--at", archive.FormatTime(stateTime)}} {
		source = append([]string{"--from"}, source...)
		for _, selection := range selections {
			actual := cluster.Run(t, 0, slices.Concat(strings.Fields("scan "+selection), source)...)
			assert.True(t, expected[selection].Stdout == actual.Stdout, "%v %s", source, selection)
			// A token also depends on the unselected rows after the last record, so two are equal if the same records follow.
			readRest := func(result jobtest.CommandResult) string {
				token := tokenPattern.FindString(result.Stderr)
				if token == "" {
					return "no token"
				}
				filters, _, _ := strings.Cut(selection, " --token")
				return cluster.Run(t, 0, slices.Concat(strings.Fields("scan "+filters+" --token "+token), source)...).Stdout
			}
			assert.True(t, readRest(expected[selection]) == readRest(actual), "the token of %v %s", source, selection)
		}
		jobtest.AssertSameRecords(t, records, readWithResumes(t, cluster, source...))
	}
	ofState := readStream(t, cluster.Run(t, 0, "scan", "--format", "arrow", "--from", continuous, "--at", archive.FormatTime(stateTime)).Stdout, jobtest.RecordMap{}, 1)
	assert.Contains(t, cluster.Run(t, 2, "scan", "--format", "arrow", "--from", continuous, "--resume", ofState.saveCheckpoint(t)).Stderr, "another state")
}

func TestIncompleteBackupFailsTheScan(t *testing.T) {
	t.Parallel()
	cluster, location, partial := jobtest.StartCluster(t, 3, 4), t.TempDir(), t.TempDir()
	cluster.PutRecords(t, jobtest.MakeStableRecords(500))
	cluster.Run(t, 0, "export", "--output", location)
	cluster.Run(t, 0, "export", "--output", partial, "--prefix", "photo/")
	assert.Contains(t, cluster.Run(t, 2, "scan", "--from", partial).Stderr, "is not a full export")
	assert.Equal(t, cluster.Run(t, 0, "scan", "--prefix", "photo/0").Stdout, cluster.Run(t, 0, "scan", "--from", partial, "--prefix", "photo/0").Stdout)

	files := jobtest.OpenExport(t, location).Files
	require.NoError(t, os.Truncate(filepath.Join(location, files[len(files)-1].Name), 10))
	for _, workers := range []string{"1", "4"} {
		result := cluster.Run(t, 2, "scan", "--from", location, "--format", "arrow", "--workers", workers)
		assert.Contains(t, result.Stderr, files[len(files)-1].Name)
		assert.Error(t, readStream(t, result.Stdout, jobtest.RecordMap{}, 1000).err)
	}
	assert.Empty(t, cluster.Run(t, 2, "scan", "--from", location, "--count").Stdout)
}

func TestInterruptedStreamInOrderHasEveryRecordBeforeItsToken(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 2)
	records := cluster.PutPrefixedRecords(t, "key", 3000)
	output, err := os.Create(filepath.Join(t.TempDir(), "stream"))
	require.NoError(t, err)
	defer output.Close()
	var stderr strings.Builder
	command := cluster.NewCommand(t.Context(), "scan", "--format", "arrow", "--workers", "1", "--max-rate", "50")
	command.Stdout, command.Stderr = output, &stderr
	require.NoError(t, command.Start())
	jobtest.WaitUntil(t, "the scan has printed records", func() bool { return strings.Contains(jobtest.ReadMatchingFiles(t, output.Name()), "keykey") })
	require.NoError(t, command.Process.Signal(os.Interrupt))
	require.EqualError(t, command.Wait(), "exit status 3")
	first := readStream(t, jobtest.ReadMatchingFiles(t, output.Name()), jobtest.RecordMap{}, len(records))
	require.Error(t, first.err)
	_, token, _ := strings.Cut(strings.TrimSpace(stderr.String()), "--token ")
	second := readStream(t, cluster.Run(t, 0, "scan", "--format", "arrow", "--token", token).Stdout, first.records, len(records))
	require.NoError(t, second.err)
	jobtest.AssertSameRecords(t, records, second.records)
}

func TestResumedScanFailsAfterARestore(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 4)
	cluster.SnapshotDisks(t)
	records := cluster.PutPrefixedRecords(t, "lost", 300)
	first := readStream(t, cluster.Run(t, 0, "scan", "--format", "arrow").Stdout, jobtest.RecordMap{}, 1)
	resume := []string{"scan", "--format", "arrow", "--resume", first.saveCheckpoint(t)}
	cluster.RestartNodes(t)
	jobtest.AssertSameRecords(t, records, readStream(t, cluster.Run(t, 0, resume...).Stdout, first.records, len(records)).records)
	cluster.RestoreDisks(t)
	result := cluster.Run(t, 3, resume...)
	assert.Contains(t, result.Stderr, "may have lost writes")
	assert.Error(t, readStream(t, result.Stdout, jobtest.RecordMap{}, len(records)).err)
}

func TestCheckpointMayHaveAByteOrderMark(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 4)
	records := cluster.PutPrefixedRecords(t, "key", 300)
	first := readStream(t, cluster.Run(t, 0, "scan", "--format", "arrow").Stdout, jobtest.RecordMap{}, 1)
	path := first.saveCheckpoint(t)
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, textEncoding := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		encoded, err := textEncoding.NewEncoder().Bytes(text)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, encoded, 0o600))
		output := cluster.Run(t, 0, "scan", "--format", "arrow", "--resume", path).Stdout
		jobtest.AssertSameRecords(t, records, readStream(t, output, maps.Clone(first.records), len(records)).records)
	}
}

func TestInvalidFlagsAndCheckpointsAreRefused(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 2)
	location := cluster.ExportRecords(t, jobtest.RecordMap{"key": "value"})
	stream := readStream(t, cluster.Run(t, 0, "scan", "--format", "arrow").Stdout, jobtest.RecordMap{}, 1)
	resume := "--format arrow --resume " + stream.saveCheckpoint(t)
	stream.read = append(stream.read, stream.read...)
	for flags, expected := range map[string]string{
		"--format parquet":                                    "expected jsonl or arrow",
		"--fields a":                                          "need --format arrow",
		"--format arrow --count":                              "exclude each other",
		"--format arrow --fields a --keys-only":               "excludes --keys-only",
		"--format arrow --fields a:int":                       "expected bool, float64",
		"--at 2031-03-04T12:00:00Z":                           "--at needs --from",
		"--from " + t.TempDir():                               "unfinished export",
		"--cluster-id other --from " + location:               "--cluster-id is other",
		resume + " --limit 1":                                 "exclude each other",
		resume + " --prefix k":                                "it has the prefix",
		resume + " --segment 0/2":                             "it has the range",
		resume + " --fields a":                                "it has the fields",
		resume + " --max-checkpoint-age 1ns":                  "its scan started",
		resume + " --from " + location:                        "another source",
		"--format arrow --resume " + os.DevNull:               "damaged",
		"--format arrow --resume " + stream.saveCheckpoint(t): "repeated",
	} {
		result := cluster.Run(t, 2, strings.Fields("scan "+flags)...)
		assert.Contains(t, result.Stderr, expected, flags)
		assert.Empty(t, result.Stdout, flags)
	}
}
