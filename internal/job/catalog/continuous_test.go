package catalog

import (
	"context"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/archive/archivetest"
	"github.com/telwick/telwick/internal/job/blob"
)

func TestPruneKeepsAContinuousBackupWhileItIsNewestRecentOrRunning(t *testing.T) {
	t.Parallel()
	r := newTestRoot(t)
	r.writeChain("a0")
	r.writeContinuous("a-changes", "a0")
	r.writeChain("b0", "b1")
	writer := r.writeContinuous("b-changes", "b1")
	r.writeChain("c0")
	require.NoError(t, writer.Commit(t.Context(), time.Now(), time.Now()))
	r.expireAll()
	r.requirePruned("a-changes", "a0", "c0")

	require.NoError(t, writer.Commit(t.Context(), time.Now(), time.Now()))
	r.writeChain("d0")
	r.requirePruned()

	r.expireAll()
	names, err := r.prune(func(p *pruner) {
		p.waitForWriters = func(ctx context.Context) error { return writer.Commit(ctx, r.cutoff.Add(-time.Hour), time.Time{}) }
	})
	require.NoError(t, err)
	require.Empty(t, names)
	require.NoError(t, r.checkState("b-changes", []string{"b0", "b1", "b-changes"}))

	r.requirePruned("b-changes", "b0", "b1")
	require.Error(t, writer.Commit(t.Context(), time.Now(), time.Now()))
}

func TestContinuousBackupWithoutARecentWholeStateSupersedesNothing(t *testing.T) {
	t.Parallel()
	r := newTestRoot(t)
	r.writeChain("base")
	startTime := time.Now()
	r.writeChain("newest")
	for _, name := range []string{"lost-commit", "lost-changes"} {
		r.writeContinuous(name, "base")
	}
	r.deleteFiles("lost-commit", "round-0000-0000000000.json")
	r.deleteFiles("lost-changes", "round-0000-0000000001-")
	require.NoError(t, r.startContinuous("one-of-two-segments", "base", 2).Commit(t.Context(), time.Now(), time.Now()))
	require.NoError(t, r.startContinuous("lagging", "base", 0).Commit(t.Context(), startTime, time.Now()))
	r.expireAll()
	r.requirePruned()
	require.Equal(t, map[string]string{
		"base": StateFinished, "newest": StateFinished, "lagging": StateFinished, "one-of-two-segments": StateUnfinished,
		"lost-commit": StateBroken, "lost-changes": StateBroken,
	}, r.listStates())

	r.writeFile("lagging", "continuous.json", "{")
	r.requirePruned() // The first prune has added a back reference.
	r.deleteFiles("base", "dependent-")
	_, err := r.prune()
	require.ErrorContains(t, err, "any export may be its base")
}

func TestExportThatStartedBeforeAnotherEndedDoesNotSupersedeIt(t *testing.T) {
	t.Parallel()
	r := newTestRoot(t)
	// The merge of a stale state has such times too.
	slow := r.startExport("slow", "", archive.Header{})
	r.writeChain("complete")
	r.finishExport(slow)
	r.expireAll()
	r.requirePruned()

	r.writeChain("later")
	r.requirePruned("complete", "slow")
}

func TestContinuousBackupWithADamagedRoundSupersedesNothing(t *testing.T) {
	t.Parallel()
	r := newTestRoot(t)
	r.writeChain("base")
	r.writeChain("newest")
	writer := r.writeContinuous("changes", "base")
	for range 8 {
		require.NoError(t, writer.Commit(t.Context(), time.Now(), time.Now()))
	}
	r.writeFile("changes", "round-0000-0000000007.json", "")
	r.expireAll()
	r.requirePruned()
	require.Equal(t, StateBroken, r.listStates()["changes"])
}

func TestContinuousBackupWithoutItsHeaderKeepsItsBase(t *testing.T) {
	t.Parallel()
	r := newTestRoot(t)
	r.writeChain("base")
	r.writeContinuous("changes", "base")
	r.writeChain("newest")
	r.deleteFiles("changes", archive.ContinuousName)
	r.expireAll()
	deletedNames, err := r.prune()
	require.Empty(t, deletedNames)
	require.Equal(t, StateBroken, r.listStates()["changes"])
	require.ErrorContains(t, err, "any export may be its base")
}

func TestContinuousBackupWithADamagedLastRoundOrHeaderSupersedesNothing(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]struct{ pattern, replacement string }{
		"round-0000-0000000001.json": {`("content":\s*")....`, "${1}AAAA"},
		archive.ContinuousName:       {`("start_time":\s*")2`, "${1}1"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newTestRoot(t)
			r.writeChain("base")
			r.writeChain("newest")
			r.writeContinuous("changes", "base")
			content, err := blob.ReadFile(t.Context(), r.openStore("changes"), name)
			require.NoError(t, err)
			content = archivetest.RemoveChecksum(content) // A header that fails its checksum is as good as lost.
			r.writeFile("changes", name, regexp.MustCompile(damage.pattern).ReplaceAllString(string(content), damage.replacement))
			r.expireAll()
			r.requirePruned()
			require.Equal(t, StateBroken, r.listStates()["changes"])
		})
	}
}
