package backupmodel

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
	"github.com/telwick/telwick/internal/job/encryption"
	"github.com/telwick/telwick/internal/job/exportjob"
	"github.com/telwick/telwick/internal/kvclient"
)

// writeLargeRecords puts recordCount incompressible records of 256 KiB.
func (w *world) writeLargeRecords(prefix string, recordCount int) {
	for index := range recordCount {
		value := make([]byte, 256<<10)
		rand.Read(value)
		_, err := w.Store.Batch(w.ctx, []kvclient.Mutation{{Key: fmt.Append(nil, prefix, index), Value: value}})
		require.NoError(w, err)
	}
}

// exportWithUpdate writes the subject, whose update adds updateRecordCount large records to a pass that has lost its cut.
// It returns the number of reads of the data files of the pass and of the base.
func (w *world) exportWithUpdate(isIncremental bool, updateRecordCount int) int64 {
	var readCount atomic.Int64
	loseCut := sync.OnceFunc(w.deleteCuts)
	addRecords := sync.OnceFunc(func() { w.writeLargeRecords(rand.Text(), updateRecordCount) })
	hookStore := func(store blob.Store) blob.Store {
		return blobtest.HookedStore{Store: store, Hook: func(_ context.Context, request blobtest.Request) error {
			switch isPassFile := strings.HasPrefix(request.Name, "data-0"); {
			case request.Verb == blobtest.VerbCreate && isPassFile:
				loseCut()
			case request.Verb == blobtest.VerbPut && request.Name == "segment-update-01.json":
				addRecords()
				w.deleteCuts()
			case request.Verb == blobtest.VerbGet && isPassFile:
				readCount.Add(1)
			}
			return nil
		}}
	}
	w.restoreSnapshot(subject, nil)
	options := w.newOptions(subject, archive.FormatNative, isIncremental)
	if isIncremental {
		options.Base.Store = hookStore(options.Base.Store)
	}
	_, err := exportjob.Export(w.ctx, w.Store, hookStore(w.openStore(subject)), options)
	require.NoError(w, err)
	return readCount.Load()
}

func TestCountAfterAnUpdateReadsOnlyInProportionToTheUpdate(t *testing.T) {
	t.Parallel()
	for _, isIncremental := range []bool{false, true} {
		t.Run(fmt.Sprint("incremental=", isIncremental), func(t *testing.T) {
			t.Parallel()
			runWorld(t, encryption.OutputKeys{}, func(w *world) {
				w.writeLargeRecords("large", 80)
				w.restoreSnapshot("base", nil)
				w.writeExport("base")
				baseRecordCount, chainLength := 0, int64(1)
				if isIncremental {
					baseRecordCount, chainLength = len(w.readCluster())-holdCount, 2
				}
				require.LessOrEqual(w, w.exportWithUpdate(isIncremental, 1), chainLength, "the check for an empty export reads the first file of each link")
				require.True(w, w.listSubject().LacksRecordCount)

				require.Greater(w, w.exportWithUpdate(isIncremental, 40), chainLength)
				require.EqualValues(w, len(w.readCluster())-holdCount-baseRecordCount, w.listSubject().RecordCount)
			})
		})
	}
}
