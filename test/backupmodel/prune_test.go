package backupmodel

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
	"github.com/telwick/telwick/internal/job/catalog"
	"github.com/telwick/telwick/internal/job/encryption"
	"github.com/telwick/telwick/internal/kvclient"
)

// prune returns the names of the exports that it has deleted, or would delete. Every export has expired.
func (w *world) prune(isDryRun bool) (names []string, err error) {
	err = catalog.Prune(w.Context(), w.root, catalog.PruneOptions{
		Options: catalog.Options{Timeout: timeout}, Keep: time.Second, IsDryRun: isDryRun,
		Report: func(entry *catalog.Entry, keepReason string) {
			if keepReason == "" {
				names = append(names, filepath.Base(entry.Path))
			}
		},
	})
	return names, err
}

// expireExports stops the cluster, which would make the wait expensive.
func (w *world) expireExports() {
	for _, node := range w.Nodes {
		require.NoError(w, node.Stop())
	}
	time.Sleep(2 * kvclient.DefaultMaxCheckpointAge)
}

// The export called "previous" is the newest state, unless the subject is restorable.
func TestPruneAgreesWithVerifyAfterEachKillAndEachDamage(t *testing.T) {
	t.Parallel()
	for name, record := range map[string]func(w *world) []snapshot{
		"increment": func(w *world) []snapshot {
			return w.recordKills(exportKind{format: archive.FormatNative, segmentCount: 2, isIncremental: true})
		},
		"continuous": func(w *world) []snapshot { return []snapshot{w.recordContinuous(0)} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runWorld(t, encryption.OutputKeys{}, func(w *world) {
				time.Sleep(time.Second)
				w.writeExport("previous")
				time.Sleep(time.Second)
				snapshots := record(w)
				require.NoError(w, w.newOptions(subject, archive.FormatNative, true).Base.AddDependent(w.ctx, w.getPath(subject)))
				w.expireExports()
				for index, files := range snapshots {
					damages := []damage{{}}
					if index == len(snapshots)-1 {
						damages = slices.DeleteFunc(files.listDamages(), damage.isHiddenFromListings)
					}
					for _, d := range damages {
						description := fmt.Sprintf("%v of %v", d, files.listNames())
						w.restoreSnapshot(subject, w.applyDamage(files, d))
						_, verifyErr := w.verify()
						names, err := w.prune(true)
						assert.NoError(w, err, description)
						assert.Equal(w, verifyErr == nil, slices.Contains(names, "previous"), "%s: `verify` says %v", description, verifyErr)
						if slices.ContainsFunc(files.listNames(), func(name string) bool { return strings.HasSuffix(name, ".json") }) { // The subject then keeps its base.
							assert.Subset(w, []string{"previous"}, names, description)
						}
					}
				}
			})
		})
	}
}

// The deletions of a prune are concurrent, so a kill or a refusal can leave any one file.
func TestPruneCompletesAfterEachFailedDeletion(t *testing.T) {
	t.Parallel()
	runWorld(t, encryption.OutputKeys{}, func(w *world) {
		kills := w.recordKills(exportKind{format: archive.FormatNative, segmentCount: 2, isIncremental: true})
		time.Sleep(time.Second)
		w.writeExport("newest")
		w.expireExports()
		unfinished := kills[slices.IndexFunc(kills, func(files snapshot) bool { return files["segment-update-02-0000.json"] != nil })]
		base := w.getPath("../base")
		require.NoError(w, os.Rename(w.getPath("base"), base))
		for _, files := range []snapshot{unfinished, kills[len(kills)-1]} {
			for _, name := range files.listNames() {
				require.NoError(w, os.CopyFS(w.getPath("base"), os.DirFS(base)))
				w.restoreSnapshot(subject, files)
				store := w.openStore(subject)
				require.NoError(w, archive.Mark(w.ctx, store))
				markID, err := archive.ReadMarkID(w.ctx, store)
				require.NoError(w, err)
				require.ErrorIs(w, archive.DeleteMarked(w.ctx, blobtest.HookedStore{Store: store, Hook: func(_ context.Context, request blobtest.Request) error {
					if request == (blobtest.Request{Verb: blobtest.VerbDelete, Name: name}) {
						return errKilled
					}
					return nil
				}}, markID), errKilled)
				names, err := w.prune(false)
				require.NoError(w, err, "with %s", name)
				require.ElementsMatch(w, []string{"base", subject}, names, "with %s", name)
			}
		}
	})
}
