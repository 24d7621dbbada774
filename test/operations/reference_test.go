package operations

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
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
	requireTools(t, "curl", "jq", "grpcurl")
	for _, page := range []string{"docs/api.md", "docs/cli.md"} {
		cluster := testcluster.Start(t, localcluster.Config{NodeCount: 3, PartitionCount: 1})
		telwick, node := cluster.NewCommand(t.Context()), cluster.Nodes()[0]
		addresses := strings.NewReplacer("127.0.0.1:7400", node.Address, "127.0.0.1:7500", node.HTTPAddress, "telwick ", telwick.Path+" ")
		blocks := regexp.MustCompile("(?s)```console(\n.*?)\n```").FindAllStringSubmatch(readRepositoryFile(t, page), -1)
		require.NotEmpty(t, blocks)
		for _, block := range blocks {
			for _, step := range strings.Split(block[1], "\n$ ")[1:] {
				commandLine, expected, _ := strings.Cut(step, "\n")
				command := exec.CommandContext(t.Context(), "bash", "-o", "pipefail", "-c", "exec 2>&1; "+addresses.Replace(commandLine))
				command.Env = telwick.Env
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

func TestAlertsAndMonitoringPageNameExportedMetrics(t *testing.T) {
	t.Parallel()
	requireTools(t, "promtool")
	runCommand(t, exec.Command("promtool", "check", "rules", "--lint-fatal", filepath.Join(repository, "deploy/alerts.yml")))
	runCommand(t, exec.Command("promtool", "test", "rules", "testdata/alerts_test.yml"))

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
	for _, name := range regexp.MustCompile(`telwick_\w+`).FindAllString(readRepositoryFile(t, "deploy/alerts.yml")+readRepositoryFile(t, "docs/monitoring.md"), -1) {
		// These appear while a job runs (test/jobs checks them), with TLS, and after the first refusal.
		if !strings.HasPrefix(name, "telwick_job_") && name != "telwick_certificate_expiry_timestamp_seconds" && name != "telwick_page_refusals_total" && name != "telwick_request_errors_total" {
			require.Regexp(t, `\n`+name+`(_count)?[ {]`, string(metrics), name)
		}
	}
}

func TestSystemdUnitIsValidAndItsFlagsParse(t *testing.T) {
	t.Parallel()
	requireTools(t, "systemd-analyze")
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
