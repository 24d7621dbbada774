package jobs

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/job/auditjob"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/jobtest"
)

type holdReport struct {
	Key, Prefix, Status string
	auditjob.HoldCounts
}

type auditReport struct {
	auditjob.AuditReport
	Holds    []holdReport
	Findings []json.RawMessage
}

func readReport(t *testing.T, path string) (report auditReport) {
	require.NoError(t, json.Unmarshal([]byte(jobtest.ReadMatchingFiles(t, path)), &report))
	return report
}

func TestAudit(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 4)
	cluster.PutRecords(t, jobtest.RecordMap{"{a}/1": "", "{a}/2": "x", "{a}/3": "x", "{b}/1": "x", "p/1": "x", "p/\xff": "x", "key": "x", "unheld": "x"})
	baseline, reportPath := t.TempDir(), filepath.Join(t.TempDir(), "report.json")
	cluster.Run(t, 0, "export", "--output", baseline)
	assert.Empty(t, cluster.Run(t, 0, "audit", "--holds", jobtest.WriteTemporaryFile(t, "holds.csv", "key,prefix\n{a}/1,p/\n"), "--baseline", baseline).Stdout)

	cluster.DeleteKeys(t, "{a}/2", "p/\xff", "unheld")
	cluster.PutRecords(t, jobtest.RecordMap{"{a}/3": "y", "{b}/1": "x", "key": "y", "new": "x", "{c}/1": "x"})
	const content = "Case,KEY,Prefix\n1,{a}/2,{a}\n2,,{a}/\n3,key,p/\n4,never,{c}\n5,new,{b}\n6,never,{c}\n"
	holds := jobtest.WriteTemporaryFile(t, "holds.csv", content)
	arguments := []string{"audit", "--holds", holds, "--baseline", baseline, "--report", reportPath}
	expected := jobtest.RecordMap{"{a}/2": "missing", "p/\xff": "missing", "never": "missing", "{c}": "unmatched_hold"}
	assert.Equal(t, expected, jobtest.ParseLines(t, cluster.Run(t, 1, append(arguments, "--check-values=false")...).Stdout))
	maps.Copy(expected, jobtest.RecordMap{"{a}/3": "changed", "key": "changed", "{b}/1": "rewritten"})
	assert.Equal(t, expected, jobtest.ParseLines(t, cluster.Run(t, 1, arguments...).Stdout))

	report := readReport(t, reportPath)
	assert.True(t, report.IsComplete)
	assert.Equal(t, fmt.Sprintf("%x", sha256.Sum256([]byte(content))), report.HoldsSHA256)
	assert.Equal(t, jobtest.OpenExport(t, baseline).ManifestSHA256, report.Baseline.ManifestSHA256)
	assert.Equal(t, report.Baseline.ClusterID, report.ClusterID)
	assert.Equal(t, auditjob.HoldCounts{Checked: 9, Missing: 3, Changed: 2, Rewritten: 1, ValuesCompared: 5}, report.Totals)
	assert.Subset(t, report.Holds, []holdReport{
		{Prefix: "{a}", Status: "violated", HoldCounts: auditjob.HoldCounts{Checked: 3, Missing: 1, Changed: 1, ValuesCompared: 2}},
		{Prefix: "{b}", Status: "violated", HoldCounts: auditjob.HoldCounts{Checked: 1, Rewritten: 1, ValuesCompared: 1}},
		{Prefix: "{c}", Status: "unmatched"},
		{Key: "new", Status: "value_not_compared", HoldCounts: auditjob.HoldCounts{Checked: 1}},
	})

	assert.Contains(t, cluster.Run(t, 2, "audit", "--holds", holds).Stderr, "line 2: the prefix")
	cluster.Run(t, 2, "audit", "--holds", jobtest.WriteTemporaryFile(t, "holds.csv", "key\na\n"), "--check-values")
	cluster.Run(t, 2, "audit", "--holds", holds, "--baseline", t.TempDir())

	for _, node := range cluster.Nodes()[:2] {
		require.NoError(t, node.Kill())
	}
	assert.Empty(t, cluster.Run(t, 3, append(arguments, "--timeout", "1s")...).Stdout)
	report = readReport(t, reportPath)
	assert.False(t, report.IsComplete)
	for _, hold := range report.Holds {
		assert.Equal(t, "incomplete", hold.Status)
	}
	cluster.Run(t, 3, "diff", baseline, cluster.GetURL(), "--timeout", "1s")
	cluster.Run(t, 3, "export", "--output", t.TempDir(), "--timeout", "1s")
}

func TestAuditFindsEveryMissingKeyAtAnyDensity(t *testing.T) {
	t.Parallel()
	records := jobtest.MakeStableRecords(20_000)
	for key := range records {
		records[key] = ""
	}
	cluster := jobtest.StartCluster(t, 3, 4)
	cluster.PutRecords(t, records)
	for _, stride := range []int{1, 5, 500} {
		var holds strings.Builder
		expected := jobtest.RecordMap{}
		for i := 0; i < 21_000; i += stride {
			for _, key := range []string{photo.FormatKey(uint64(i)), "{u1}/" + photo.FormatKey(uint64(i))} {
				fmt.Fprintln(&holds, key)
				if _, isPresent := records[key]; !isPresent {
					expected[key] = "missing"
				}
			}
		}
		jobtest.AssertSameRecords(t, expected, jobtest.ParseLines(t, cluster.Run(t, 1, "audit", "--holds", jobtest.WriteTemporaryFile(t, "holds.csv", "key\n"+holds.String())).Stdout))
	}
}

func TestDiffAndCatchUpCopy(t *testing.T) {
	t.Parallel()
	records := jobtest.MakeStableRecords(3000)
	source, destination := jobtest.StartCluster(t, 3, 3), jobtest.StartCluster(t, 3, 2)
	source.PutRecords(t, records)
	before, after, checkpoints := t.TempDir(), t.TempDir(), t.TempDir()
	copyWith := func(expectedCode int, name string, arguments ...string) jobtest.CommandResult {
		return source.Run(t, expectedCode, append([]string{"copy", "--to", destination.GetEndpoints(), "--checkpoint", filepath.Join(checkpoints, name)},
			arguments...)...)
	}
	source.Run(t, 0, "export", "--output", before, "--format", "jsonl")
	output := source.Run(t, 1, "diff", before, destination.GetURL()).Stdout
	assert.Len(t, jobtest.ParseLines(t, output), len(records))
	assert.True(t, slices.IsSortedFunc(slices.Collect(strings.Lines(output)), func(a, b string) int {
		getPosition := func(line string) position.Position {
			return position.OfKey([]byte(slices.Collect(maps.Keys(jobtest.ParseLines(t, line)))[0]))
		}
		return getPosition(a).Compare(getPosition(b))
	}), "differences are in position order")

	interrupted := jobtest.StartCommand(t, source.NewCommand(t.Context(), "copy", "--to", destination.GetEndpoints(),
		"--checkpoint", filepath.Join(checkpoints, "first"), "--max-rate", "40"))
	jobtest.WaitUntil(t, "the copy has saved progress", func() bool { return jobtest.ReadCheckpoint(t, filepath.Join(checkpoints, "first")).GetProgress() > 0 })
	require.NoError(t, interrupted.Process.Signal(os.Interrupt))
	assert.Contains(t, interrupted.WaitForExit(t, 3).Stderr, "Run the same command to resume")
	copyWith(2, "first", "--delete")
	copyWith(2, "first", "--max-checkpoint-age", "1ms")
	destination.Run(t, 2, "copy", "--to", source.GetEndpoints(), "--checkpoint", filepath.Join(checkpoints, "first"))
	source.Run(t, 2, "copy", "--to", source.GetEndpoints(), "--checkpoint", filepath.Join(checkpoints, "self"))
	copyWith(0, "first")
	jobtest.AssertSameRecords(t, records, destination.ReadRecords(t))

	source.DeleteKeys(t, "binary/\xff\x00")
	edited := photo.FormatKey(1)
	source.PutRecords(t, jobtest.RecordMap{"new": "", "empty": "x", "large": records["large"], edited: strings.TrimSuffix(records[edited], "}") + "]"})
	source.Run(t, 0, "export", "--output", after)
	assert.Contains(t, copyWith(2, "first").Stderr, "has finished")
	for _, sides := range [][2]string{{before, after}, {before, source.GetURL()}, {destination.GetURL(), after}, {destination.GetURL(), source.GetURL()}} {
		assert.Equal(t, jobtest.RecordMap{"binary/\xff\x00": "removed", "new": "added", "empty": "changed", edited: "changed"},
			jobtest.ParseLines(t, source.Run(t, 1, "diff", sides[0], sides[1]).Stdout))
	}

	unchanged, err := destination.Client.Get(t.Context(), []byte("large"))
	require.NoError(t, err)
	assert.Equal(t, "copied 3 records, deleted 0, left 2997 unchanged\n", copyWith(0, "second").Stdout)
	assert.Equal(t, "copied 0 records, deleted 1, left 3000 unchanged\n", copyWith(0, "third", "--delete").Stdout)
	actual, err := destination.Client.Get(t.Context(), []byte("large"))
	require.NoError(t, err)
	assert.Equal(t, unchanged.Version, actual.Version)
	assert.Empty(t, source.Run(t, 0, "diff", source.GetURL(), destination.GetURL()).Stdout)
}
