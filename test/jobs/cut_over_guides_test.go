package jobs

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/testcluster"
)

// A pause of the source ends the copy with exit code 0. The next step of the guide must not take that for its own success.
func TestCutOverGuidesRefuseACopyThatHasEnded(t *testing.T) {
	t.Parallel()
	testcluster.RequireTools(t, "jq")
	for guide, source := range map[string]string{"copy.md": "$TELWICK_ENDPOINTS", "fail-back.md": "$NEW_CLUSTER"} {
		t.Run(guide, func(t *testing.T) {
			t.Parallel()
			var blocks []string
			for _, match := range shellBlock.FindAllStringSubmatch(jobtest.ReadMatchingFiles(t, filepath.Join("..", "..", "docs", guide)), -1) {
				blocks = append(blocks, match[1])
			}
			index := slices.IndexFunc(blocks, func(block string) bool { return strings.Contains(block, "wait ") })
			pause := strings.ReplaceAll(`telwick cluster set read-only on --endpoints "SOURCE"
				wait $!
				telwick cluster set read-only off --endpoints "SOURCE"
				telwick put late value --endpoints "SOURCE"
				sleep 3 # The last report expires or shows a lag, even if that of the exit was lost.
				set +e
			`, "SOURCE", source)
			outputs := runShellBlocks(t, slices.Concat(blocks[:index], []string{pause, blocks[index] + "echo \"exit code $?\"\n"}))
			require.Equal(t, "exit code 1\n", outputs[len(outputs)-1])
		})
	}
}
