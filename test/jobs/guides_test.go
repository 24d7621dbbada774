package jobs

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/blob/blobtest"
	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/testcluster"
)

var (
	shellBlock    = regexp.MustCompile("(?s)```sh\n(.*?)```")
	outputComment = regexp.MustCompile(`# Prints: (.*)`)
)

// TestGuides runs the shell blocks of each guide in one shell. Every command must succeed, and each block must
// print the lines of its "# Prints:" comments, in which … stands for any text.
func TestGuides(t *testing.T) {
	t.Parallel()
	for guide, tools := range map[string][]string{
		"backup.md": nil, "continuous-backup.md": nil, "import.md": nil, "audit.md": nil, "accidental-delete.md": nil,
		"copy.md": {"jq"}, "key-design.md": {"jq"}, "fail-back.md": {"jq"}, "encryption.md": {"age", "age-keygen", "jq"},
	} {
		t.Run(guide, func(t *testing.T) {
			testcluster.RequireTools(t, tools...)
			var blocks []string
			for _, match := range shellBlock.FindAllStringSubmatch(jobtest.ReadMatchingFiles(t, filepath.Join("..", "..", "docs", guide)), -1) {
				blocks = append(blocks, match[1])
			}
			require.NotEmpty(t, blocks)
			for index, output := range runShellBlocks(t, blocks) {
				for _, comment := range outputComment.FindAllStringSubmatch(blocks[index], -1) {
					require.Regexp(t, "(?m)^"+strings.ReplaceAll(regexp.QuoteMeta(comment[1]), "…", ".*")+"$", output, blocks[index])
				}
			}
		})
	}
}

// runShellBlocks runs blocks against two new clusters, and returns the combined output of each.
func runShellBlocks(t *testing.T, blocks []string) []string {
	const separator = "end of the shell block"
	source, destination, directory := jobtest.StartCluster(t, 3, 2), jobtest.StartCluster(t, 3, 2), t.TempDir()
	require.NoError(t, os.Symlink(jobtest.GetBinary(), filepath.Join(directory, "telwick")))
	script := "exec 2>&1; trap 'kill $(jobs -p) 2>/dev/null || true' EXIT\n" + strings.Join(blocks, "printf '"+separator+"'\n")
	command := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", script)
	command.Dir = directory
	command.Env = append(os.Environ(), "PATH="+directory+":"+os.Getenv("PATH"),
		"TELWICK_ENDPOINTS="+source.GetEndpoints(), "NEW_CLUSTER="+destination.GetEndpoints())
	if strings.Contains(script, "$BACKUP_URL") {
		command.Env = append(command.Env, "BACKUP_URL="+blobtest.StartServer(t).NewURL())
	}
	outputs := strings.Split(jobtest.StartCommand(t, command).WaitForExit(t, 0).Stdout, separator)
	require.Len(t, outputs, len(blocks))
	return outputs
}
