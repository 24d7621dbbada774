package catalog

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
)

func isLastRoundName(name string) bool { return strings.Contains(name, "-last-") }

// The prune of release 0.4.0 deletes every other file.
func TestPruneDeletesAContinuousBackupThatHasOnlyItsLastRoundFile(t *testing.T) {
	t.Parallel()
	r := newTestRoot(t)
	r.writeChain("base")
	r.writeContinuous("changes", "base")
	for _, name := range r.listFiles("changes") {
		if !isLastRoundName(name) {
			r.deleteFiles("changes", name)
		}
	}
	require.Len(t, r.listFiles("changes"), 1)
	r.expireAll()
	r.requirePruned("changes")
	require.NoDirExists(t, r.getLocation("changes"))
}

func TestListingOfOnlyTheLastRoundFileMakesNoRemnantOfAnIntactBackup(t *testing.T) {
	t.Parallel()
	r := newTestRoot(t)
	r.writeChain("base")
	r.writeContinuous("changes", "base")
	listing := map[string]int64{}
	for _, name := range r.listFiles("changes") {
		if isLastRoundName(name) {
			listing[name] = 0
		}
	}
	require.Len(t, listing, 1)
	summary, err := archive.Summarize(t.Context(), r.openStore("changes"), listing)
	require.NoError(t, err)
	require.NoError(t, summary.Problem)
}
