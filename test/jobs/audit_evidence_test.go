package jobs

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/testcluster"
)

func TestAuditReportsDestroyedEvidenceWithItsCases(t *testing.T) {
	t.Parallel()
	cluster, other := jobtest.StartCluster(t, 3, 2), jobtest.StartCluster(t, 3, 1)
	records := jobtest.RecordMap{"{u}/emptied": "evidence", "{u}/replaced": "evidence", "{u}/intact": "evidence", "plain": "evidence"}
	baselines := []string{cluster.ExportRecords(t, records), cluster.ExportRecords(t, nil, "--format", "jsonl")}
	baselines = append(baselines, cluster.ExportRecords(t, jobtest.RecordMap{"unheld": ""}, "--base", baselines[0]))
	holds := jobtest.WriteTemporaryFile(t, "holds.csv",
		"Case,key,prefix,Note\n17,,{u}/,\n18,{u}/replaced,,\"say \"\"no\"\"\"\n19,{u}/replaced,,\n,plain,,\n20,,{none},\n")
	operator := admin.New(admin.Config{Endpoints: cluster.Endpoints(), Timeout: jobtest.Timeout})
	defer operator.Close()
	view := &testcluster.Cluster{Cluster: cluster.Cluster, Admin: operator}
	view.AllowDividedTags(t)
	partition := view.LocatePartition(t, "{u}/intact")
	cluster.Run(t, 0, "partition", "split", fmt.Sprint(partition.ID)) // A split is no rewrite.
	assert.Equal(t, jobtest.RecordMap{"{none}": "unmatched_hold"}, jobtest.ParseLines(t, cluster.Run(t, 1, "audit", "--holds", holds, "--baseline", baselines[0]).Stdout))

	cluster.DeleteKeys(t, "{u}/replaced", "plain")
	cluster.PutRecords(t, jobtest.RecordMap{"{u}/emptied": "", "{u}/replaced": "evidence"})
	expected := []string{
		`{"key":"{u}/emptied","finding":"changed","holds":[{"line":2,"columns":{"Case":"17"}}]}`,
		`{"key":"{u}/replaced","finding":"rewritten","holds":[{"line":3,"columns":{"Case":"18","Note":"say \"no\""}},` +
			`{"line":4,"columns":{"Case":"19"}},{"line":2,"columns":{"Case":"17"}}]}`,
		`{"key":"plain","finding":"missing"}`,
		`{"key":"{none}","finding":"unmatched_hold","holds":[{"line":6,"columns":{"Case":"20"}}]}`,
	}
	for _, baseline := range baselines {
		reportPath := filepath.Join(t.TempDir(), "report.json")
		output := cluster.Run(t, 1, "audit", "--holds", holds, "--baseline", baseline, "--report", reportPath).Stdout
		assert.ElementsMatch(t, expected, strings.Split(strings.TrimSpace(output), "\n"))
		report := readReport(t, reportPath)
		assert.True(t, report.CheckVersions)
		require.Len(t, report.Findings, len(expected))
		for _, finding := range report.Findings {
			assert.Contains(t, expected, string(finding))
		}
		assert.Contains(t, jobtest.ReadMatchingFiles(t, reportPath), `{"prefix":"{u}/","line":2,"rows":[{"line":2,"columns":{"Case":"17"}}],"status":"violated"`)
	}

	// A restore assigns higher versions, which say nothing about the baseline's.
	other.PutRecords(t, jobtest.MakeSmallRecords(100, ""))
	other.Run(t, 0, "import", baselines[0], "--if-absent")
	result := other.Run(t, 1, "audit", "--holds", holds, "--baseline", baselines[0], "--allow-foreign-baseline")
	assert.Equal(t, jobtest.RecordMap{"{none}": "unmatched_hold"}, jobtest.ParseLines(t, result.Stdout))
	assert.Contains(t, result.Stderr, "rewrites not checked")
}

func TestAuditReportsAKeyThatWasPutBackAfterARestoreOfEveryDisk(t *testing.T) {
	t.Parallel()
	cluster, held := jobtest.StartCluster(t, 3, 1), jobtest.RecordMap{"held": "evidence"}
	cluster.SnapshotDisks(t)
	cluster.PutRecords(t, jobtest.MakeSmallRecords(1000, ""))
	baseline := cluster.ExportRecords(t, held)
	cluster.RestoreDisks(t)
	cluster.PutRecords(t, held)
	output := cluster.Run(t, 1, "audit", "--holds", jobtest.WriteTemporaryFile(t, "holds.csv", "key\nheld\n"), "--baseline", baseline).Stdout
	assert.Equal(t, jobtest.RecordMap{"held": "rewritten"}, jobtest.ParseLines(t, output))
}

func TestAuditReadsEveryHoldOrRefusesTheFile(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 1)
	for _, test := range []struct {
		content, refusal, flags string
		expectedKeys            []string
	}{
		{"2031-17,a\n2031-18,b\ncase,key\nx-19,c\n", `line 1: "2031-17,a" reads as a row.*--header-line 3`, "--header-line 3", []string{"c"}},
		{"a\nb\nkey\nz\n", `line 1: "a" reads as a row`, "--header-line 3", []string{"z"}},
		{"key,note\na,\"urgent\nb,none\nc,disk 5\"\n", "line 2: the quoted cell 2 spans lines.*--quoting none", "--quoting none", []string{"a", "b", "c"}},
		{"note,key\n\"x \"\"y\"\",a\n5\",b\n", "line 2: the quoted cell 1 spans lines", "--quoting standard", []string{"b"}},
		{"key,note\na,\"urgent\nb,none\n", "line 2: .*--quoting none", "--quoting none", []string{"a", "b"}},
		{"key,case\na,1\nkey,case\nb,2\n", "line 3: .*--repeated-headers skip", "--repeated-headers skip", []string{"a", "b"}},
	} {
		arguments := []string{"audit", "--holds", jobtest.WriteTemporaryFile(t, "holds.csv", test.content)}
		refusal := cluster.Run(t, 2, arguments...)
		assert.Regexp(t, test.refusal, refusal.Stderr)
		assert.Empty(t, refusal.Stdout)
		findings := jobtest.ParseLines(t, cluster.Run(t, 1, append(arguments, strings.Fields(test.flags)...)...).Stdout)
		assert.Equal(t, test.expectedKeys, slices.Sorted(maps.Keys(findings)), test.content)
	}
	titled := cluster.Run(t, 1, "audit", "--holds", jobtest.WriteTemporaryFile(t, "holds.csv", "\ufeffLegal holds;\r\n;\r\nkey;case\r\na;1\r\n"))
	assert.Equal(t, jobtest.RecordMap{"a": "missing"}, jobtest.ParseLines(t, titled.Stdout))
	assert.Contains(t, titled.Stderr, "skipping line 1 of the holds as a title")
}

func TestAuditRefusesHoldsPastItsLimits(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 1)
	// Concatenated frames are one stream, here of 2 GB.
	for row, expected := range map[string]string{"a\n": "line 4000002: ", strings.Repeat("a", 1023) + "\n": "line 262146: "} {
		content := compressZstd(t, "key\n") + strings.Repeat(compressZstd(t, strings.Repeat(row, 1<<20/len(row))), 2000)
		refusal := cluster.Run(t, 2, "audit", "--holds", jobtest.WriteTemporaryFile(t, "holds.csv.zst", content)).Stderr
		assert.Contains(t, refusal, expected+"the file exceeds the limit of 4000000 holds or 256 MiB")
	}
}

func TestTwoAuditsDoNotShareAReport(t *testing.T) {
	t.Parallel()
	cluster, reportPath := jobtest.StartCluster(t, 3, 1), jobtest.WriteTemporaryFile(t, "report.json", "{}")
	var holds strings.Builder
	for i := range 1000 {
		fmt.Fprintln(&holds, i)
	}
	arguments := []string{"audit", "--holds", jobtest.WriteTemporaryFile(t, "holds.csv", "key\n"+holds.String()), "--report", reportPath}
	first := jobtest.StartCommand(t, cluster.NewCommand(t.Context(), append(arguments, "--max-rate", "1")...))
	jobtest.WaitUntil(t, "the report is empty", func() bool { return jobtest.ReadMatchingFiles(t, reportPath) == "" })
	assert.Contains(t, cluster.Run(t, 2, arguments...).Stderr, "another audit is writing")
	require.NoError(t, first.Process.Signal(os.Interrupt))
	first.WaitForExit(t, 3)
	cluster.Run(t, 1, arguments...)
	assert.Len(t, readReport(t, reportPath).Findings, 1000)

	// A holds file that needs a flag is still no place for a report.
	sorted := jobtest.WriteTemporaryFile(t, "sorted.csv", "a\nkey\nz\n")
	assert.Contains(t, cluster.Run(t, 2, append(arguments[:3:3], "--report", sorted)...).Stderr, "names a holds file")
}

func TestDiffComparesOnlyAPrefix(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 3)
	export := cluster.ExportRecords(t, jobtest.RecordMap{"{u}/1": "", "{u}/2": "", "a/1": "", "a/2": "", "b/1": "", "c/1": ""})
	prefixExport := cluster.ExportRecords(t, nil, "--prefix", "a/")
	cluster.DeleteKeys(t, "{u}/1", "a/1")
	cluster.PutRecords(t, jobtest.RecordMap{"{u}/2": "x", "a/3": "", "b/1": "x"})
	diff := func(expectedCode int, before, prefix string) jobtest.CommandResult {
		return cluster.RunSegments(t, expectedCode, 2, "diff", before, cluster.GetURL(), "--prefix", prefix)
	}
	assert.Equal(t, jobtest.RecordMap{"{u}/1": "removed", "{u}/2": "changed"}, jobtest.ParseLines(t, diff(1, export, "{u}").Stdout))
	for _, before := range []string{export, prefixExport} {
		assert.Equal(t, jobtest.RecordMap{"a/1": "removed", "a/3": "added"}, jobtest.ParseLines(t, diff(1, before, "a/").Stdout))
	}
	assert.Empty(t, diff(0, export, "c/").Stdout)
	assert.Contains(t, cluster.Run(t, 0, "diff", export, cluster.GetURL(), "--prefix", "d/").Stderr, "neither side has a key")
	assert.Contains(t, diff(2, prefixExport, "d/").Stderr, "not a full export")
	assert.Contains(t, cluster.Run(t, 0, "diff", prefixExport, prefixExport).Stderr, "not a full export")
}

func TestAuditRefusesATitleThatMatchesARecord(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 1)
	baseline := cluster.ExportRecords(t, jobtest.RecordMap{"autumn trip": "1", "beach day": "2", "z": "3"})
	cluster.DeleteKeys(t, "autumn trip")
	for content, flags := range map[string][]string{
		"autumn trip\nkey\nz\n":     {"--baseline", baseline},
		"autumn t\nprefix\nz\n":     {"--baseline", baseline},
		"beach day\nkey\nz\n":       nil,
		"deleted one.jpg\nkey\nz\n": nil,
	} {
		arguments := append([]string{"audit", "--holds", jobtest.WriteTemporaryFile(t, "holds.csv", content)}, flags...)
		assert.Regexp(t, "line 1: .*move the header to the top", cluster.Run(t, 2, arguments...).Stderr, content)
	}
	for _, content := range []string{"Legal holds\nkey\nz\n", "Legal holds\nprefix\nz\n"} {
		cluster.Run(t, 0, "audit", "--holds", jobtest.WriteTemporaryFile(t, "holds.csv", content), "--baseline", baseline)
	}
}

func TestAuditReportIsPrivateAndNeverReplacesTheIdentity(t *testing.T) {
	t.Parallel()
	cluster, keys, reportPath := jobtest.StartCluster(t, 3, 1), testcluster.GenerateKeyPair(t), filepath.Join(t.TempDir(), "report.json")
	arguments := []string{"audit", "--holds", jobtest.WriteTemporaryFile(t, "holds.csv", "key\na\n"), "--identity", keys.Path, "--report"}
	identity := jobtest.ReadMatchingFiles(t, keys.Path)
	assert.Contains(t, cluster.Run(t, 2, append(arguments, keys.Path)...).Stderr, "--report and --identity")
	assert.Equal(t, identity, jobtest.ReadMatchingFiles(t, keys.Path))

	cluster.Run(t, 1, append(arguments, reportPath)...)
	info, err := os.Stat(reportPath)
	require.NoError(t, err)
	assert.Equal(t, os.FileMode(0o600), info.Mode().Perm())
}
