package backupmodel

import (
	"context"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/interruption"
	"github.com/telwick/telwick/internal/base/ratelimit"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/job/encryption"
	"github.com/telwick/telwick/internal/job/exportjob"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/testcluster"
)

// The loss of the cut cancels a download of the base, and so aborts a file whose fragments are committed but still staged.
func TestIncrementInAVersionedBucketPublishesTheFragmentsOfAnAbortedFile(t *testing.T) {
	t.Parallel()
	runWorld(t, encryption.OutputKeys{}, func(w *world) {
		w.restoreSnapshot("base", nil)
		const baseFileCount = 40 // Each page then needs another download.
		for index := range baseFileCount {
			options := w.newOptions("base", archive.FormatNative, false)
			options.Segment, options.NoWait = segment.Segment{Index: index, Count: baseFileCount}, true
			_, err := exportjob.Export(w.ctx, w.Store, w.openStore("base"), options)
			require.NoError(w, err)
		}
		w.writeKeys(8 * keyCount)
		options := w.newOptions(subject, archive.FormatNative, true)
		options.Workers, options.Limiter = 2, ratelimit.New(0.5)
		hasFragment := make(chan struct{})
		reportFragment, isStalled := sync.OnceFunc(func() { close(hasFragment) }), make(chan struct{}, 1)
		options.Base.Store = blobtest.HookedStore{Store: options.Base.Store, Hook: func(ctx context.Context, request blobtest.Request) error {
			select {
			case <-hasFragment:
			default:
				return nil
			}
			if request.Verb != blobtest.VerbGet || len(isStalled) > 0 {
				return nil
			}
			isStalled <- struct{}{}
			time.Sleep(2 * time.Second) // A checkpoint commits the fragment.
			w.deleteCuts()
			<-ctx.Done()
			return interruption.GetError(ctx)
		}}
		_, err := exportjob.Export(w.ctx, w.Store, blobtest.HookedStore{Store: w.openStore(subject), IsVersioned: true, Hook: func(_ context.Context, request blobtest.Request) error {
			if request.Verb == blobtest.VerbStage && strings.HasPrefix(request.Name, "data-") {
				reportFragment()
			}
			return nil
		}}, options)
		require.NoError(w, err)
		require.NotEmpty(w, isStalled)
		stored, err := w.verify()
		require.NoError(w, err)
		require.Equal(w, w.readCluster(), stored)
	})
}

// A pass that has lost a file is repeated, which voids the update. That may be the only copy of writes which the cluster has lost since.
func TestVoidedUpdateIsKeptIfTheClusterHasLostItsWrites(t *testing.T) {
	t.Parallel()
	runWorld(t, encryption.OutputKeys{}, func(w *world) {
		kind := exportKind{format: archive.FormatNative}
		loseCuts := w.prepareLostCuts(kind)
		restoreDisks := (&recoverytest.Cluster{Cluster: w.Cluster}).SnapshotDisks()
		w.writeExport("proof-of-readiness")
		p := w.startExport(kind, 0, processOptions{beforeRequest: loseCuts, pause: func(_ int, request blobtest.Request) bool {
			return request.Name == "segment-update-02.json"
		}})
		<-p.hasStopped
		files := w.takeSnapshot()
		p.kill()
		require.Error(w, p.waitForEnd())
		names := files.listNames()
		delete(files, names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "data-0") })])
		w.restoreSnapshot(subject, files)
		restoreDisks()
		w.writeExport("proof-of-restore")

		require.ErrorAs(w, w.runExport(kind, nil)[0], new(*continuity.RollbackError))
		updateNames := slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "data-1") })
		require.NotEmpty(w, updateNames)
		require.Subset(w, w.takeSnapshot().listNames(), updateNames)
	})
}

// Of many running segments, one deletes a listed checkpoint during each attempt to read them.
func TestRunningExportIsNotListedAsBroken(t *testing.T) {
	t.Parallel()
	runWorld(t, encryption.OutputKeys{}, func(w *world) {
		p := w.startExport(exportKind{format: archive.FormatNative, segmentCount: 2}, 0, processOptions{pause: func(_ int, request blobtest.Request) bool {
			return request == blobtest.Request{Verb: blobtest.VerbPut, Name: "segment-0000.json"}
		}})
		<-p.hasStopped
		summary, err := archive.Summarize(w.ctx, blobtest.HookedStore{Store: w.openStore(subject), Hook: func(_ context.Context, request blobtest.Request) error {
			if request.Name == "checkpoint-100000000000001.json" {
				return fs.ErrNotExist
			}
			return nil
		}}, nil)
		p.kill()
		require.Error(w, p.waitForEnd())
		require.NoError(w, err)
		require.NoError(w, summary.Problem)
		require.Positive(w, summary.RecordCount)
	})
}

func TestUpdatedExportHasNoRecordCountIfItsWriterCannotDecryptIt(t *testing.T) {
	t.Parallel()
	key := testcluster.GenerateKeyPair(t)
	recipients := encryption.Recipients{key.Recipient}
	jobKey, err := encryption.GenerateJobKey(recipients)
	require.NoError(t, err)
	runWorld(t, encryption.OutputKeys{Recipients: recipients, JobRecipients: jobKey.ListRecipients(), Identities: jobKey}, func(w *world) {
		w.recordKills(exportKind{format: archive.FormatNative})
		require.True(w, w.listSubject().LacksRecordCount)

		w.keys.Identities[key.Recipient] = key.Identity
		w.recordKills(exportKind{format: archive.FormatNative})
		require.Positive(w, w.listSubject().RecordCount)
	})
}
