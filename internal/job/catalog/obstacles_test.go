package catalog

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
)

func TestPruneRefusesAHostWhoseClockIsAhead(t *testing.T) {
	t.Parallel()
	blobtest.RunOnEachStore(t, func(t *testing.T, location string) {
		r := &testRoot{t: t, location: location}
		r.writeChain("old")
		r.writeChain("newest")
		r.expireAll()
		deletedNames, err := r.prune(func(p *pruner) { p.getHostTime = func() time.Time { return time.Now().Add(8 * time.Hour) } })
		require.ErrorContains(t, err, "the clock of this host")
		require.Empty(t, deletedNames)
		r.requirePruned("old")
	})
}

func TestExportThatCannotBeDeletedKeepsOnlyItsBases(t *testing.T) {
	t.Parallel()
	for _, refusedMethod := range []string{http.MethodPut, http.MethodDelete} {
		server := blobtest.StartServer(t)
		r := &testRoot{t: t, location: server.NewURL()}
		r.writeChain("a0", "a1", "locked")
		r.writeChain("b0", "b1")
		r.writeChain("newest")
		r.expireAll()
		server.SetFault(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
			if request.Method == refusedMethod && strings.Contains(request.URL.Path, "/locked/") {
				blobtest.WriteError(response, http.StatusForbidden, "AccessDenied")
			} else {
				serve(response, request)
			}
		})
		deletedNames, err := r.prune()
		require.ErrorContains(t, err, "AccessDenied")
		require.Equal(t, []string{"b0", "b1"}, deletedNames, refusedMethod)
		require.NoError(t, r.checkState("locked", []string{"a0", "a1", "locked"}))
		server.SetFault(nil)
		r.requirePruned("a0", "a1", "locked")
	}
}

func TestSnapshotDirectoriesAndEarlierNamesAreNotSearched(t *testing.T) {
	t.Parallel()
	r := newTestRoot(t)
	r.writeChain("2031-01", "2031-02")
	require.NoError(t, os.CopyFS(r.getLocation(".snapshot/daily.0/2031-01"), os.DirFS(r.getLocation("2031-01"))))
	require.Equal(t, map[string]string{"2031-01": StateFinished, "2031-02": StateFinished}, r.listStates())

	entries, err := List(t.Context(), r.location, Options{Timeout: testTimeout, FirstName: "2031-02"})
	require.NoError(t, err)
	require.Len(t, entries, 1)
	require.Equal(t, []string{r.getLocation("2031-02"), StateFinished}, []string{entries[0].Path, entries[0].GetState()})
}

func TestDeletedObjectsThatStayListedBlockNoPrune(t *testing.T) {
	t.Parallel()
	server := blobtest.StartServer(t)
	r := &testRoot{t: t, location: server.NewURL()}
	r.writeChain("deleted")
	r.writeChain("expired")
	r.writeChain("newest")
	r.expireAll()
	server.SetFault(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		if strings.Contains(request.URL.Path, "/deleted/") {
			blobtest.WriteError(response, http.StatusNotFound, "NoSuchKey")
		} else {
			serve(response, request)
		}
	})
	r.requirePruned("expired")
	require.Equal(t, map[string]string{"newest": StateFinished}, r.listStates())
}

func TestListReadsEachDirectoryOnce(t *testing.T) {
	t.Parallel()
	server := blobtest.StartServer(t)
	r := &testRoot{t: t, location: server.NewURL()}
	r.writeChain("base")
	r.writeContinuous("changes", "base")
	server.TakeRequestCounts()
	require.Equal(t, map[string]string{"base": StateFinished, "changes": StateFinished}, r.listStates())
	const rootProbeCount, directoryCount = 1, 3
	require.Equal(t, rootProbeCount+directoryCount, server.TakeRequestCounts()["GET listing"])
}

func TestConcurrentWritersEachGetOneBackReference(t *testing.T) {
	t.Parallel()
	blobtest.RunOnEachStore(t, func(t *testing.T, location string) {
		r := &testRoot{t: t, location: location}
		r.writeChain("base")
		base, err := blob.OpenDirectory(t.Context(), r.getLocation("base"), testTimeout)
		require.NoError(t, err)
		var writers sync.WaitGroup
		var expected []string
		for index := range 4 {
			dependent := r.getLocation(fmt.Sprint("increment ", index))
			expected = append(expected, dependent)
			for range 2 {
				writers.Go(func() {
					if err := archive.AddDependent(t.Context(), base, dependent); err != nil {
						t.Error(err)
					}
				})
			}
		}
		writers.Wait()
		actual, err := archive.ReadDependents(t.Context(), base)
		require.NoError(t, err)
		require.ElementsMatch(t, expected, actual)
	})
}

func TestLinksWithoutATargetHideNoExport(t *testing.T) {
	t.Parallel()
	for _, target := range []string{"absent", "note.txt/child", "link"} {
		for _, directory := range []string{".", "increment"} {
			r := newTestRoot(t)
			r.writeChain("expired")
			r.writeChain("base")
			r.writeChain("newest")
			r.expireAll()
			r.finishExport(r.startExport("increment", "base", archive.Header{}))
			r.writeFile(directory, "note.txt", "")
			require.NoError(t, os.Symlink(target, r.getLocation(directory)+"/link"))
			deletedNames, err := r.prune()
			require.NoError(t, err, "a link to %s in %s", target, directory)
			require.Equal(t, []string{"expired", "newest"}, deletedNames, "a link to %s in %s", target, directory)
			require.NoError(t, r.checkState("increment", []string{"base", "increment"}))
		}
	}
}

func TestUnusableBackReferenceBreaksNoExport(t *testing.T) {
	t.Parallel()
	for name, reference := range map[string]struct {
		content string
		mode    os.FileMode
	}{
		"zeros":           {"\x00\x00\x00", 0o600},
		"long name":       {strings.Repeat("x", 300), 0o600},
		"of another user": {"../increment", 0}, // Root can read it.
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newTestRoot(t)
			r.writeChain("base")
			r.writeFile("base", "dependent-0", reference.content)
			require.NoError(t, os.Chmod(r.getLocation("base/dependent-0"), reference.mode))
			r.finishExport(r.startExport("increment", "base", archive.Header{}))
			require.NoError(t, r.openExport("base").AddDependent(t.Context(), r.getLocation("increment")))
			require.Equal(t, map[string]string{"base": StateFinished, "increment": StateFinished}, r.listStates())
			r.writeChain("newest")
			r.expireAll()
			r.requirePruned("base", "increment")
		})
	}
}
