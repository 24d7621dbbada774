package formats

import (
	"context"
	"iter"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/exportjob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/testcluster"
)

// holdsArchive has three nodes with legal holds, their export "full", and its continuous backup "continuous". It exists from feature level 2 on.
const holdsArchive = "holds.tar.gz"

func buildHolds() []hold.Hold {
	return hold.Sort([]hold.Hold{
		{Case: "prefix", Key: []byte("{u}/"), IsPrefix: true}, {Case: "binary", Key: []byte("\xff")}, {Case: "carried", Key: []byte("key"), SourceID: 7},
	})
}

func writeHoldsFixture(t *testing.T, directory string) {
	root, ctx := t.TempDir(), t.Context()
	cluster := startStoredCluster(t, root, nil)
	require.NoError(t, cluster.admin.Init(ctx, 1))
	putRecords(t, cluster.store, map[string]string{"{u}/1": "held"})
	require.NoError(t, cluster.store.AddHolds(ctx, buildHolds()))
	openStore := func(name string) blob.Store {
		store, err := blob.Open(ctx, filepath.Join(root, name), time.Minute)
		require.NoError(t, err)
		return store
	}
	options := exportjob.ExportOptions{Format: archive.FormatNative, CheckBaseLink: func(archive.BaseLink) error { return nil }}
	_, err := exportjob.Export(ctx, cluster.store, openStore("full"), options)
	require.NoError(t, err)
	options.Base, err = archive.OpenComplete(ctx, filepath.Join(root, "full"), time.Minute)
	require.NoError(t, err)
	options.BaseLink, err = options.Base.NewLink(filepath.Join(root, "continuous"))
	require.NoError(t, err)
	followCtx, stopFollowing := context.WithCancel(ctx)
	var follower sync.WaitGroup
	store := openStore("continuous")
	follower.Go(func() { _ = exportjob.FollowExport(followCtx, cluster.store, store, options) }) // It returns the error of followCtx.
	testcluster.WaitUntil(t, "the continuous backup has a state", func() bool {
		_, err := archive.OpenComplete(ctx, filepath.Join(root, "continuous"), time.Minute)
		return err == nil
	})
	stopFollowing()
	follower.Wait()
	cluster.stop()
	runTar(t, "-czf", filepath.Join(directory, holdsArchive), "-C", root, "db1", "db2", "db3", "full", "continuous")
}

func collectHolds(t *testing.T, holds iter.Seq2[hold.Hold, error]) (collected []hold.Hold) {
	for h, err := range holds {
		require.NoError(t, err)
		h.Generation = 0 // The partition has chosen it.
		collected = append(collected, h)
	}
	return collected
}

func TestHoldsStillOpen(t *testing.T) {
	forEachFile(t, holdsArchive, func(t *testing.T, path string) {
		root, expected := t.TempDir(), buildHolds()
		runTar(t, "-xzf", path, "-C", root)
		cluster := startStoredCluster(t, root, nil)
		require.Equal(t, expected, collectHolds(t, cluster.store.ListHolds(t.Context(), kvclient.HoldQuery{Interval: position.All()})))
		require.ErrorIs(t, cluster.store.Delete(t.Context(), []byte("{u}/1")), kvclient.ErrHeld)
		for i := range expected {
			expected[i].SourceID = 0
		}
		for _, name := range []string{"full", "continuous"} {
			export, err := archive.OpenComplete(t.Context(), filepath.Join(root, name), time.Minute)
			require.NoError(t, err)
			require.Equal(t, expected, collectHolds(t, export.ListHolds(t.Context(), position.All())), name)
		}
	})
}
