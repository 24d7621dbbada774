package operations

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/test/testcluster"
)

// TestConsoleSessions runs each command of the console blocks, and compares its output with the page.
// In expected output, … stands for any text.
func TestConsoleSessions(t *testing.T) {
	t.Parallel()
	testcluster.RequireTools(t, "curl", "jq", "grpcurl")
	for _, page := range []string{"docs/api.md", "docs/changes.md", "docs/cli.md", "docs/cuts.md", "docs/holds.md"} {
		cluster := testcluster.Start(t, localcluster.Config{NodeCount: 3, PartitionCount: 18}) // As in `telwick dev`.
		telwick, node, directory := cluster.NewCommand(t.Context()), cluster.Nodes()[0], t.TempDir()
		addresses := strings.NewReplacer("127.0.0.1:7400", node.Address, "127.0.0.1:7500", node.HTTPAddress, "telwick ", telwick.Path+" ")
		blocks := regexp.MustCompile("(?s)```console(\n.*?)\n```").FindAllStringSubmatch(readRepositoryFile(t, page), -1)
		require.NotEmpty(t, blocks)
		for _, block := range blocks {
			for _, step := range strings.Split(block[1], "\n$ ")[1:] {
				commandLine, expected, _ := strings.Cut(step, "\n")
				command := exec.CommandContext(t.Context(), "bash", "-o", "pipefail", "-c", "exec 2>&1; "+addresses.Replace(commandLine))
				command.Dir, command.Env = directory, telwick.Env
				pattern := "(?s)^" + strings.ReplaceAll(regexp.QuoteMeta(expected), "…", ".*") + "$"
				require.Regexp(t, pattern, strings.TrimSpace(runCommand(t, command)), commandLine)
			}
		}
	}
}

func TestCLIReferenceListsEveryCommand(t *testing.T) {
	t.Parallel()
	cluster, page := testcluster.Start(t, localcluster.Config{NodeCount: 3, SkipInit: true}), readRepositoryFile(t, "docs/cli.md")
	var checkCommand func(path ...string)
	checkCommand = func(path ...string) {
		require.Contains(t, page, "`"+strings.Join(path, " "))
		help := runCommand(t, cluster.NewCommand(t.Context(), append(path, "--help")...))
		_, commands, _ := strings.Cut(help, "Available Commands:\n")
		commands, _, _ = strings.Cut(commands, "\n\n")
		for line := range strings.Lines(commands) {
			if name := strings.Fields(line)[0]; name != "help" && name != "completion" {
				checkCommand(append(path, name)...)
			}
		}
	}
	checkCommand()
}

func TestEveryAlertFiresInItsCaseAndNoOther(t *testing.T) {
	t.Parallel()
	testcluster.RequireTools(t, "promtool")
	for rulesPath, casesPath := range map[string]string{"deploy/alerts.yml": "testdata/alerts_test.yml", "deploy/backup/alerts.yml": "testdata/backup_alerts_test.yml"} {
		runCommand(t, exec.Command("promtool", "check", "rules", "--lint-fatal", filepath.Join(repository, rulesPath)))
		runCommand(t, exec.Command("promtool", "test", "rules", casesPath))
		cases := readRepositoryFile(t, "test/operations/"+casesPath)
		for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(readRepositoryFile(t, rulesPath), -1) {
			require.Contains(t, cases, `{labels: '{alertname="`+match[1]+`"`)
		}
	}
}

func TestAlertsAndMonitoringPageNameExportedMetrics(t *testing.T) {
	t.Parallel()
	testcluster.RequireTools(t, "promtool")
	node := testcluster.Start(t, localcluster.Config{NodeCount: 3}).Nodes()[0]
	var metrics []byte
	for _, path := range []string{"/v1/kv/absent", "/metrics"} {
		response, err := http.Get(node.GetURL(path))
		require.NoError(t, err)
		metrics, err = io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	lint := exec.Command("promtool", "check", "metrics")
	lint.Stdin = strings.NewReader(string(metrics))
	runCommand(t, lint)
	// These appear while a job runs, with TLS, and after the first refusal.
	conditionalNames := []string{
		"telwick_job_progress_ratio", "telwick_job_records_per_second", "telwick_job_processes", "telwick_job_lag_seconds",
		"telwick_certificate_expiry_timestamp_seconds", "telwick_page_refusals_total", "telwick_request_errors_total",
	}
	for _, name := range regexp.MustCompile(`telwick_\w+`).FindAllString(readRepositoryFile(t, "deploy/alerts.yml")+readRepositoryFile(t, "docs/monitoring.md"), -1) {
		if !slices.Contains(conditionalNames, name) {
			require.Regexp(t, `\n`+name+`(_count)?[ {]`, string(metrics), name)
		}
	}
}

func TestSystemdUnitIsValidAndItsFlagsParse(t *testing.T) {
	t.Parallel()
	testcluster.RequireTools(t, "systemd-analyze")
	telwick := testcluster.Start(t, localcluster.Config{NodeCount: 3, SkipInit: true}).NewCommand(t.Context()).Path
	unit := strings.ReplaceAll(readRepositoryFile(t, "deploy/telwick.service"), "/usr/local/bin/telwick", telwick)
	path := filepath.Join(t.TempDir(), "telwick.service")
	require.NoError(t, os.WriteFile(path, []byte(unit), 0o644))
	output, err := exec.Command("systemd-analyze", "verify", path).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NotContains(t, string(output), "telwick.service")

	// With --help, the flags are parsed and no server starts.
	commandLine := regexp.MustCompile(`ExecStart=(.*)`).FindStringSubmatch(unit)[1]
	runCommand(t, exec.Command("bash", "-euc", readRepositoryFile(t, "deploy/telwick.env")+commandLine+" --help"))
}
