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
)

var shellBlock = regexp.MustCompile("(?s)```sh\n(.*?)```")

// TestGuides runs the shell blocks of each guide in order, and requires that every command succeeds.
func TestGuides(t *testing.T) {
	t.Parallel()
	for _, guide := range []string{"backup.md", "audit.md", "copy.md"} {
		t.Run(guide, func(t *testing.T) {
			source, destination := startCluster(t, 3, 2), startCluster(t, 3, 2)
			directory := t.TempDir()
			require.NoError(t, os.Symlink(getBinary(), filepath.Join(directory, "telwick")))
			blocks := shellBlock.FindAllStringSubmatch(readMatchingFiles(t, filepath.Join("..", "..", "docs", guide)), -1)
			require.NotEmpty(t, blocks)
			for _, block := range blocks {
				t.Run("block", func(t *testing.T) {
					command := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", block[1])
					command.Dir = directory
					command.Env = append(os.Environ(), "PATH="+directory+":"+os.Getenv("PATH"),
						"TELWICK_ENDPOINTS="+source.getEndpoints(), "NEW_CLUSTER="+destination.getEndpoints())
					if strings.Contains(block[1], "$BACKUP_URL") {
						command.Env = append(command.Env, "BACKUP_URL="+blobtest.NewURL(t))
					}
					startCommand(t, command).wait(t, 0)
				})
			}
		})
	}
}
