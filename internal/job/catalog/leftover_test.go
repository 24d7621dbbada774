package catalog

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
)

func TestLateFileInADeletedExportBlocksNoPrune(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"segment-barrier-0123456789abcdef", "round-0000-0000000007.json", "round-0000-0000000007-RUN.native"} {
		r := newTestRoot(t)
		r.writeChain("expired")
		r.writeChain("newest")
		r.expireAll()
		r.writeFile("deleted", name, "")
		r.requirePruned("expired")
		require.Equal(t, StateBroken, r.listStates()["deleted"])
	}
}

func TestLateDataFileInADeletedIncrementBlocksNoPrune(t *testing.T) {
	t.Parallel()
	r := newTestRoot(t)
	r.writeChain("expired")
	r.writeChain("newest", "deleted")
	require.NoError(t, r.openExport("newest").AddDependent(t.Context(), r.getLocation("deleted")))
	store := r.openStore("deleted")
	files, err := store.List(t.Context())
	require.NoError(t, err)
	for name := range files {
		if strings.HasSuffix(name, ".json") || strings.HasPrefix(name, "checkpoint") {
			require.NoError(t, store.Delete(t.Context(), name))
		}
	}
	r.writeChain("later")
	r.expireAll()
	r.requirePruned("expired")
	require.Equal(t, map[string]string{"newest": StateFinished, "deleted": StateBroken, "later": StateFinished}, r.listStates())
}

func TestPruneDeletesNothingIfTheListingOfAnIncrementIsNotFound(t *testing.T) {
	t.Parallel()
	server, r := startRootWithExpiredBase(t)
	server.SetFault(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		if strings.HasSuffix(request.URL.Query().Get("prefix"), "/tuesday/") {
			blobtest.WriteError(response, http.StatusNotFound, "NoSuchBucket")
		} else {
			serve(response, request)
		}
	})
	deletedNames, err := r.prune()
	require.Empty(t, deletedNames)
	require.Error(t, err)
}

// emptyListingStore lists no file.
type emptyListingStore struct{ blob.Store }

func (emptyListingStore) List(context.Context) (map[string]int64, error) { return nil, nil }

func TestPruneKeepsTheBaseOfAnIncrementThatItCouldNotDelete(t *testing.T) {
	t.Parallel()
	r := newTestRoot(t)
	r.writeChain("base", "increment")
	r.writeChain("newest")
	r.expireAll()
	deletedNames, err := r.prune(func(p *pruner) {
		p.getStore = func(entry *Entry) blob.Store {
			if entry.IsIncremental() {
				return emptyListingStore{entry.directory.Store}
			}
			return entry.directory.Store
		}
	})
	require.Empty(t, deletedNames)
	require.Error(t, err)
	require.NoError(t, r.checkState("increment", []string{"base", "increment"}))
	r.requirePruned("base", "increment")
}

func TestNotFoundOfAGatewayDoesNotMakeAContinuousBackupLookBroken(t *testing.T) {
	t.Parallel()
	server := blobtest.StartServer(t)
	r := &testRoot{t: t, location: server.NewURL()}
	r.writeChain("base")
	r.writeContinuous("changes", "base")
	var faultCount atomic.Int64
	server.SetFault(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		if strings.HasSuffix(request.URL.Query().Get("prefix"), "/changes/") && faultCount.Add(1) <= 3 {
			http.NotFound(response, request)
		} else {
			serve(response, request)
		}
	})
	require.Equal(t, StateFinished, r.listStates()["changes"])
	require.Greater(t, faultCount.Load(), int64(3))
}
