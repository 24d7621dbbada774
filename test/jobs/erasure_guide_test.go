package jobs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/testcluster"
)

func TestErasureGuideDeletesOnlyKeysWithThePrefix(t *testing.T) {
	t.Parallel()
	testcluster.RequireTools(t, "jq")
	blocks := []string{`
		jq -nc '{key: ("{u7}/a b", "{u7}/\"", "{u7}/\nother", "{u7}/\u0000other", "{u70}/a", "other"), value: "v"}' | telwick import -
		telwick copy --to "$NEW_CLUSTER" --checkpoint first-pass.json
	`}
	for _, match := range shellBlock.FindAllStringSubmatch(jobtest.ReadMatchingFiles(t, "../../docs/erasure.md"), -1) {
		blocks = append(blocks, match[1])
	}
	outputs := runShellBlocks(t, append(blocks, `
		telwick diff backups/after-erasure "telwick://$NEW_CLUSTER"
		telwick scan --keys-only | jq -sc 'map(.key) | sort'
	`))
	require.Contains(t, outputs[len(blocks)], `["other","{u70}/a"]`)
}
