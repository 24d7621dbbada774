package holds

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/release"
)

func TestMain(m *testing.M) { jobtest.Main(m) }

type processCluster struct{ *jobtest.TestCluster }

// startCluster returns three nodes with three partitions.
func startCluster(t *testing.T, records jobtest.RecordMap) processCluster {
	c := processCluster{jobtest.StartCluster(t, 3, 3)}
	c.PutRecords(t, records)
	return c
}

func newRecords() jobtest.RecordMap {
	return jobtest.MergeRecords(jobtest.MakeSmallRecords(200, "value"), jobtest.RecordMap{"{u}/photo/1": "harbour", "{u}/photo/2": "tower", "{u}/note": "text", "invoice": "paid"})
}

// sampleHolds is the result of listHolds after addSampleHolds.
var sampleHolds = []string{`{"case":"first","prefix":"{u}/photo/"}`, `{"case":"second","key":"invoice"}`}

func (c processCluster) addSampleHolds(t *testing.T) {
	c.Run(t, 0, "hold", "add", "--case", "first", "--prefix", "{u}/photo/")
	c.Run(t, 0, "hold", "add", "--case", "second", "--key", "invoice")
}

// listHolds returns the sorted elements of `hold list --json`.
func (c processCluster) listHolds(t *testing.T) (holds []string) {
	var elements []json.RawMessage
	require.NoError(t, json.Unmarshal([]byte(c.Run(t, 0, "hold", "list", "--json").Stdout), &elements))
	for _, element := range elements {
		holds = append(holds, string(element))
	}
	slices.Sort(holds)
	return holds
}

func TestHoldCommands(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newRecords())
	require.Equal(t, "[]\n", c.Run(t, 0, "hold", "list", "--json").Stdout)
	path := jobtest.WriteTemporaryFile(t, "holds.csv", "\ufeffHeld records\r\nKey;Prefix;key_base64\r\ninvoice;;\r\n\r\n;{u}/photo/;\r\ninvoice;;\r\n")
	for range 2 {
		require.Contains(t, c.Run(t, 0, "hold", "add", "--case", "A 1", "--file", path).Stdout, "2 holds")
	}
	c.Run(t, 0, "hold", "add", "--case", "binary", "--key", "\xff", "--key", "\xfe")
	expected := []string{`{"case":"A 1","key":"invoice"}`, `{"case":"A 1","prefix":"{u}/photo/"}`, `{"case":"binary","key_base64":"/g=="}`, `{"case":"binary","key_base64":"/w=="}`}
	require.Equal(t, expected, c.listHolds(t))
	require.Contains(t, c.Run(t, 0, "cluster", "status").Stdout, "Legal holds: 4.")
	for _, arguments := range []string{"put invoice unpaid", "delete invoice", "delete --prefix {u}/"} {
		require.Contains(t, c.Run(t, 1, strings.Fields(arguments)...).Stderr, "held")
	}

	for arguments, expectedMessage := range map[string]string{
		"add --key k": "case", "add --case c": "exactly one", "add --case c --key k --prefix {u}": "exactly one", "add --case c --prefix photo/": "whole tag",
		"add --case= --key k": "empty", "add --case c --key=": "empty", "add --case a --case b --key k": "one case", "remove": "case", "list --case=": "empty",
		"add --case c --file " + jobtest.WriteTemporaryFile(t, "plain.csv", "key,prefix\nk,\n,photo/\n"): "line 3",
		"add --case c --file " + jobtest.WriteTemporaryFile(t, "above.csv", "{u}/\nprefix\n{v}/\n"):      "move the header",
	} {
		require.Contains(t, c.Run(t, 2, append([]string{"hold"}, strings.Fields(arguments)...)...).Stderr, expectedMessage, arguments)
	}
	require.Equal(t, expected, c.listHolds(t))
	require.Contains(t, c.Run(t, 0, "hold", "remove", "--case", "A 1").Stdout, "removed 2 holds")
	c.Run(t, 0, "delete", "invoice")
}

func TestThirdReleaseIsRefusedWithoutRetries(t *testing.T) {
	t.Parallel()
	c, export := startCluster(t, newRecords()), t.TempDir()
	c.Run(t, 0, "export", "--output", export)
	c.addSampleHolds(t)
	output, err := exec.CommandContext(t.Context(), release.Third.BuildProgram(t, "testdata/released_writer.go"), c.GetEndpoints(), "{u}/photo/1").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, strings.Repeat("true\n", 4), string(output))

	withHolds := t.TempDir()
	c.Run(t, 0, "export", "--output", withHolds)
	runReleased := func(expectedCode int, arguments ...string) string {
		command := c.NewCommand(t.Context(), arguments...)
		command.Path = release.Third.GetBinary(t)
		return jobtest.StartCommand(t, command).WaitForExit(t, expectedCode).Stderr
	}
	require.Contains(t, runReleased(3, "import", export, "--overwrite"), "legal hold")
	require.Contains(t, runReleased(2, "import", withHolds), "format version 5", "it would drop the holds")
	jobtest.AssertSameRecords(t, newRecords(), c.ReadRecords(t))
}

func TestAuditReportsHoldsThatAreNotEnforced(t *testing.T) {
	t.Parallel()
	c, directory := startCluster(t, newRecords()), t.TempDir()
	path, report := jobtest.WriteTemporaryFile(t, "holds.csv", "key,prefix\ninvoice,\n,{u}/photo/\n{u}/photo/1,\n,inv\n"), filepath.Join(directory, "report.json")
	runAudit := func(expectedCode int, baseline string, flags ...string) jobtest.CommandResult {
		return c.Run(t, expectedCode, append([]string{"audit", "--holds", path, "--baseline", filepath.Join(directory, baseline), "--report", report}, flags...)...)
	}
	formatFindings := func(keys ...string) (lines string) {
		for _, key := range keys {
			lines += fmt.Sprintf(`{"key":%q,"finding":"not_enforced"}`+"\n", key)
		}
		return lines
	}
	allFindings := formatFindings("invoice", "{u}/photo/", "{u}/photo/1")
	c.Run(t, 0, "export", "--output", filepath.Join(directory, "before"))
	result := runAudit(0, "before")
	require.Empty(t, result.Stdout, "the cluster uses no holds")
	require.Contains(t, result.Stderr, "does not enforce 3 of the listed holds")
	require.Equal(t, allFindings, runAudit(1, "before", "--require-enforced").Stdout)

	c.Run(t, 0, "hold", "add", "--case", "keys", "--key", "{u}/photo/", "--key", "{u}/photo/1")
	require.Equal(t, formatFindings("invoice", "{u}/photo/"), runAudit(1, "before").Stdout, "a key hold does not enforce a prefix")
	c.Run(t, 0, "hold", "remove", "--case", "keys")
	c.addSampleHolds(t)
	require.NotContains(t, runAudit(0, "before").Stderr, "not_enforced")
	c.Run(t, 0, "export", "--output", filepath.Join(directory, "after"))

	for _, caseID := range []string{"first", "second"} {
		c.Run(t, 0, "hold", "remove", "--case", caseID)
	}
	require.Equal(t, allFindings, runAudit(1, "after").Stdout, "the baseline shows that the cluster had holds")
	content, err := os.ReadFile(report)
	require.NoError(t, err)
	require.Contains(t, string(content), `"not_enforced_count": 3`)
	require.Equal(t, 3, strings.Count(string(content), `"status":"not_enforced"`))
	runAudit(0, "after", "--require-enforced=false")
}
