package catalog

import (
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
)

func TestPruneKeepsTheBasesOfAnExportOutsideTheRootUntilItIsIgnored(t *testing.T) {
	t.Parallel()
	for name, getDirectory := range map[string]func(r *testRoot) string{
		"sibling directory": func(r *testRoot) string { return filepath.Join(r.location, "../increments") },
		"bucket":            func(*testRoot) string { return newBucketURL(t) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newTestRoot(t)
			r.writeChain("a0", "a1")
			r.writeChain("unneeded")
			r.writeChain("newest")
			outside := &testRoot{t: t, location: getDirectory(r)}
			require.NoError(t, r.openExport("a1").AddDependent(t.Context(), outside.getLocation("a2")))
			r.expireAll()
			r.requirePruned("unneeded")

			for ignored, expected := range map[string][]string{outside.getLocation("a"): nil, r.location: nil} {
				names, err := r.prune(func(p *pruner) { p.IgnoredDependents = []string{ignored} })
				require.NoError(t, err)
				require.Equal(t, expected, names)
			}
			names, err := r.prune(func(p *pruner) { p.IgnoredDependents = []string{outside.location} })
			require.NoError(t, err)
			require.Equal(t, []string{"a0", "a1"}, names)
		})
	}
}

// Between any two steps of a prune of a bucket, one with a longer --keep runs, an increment starts, and a third prune marks the base again.
func TestIncrementKeepsItsBaseOrIsRefusedBesideTwoPrunes(t *testing.T) {
	t.Parallel()
	outcomes := map[bool]int{}
	for stepIndex, isReached := int64(1), true; isReached; stepIndex++ {
		r := &testRoot{t: t, location: newBucketURL(t)}
		r.writeChain("base")
		r.writeChain("newest")
		r.expireAll()
		base := r.openExport("base")
		link, err := base.NewLink(r.getLocation("increment"))
		require.NoError(t, err)
		var changeCount atomic.Int64
		var session *archive.Session
		var startErr error
		_, _ = r.prune(withHook(func() error { // It fails if the other prune has interfered.
			if changeCount.Add(1) == stepIndex {
				_, _ = r.prune(func(p *pruner) { p.Keep += time.Hour })
				session = r.startExport("increment", "", archive.Header{Base: link})
				if startErr = base.CheckFileSizes(t.Context()); startErr == nil {
					require.NoError(t, archive.Mark(t.Context(), base.Store))
				}
			}
			return nil
		}))
		if isReached = session != nil; isReached {
			outcomes[startErr == nil]++
		}
		if isReached && startErr == nil {
			r.finishExport(session)
			require.NoError(t, r.checkState("increment", []string{"base", "increment"}), "step %d", stepIndex)
		}
	}
	require.Positive(t, outcomes[true])
	require.Positive(t, outcomes[false])
}
