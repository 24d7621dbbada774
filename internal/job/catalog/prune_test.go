package catalog

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
)

func TestListAndPruneOnEachStore(t *testing.T) {
	t.Parallel()
	blobtest.RunOnEachStore(t, func(t *testing.T, location string) {
		r := &testRoot{t: t, location: location}
		r.writeChain("2030/a 0", "2030/a%1")
		r.writeChain("b0", "2031/b1")
		r.writeFile(".", "manifest.json", `{"name": "of another program"}`)
		r.writeFile("2030/a 0", "data-00000001-000001.native.sha256", "foreign")
		r.writeFile("2030/a 0", "catchup-0123456789abcdef-notes", "foreign")
		r.writeFile("2030/a%1/scratch", "manifest.json", "foreign")
		r.expireAll()
		r.startExport("b2", "2031/b1", archive.Header{})
		r.writeChain("c0")

		entries, err := List(t.Context(), location, Options{Timeout: testTimeout})
		require.NoError(t, err)
		var rows [][]string
		for _, entry := range entries {
			rows = append(rows, []string{entry.Path, entry.GetKind(), entry.GetState(), entry.BasePath})
			require.EqualValues(t, 1, entry.RecordCount)
		}
		require.Equal(t, [][]string{
			{r.getLocation("2030/a 0"), "full", "finished", ""},
			{r.getLocation("2030/a%1"), "incremental", "finished", r.getLocation("2030/a 0")},
			{r.getLocation("b0"), "full", "finished", ""},
			{r.getLocation("2031/b1"), "incremental", "finished", r.getLocation("b0")},
			{r.getLocation("b2"), "incremental", "unfinished", r.getLocation("2031/b1")},
			{r.getLocation("c0"), "full", "finished", ""},
		}, rows)

		files := r.listFiles("2030/a%1")
		names, err := r.prune(func(p *pruner) { p.IsDryRun = true })
		require.NoError(t, err)
		require.Equal(t, []string{"2030/a 0", "2030/a%1"}, names)
		require.Equal(t, files, r.listFiles("2030/a%1"))

		r.requirePruned("2030/a 0", "2030/a%1")
		require.Equal(t, []string{"catchup-0123456789abcdef-notes", "data-00000001-000001.native.sha256"}, r.listFiles("2030/a 0"))
		require.Equal(t, []string{"manifest.json"}, r.listFiles("2030/a%1/scratch"))
		require.Contains(t, r.listFiles("."), "manifest.json")
	})
}

func TestPruneKeepsTheNewestRestorableStateOfEachClusterAndPrefix(t *testing.T) {
	t.Parallel()
	r := newTestRoot(t)
	r.finishExport(r.startExport("other-cluster", "", archive.Header{ClusterID: "2"}))
	r.finishExport(r.startExport("old-prefix", "", archive.Header{Prefix: []byte("p")}))
	r.writeChain("old")
	r.writeChain("a0", "a1")
	r.finishExport(r.startExport("narrow-prefix", "", archive.Header{Prefix: []byte("pq")}))
	r.finishExport(r.startExport("new-prefix", "", archive.Header{Prefix: []byte("p")}))
	r.writeChain("truncated", "above-truncated")
	r.writeFile("truncated", "data-00000001-000001.native", "")
	r.startExport("unfinished", "", archive.Header{})
	r.expireAll()
	r.requirePruned("narrow-prefix", "old", "old-prefix")
	require.Equal(t, StateBroken, r.listStates()["above-truncated"])
	require.NoDirExists(t, r.getLocation("old"))
}

func TestExportFromTheFutureSupersedesNothing(t *testing.T) {
	t.Parallel()
	r := newTestRoot(t)
	r.writeChain("old")
	r.writeChain("newest")
	r.expireAll()
	r.writeChain("future")
	names, err := r.prune(func(p *pruner) { p.Keep, p.getTime = time.Nanosecond, func() time.Time { return r.cutoff } })
	require.NoError(t, err)
	require.Equal(t, []string{"old"}, names)
}

func TestPruneKeepsBasesThatWereRenamedMovedOrCopied(t *testing.T) {
	t.Parallel()
	r, outside := newTestRoot(t), t.TempDir()
	r.writeChain("unneeded")
	r.writeChain("a0", "a1", "a2", "a3")
	r.expireAll()
	r.finishExport(r.startExport("a4", "a3", archive.Header{}))
	require.NoError(t, os.CopyFS(r.getLocation("copies/a3"), os.DirFS(r.getLocation("a3"))))
	require.NoError(t, os.Rename(r.getLocation("a0"), r.getLocation("renamed")))
	require.NoError(t, os.Rename(r.getLocation("a1"), r.getLocation("copies/moved")))
	require.NoError(t, os.Rename(r.getLocation("a2"), filepath.Join(outside, "a2")))

	require.Equal(t, StateBroken, r.listStates()["a4"])
	r.requirePruned() // Any earlier export may be the base of the missing one.
	names, err := r.prune(func(p *pruner) { p.BaseDirectories = []string{outside} })
	require.NoError(t, err)
	require.Equal(t, []string{"unneeded"}, names)
	require.NoError(t, r.checkState("a4", []string{"a0", "a1", "a2", "a3", "a4"}, outside, r.location, r.getLocation("copies")))
}

func TestPruneFollowsAChainThatLeavesTheRoot(t *testing.T) {
	t.Parallel()
	r := newTestRoot(t)
	r.location = r.getLocation("root")
	r.writeChain("unneeded")
	r.writeChain("a0", "../a1", "a2")
	r.expireAll()
	r.requirePruned("unneeded")
	r.writeChain("b0")
	r.requirePruned("a0", "a2")
	require.FileExists(t, r.getLocation("../a1/manifest.json"))
}

func TestPruneKeepsWhatSymbolicLinksLeadTo(t *testing.T) {
	t.Parallel()
	r := newTestRoot(t)
	r.location = r.getLocation("root")
	r.writeChain("unneeded")
	r.writeChain("held0", "held1")
	r.writeChain("file-target")
	r.writeChain("../volume/expired")
	r.writeChain("a0", "../volume/a1")
	r.writeChain("newest")
	r.writeChain("../later")
	for name, target := range map[string]string{
		"hold": "held1", "file": "file-target/data-00000001-000001.native", "volume": "../volume", "later": "../later", "cycle": ".", "dangling": "absent",
	} {
		require.NoError(t, os.Symlink(target, r.getLocation(name)))
	}
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(r.location, link))
	r.location = link
	r.expireAll()
	r.requirePruned("unneeded")
	require.NoError(t, r.checkState("../volume/a1", []string{"a0", "../volume/a1"}))
}

func TestPruneKeepsExportsBelowALinkedDirectory(t *testing.T) {
	t.Parallel()
	r := newTestRoot(t)
	for _, name := range []string{"march/04", "march/05/full", "march-unlinked", "newest"} {
		r.writeChain(name)
	}
	require.NoError(t, os.Symlink("march", r.getLocation("hold")))
	r.expireAll()
	r.requirePruned("march-unlinked")
}

func TestPruneKeepsBrokenExportsAndTheirBases(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*testRoot, string){
		"lost data file":   func(r *testRoot, name string) { r.deleteFiles(name, "data-00000001-000001") },
		"lost manifest":    func(r *testRoot, name string) { r.deleteFiles(name, "manifest.json") },
		"damaged manifest": func(r *testRoot, name string) { r.writeFile(name, "manifest.json", `{"format_ver`) },
		"newer format":     func(r *testRoot, name string) { r.writeFile(name, "manifest.json", `{"format_version": 99}`) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newTestRoot(t)
			r.writeChain("unneeded")
			r.writeChain("a0", "a1")
			r.writeChain("full")
			r.writeChain("newest")
			r.expireAll()
			damage(r, "a1")
			damage(r, "full")
			r.deleteFiles("full", "manifest-copy")
			r.requirePruned("unneeded")
			require.Equal(t, map[string]string{"a0": StateFinished, "a1": StateBroken, "full": StateBroken, "newest": StateFinished}, r.listStates())
		})
	}
}

func TestPruneDeletesNothingWhileABaseIsUnknown(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*testRoot){
		"no manifest":        func(r *testRoot) { r.deleteFiles("a1", "manifest") },
		"damaged checkpoint": func(r *testRoot) { r.writeFile("a2", "checkpoint-00000001.json", "{}") },
		"no permission": func(r *testRoot) {
			if os.Getuid() == 0 {
				r.t.Skip("root reads every directory")
			}
			require.NoError(r.t, os.Chmod(r.getLocation("a1"), 0))
			r.t.Cleanup(func() { require.NoError(r.t, os.Chmod(r.getLocation("a1"), 0o700)) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newTestRoot(t)
			r.writeChain("a0", "a1")
			r.writeChain("newest")
			r.expireAll()
			damage(r)
			_, err := r.prune()
			require.ErrorContains(t, err, "any export may be its base")
			require.NoError(t, r.checkState("a0", []string{"a0"}))
		})
	}
}

func TestPruneDeletesAnUnfinishedExportOnlyIfItIsAbandoned(t *testing.T) {
	t.Parallel()
	r := newTestRoot(t)
	r.writeChain("a0")
	r.writeChain("b0")
	r.writeChain("merge-input")
	running := r.startExport("running", "a0", archive.Header{})
	r.startExport("silent", "b0", archive.Header{})
	merge, _, err := r.openExport("merge-input").StartMerge(t.Context(), r.openStore("merge"), "")
	require.NoError(t, err)
	defer merge.Close()
	r.writeChain("newest")
	r.expireAll()

	names, err := r.prune(func(p *pruner) {
		p.Keep, p.getTime = time.Second, func() time.Time { return r.cutoff.Add(19 * time.Hour) }
	})
	require.NoError(t, err)
	require.Empty(t, names, "each can still be resumed")
	names, err = r.prune(func(p *pruner) {
		p.waitForWriters = func(ctx context.Context) error {
			require.NoError(t, merge.Commit(ctx, nil))
			return running.Commit(ctx, nil)
		}
	})
	require.NoError(t, err)
	require.Equal(t, []string{"b0", "silent"}, names)
	r.finishExport(running)
	require.NoError(t, r.checkState("running", []string{"a0", "running"}))
}

func TestPruneRefusesImplausibleRoots(t *testing.T) {
	t.Parallel()
	r := newTestRoot(t)
	r.writeChain("a0")
	lock, err := r.openStore(".").Lock()
	require.NoError(t, err)
	defer lock.Close()
	for location, expectedError := range map[string]string{
		r.location: "another prune", r.getLocation("a0"): "is itself an export", r.getLocation("absent"): "not an existing",
		r.getLocation("a0/manifest.json"): "not an existing", "": "empty", "s3:/bucket": "does not look like",
	} {
		_, err := (&testRoot{t: t, location: location}).prune()
		require.ErrorContains(t, err, expectedError)
	}
	require.NoDirExists(t, r.getLocation("absent"))
}

// startRootWithExpiredBase returns a root in which only the increment "tuesday" keeps "monday".
func startRootWithExpiredBase(t *testing.T) (*blobtest.Server, *testRoot) {
	server := blobtest.StartServer(t)
	r := &testRoot{t: t, location: server.NewURL()}
	r.writeChain("monday")
	r.expireAll()
	r.finishExport(r.startExport("tuesday", "monday", archive.Header{}))
	r.writeChain("wednesday")
	return server, r
}

func omitIncrementFromListings(server *blobtest.Server) {
	omittedEntry := regexp.MustCompile(`<CommonPrefixes><Prefix>[^<]*/tuesday/</Prefix></CommonPrefixes>`)
	server.SetFault(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		if !request.URL.Query().Has("list-type") {
			serve(response, request)
			return
		}
		recorder := httptest.NewRecorder()
		serve(recorder, request)
		fmt.Fprint(response, omittedEntry.ReplaceAllString(recorder.Body.String(), ""))
	})
}

func TestPruneKeepsTheBaseOfAnIncrementThatListingsOmit(t *testing.T) {
	t.Parallel()
	for name, addReference := range map[string]func(*testRoot){
		"by the writer": func(r *testRoot) {
			require.NoError(r.t, r.openExport("monday").AddDependent(r.t.Context(), r.getLocation("tuesday")))
		},
		"by an earlier prune": func(r *testRoot) { r.requirePruned() },
	} {
		t.Run(name, func(t *testing.T) {
			server, r := startRootWithExpiredBase(t)
			addReference(r)
			omitIncrementFromListings(server)
			r.requirePruned()
			require.NoError(t, r.checkState("tuesday", []string{"monday", "tuesday"}))
			r.expireAll()
			r.requirePruned("monday", "tuesday")
			require.Empty(t, r.listFiles("monday"))
		})
	}
}

func TestPruneDeletesNothingAfterAFalseEmptyListing(t *testing.T) {
	t.Parallel()
	const emptyListing = "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"
	for name, test := range map[string]struct {
		listing        string
		failsDownloads bool
	}{
		"truncated":               {listing: `<?xml version="1.0" encoding="UTF-8"?>`},
		"well-formed":             {listing: emptyListing},
		"well-formed with errors": {emptyListing, true},
	} {
		t.Run(name, func(t *testing.T) {
			server, r := startRootWithExpiredBase(t)
			server.SetFault(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
				switch {
				case strings.HasSuffix(request.URL.Query().Get("prefix"), "/tuesday/"):
					fmt.Fprint(response, test.listing)
				case test.failsDownloads && strings.Contains(request.URL.Path, "/tuesday/"):
					blobtest.WriteError(response, http.StatusInternalServerError, "InternalError")
				default:
					serve(response, request)
				}
			})
			deletedNames, err := r.prune(func(p *pruner) { p.Timeout = time.Second })
			require.Error(t, err)
			require.Empty(t, deletedNames)
			server.SetFault(nil)
			r.requirePruned()
		})
	}
}
