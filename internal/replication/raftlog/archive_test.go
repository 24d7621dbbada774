package raftlog

import (
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func newAbsenceRetention(addresses ...int64) Retention {
	return Retention{AbsenceAddresses: addresses, MaxSize: math.MaxInt64, MaxEntryCount: math.MaxInt32}
}

// appendWithRetention adds size bytes of applied entries to the test group, and reclaims the log meanwhile.
func appendWithRetention(t *testing.T, log *Log, size int64, retention Retention) {
	group := log.OpenGroup(testGroupID)
	for endAddress := log.writer.endAddress + size; log.writer.endAddress < endAddress; {
		appendAndSync(t, group, 4)
		group.SetDurableApplied(group.getLastIndex())
		log.RetainEntries(retention)
		require.False(t, log.ReclaimApplied())
	}
	require.NoError(t, log.Sync())
	synctest.Wait()
}

func TestArchiveIsReadableAndCostsARestartNoReplay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		log := requireOpen(t, disk)
		appendWithRetention(t, log, 20*testRetainedSize, newAbsenceRetention(0))
		group := log.OpenGroup(testGroupID)
		lastIndex := group.getLastIndex()
		expected := model{testGroupID: {entries: newEntries(1, 1, int(lastIndex), 500)}}
		require.NoError(t, expected.compare(log))
		require.Less(t, log.GetSize(), int64(2*testRetainedSize))
		storedBaseIndex, image := group.GetStoredBaseIndex(), disk.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, log.Close())

		var archiveReadCount atomic.Int64
		log = requireOpen(t, errorfs.Wrap(image, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, spareSuffix) {
				archiveReadCount.Add(1)
			}
			return nil
		})))
		defer log.Close()
		require.Zero(t, archiveReadCount.Load())
		require.Equal(t, storedBaseIndex, log.OpenGroup(testGroupID).baseIndex)
		require.Equal(t, lastIndex, log.OpenGroup(testGroupID).getLastIndex())
		require.Less(t, measureDirectory(t, image), int64(3*testRetainedSize))
	})
}

func TestArchiveStaysWithinEachBound(t *testing.T) {
	const maxSize = 8 * testRetainedSize
	for name, restrict := range map[string]func(*Log, *Retention){
		"size":    func(_ *Log, retention *Retention) { retention.MaxSize = maxSize },
		"entries": func(_ *Log, retention *Retention) { retention.MaxEntryCount = maxSize / 550 },
		"files":   func(log *Log, _ *Retention) { log.maxArchivedFiles = 8 * 6 },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := vfs.NewMem()
				log, retention := requireOpen(t, disk), newAbsenceRetention(0)
				defer log.Close()
				restrict(log, &retention)
				appendWithRetention(t, log, maxSize/2, retention)
				require.Zero(t, log.OpenGroup(testGroupID).baseIndex)
				for range 20 {
					appendWithRetention(t, log, testRetainedSize/2, retention)
					require.LessOrEqual(t, log.GetSize()+log.GetArchivedSize(), int64(maxSize+testRetainedSize/2))
				}
				require.Zero(t, log.GetArchivedSize(), "the rest of the archive is useless to the absent node")
				require.Less(t, measureDirectory(t, disk), int64(5*testRetainedSize))
			})
		})
	}
}

func TestArchiveExpires(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			disk := vfs.NewMem()
			log, retention := requireOpen(t, disk), newAbsenceRetention(0)
			defer func() { require.NoError(t, log.Close()) }()
			entries := newEntries(1, 1, 1, 0)
			entries[0].Data = []byte("deleted value")
			log.OpenGroup(testGroupID).Append(nil, entries)
			appendWithRetention(t, log, testRetainedSize, retention)
			sealedSequence := log.SealFiles()
			appendWithRetention(t, log, 10*testRetainedSize, retention)
			require.True(t, containsText(t, disk, "node/raft", "deleted value"))
			log.ExpireFiles(sealedSequence, sealedSequence)
			require.True(t, log.HasExpiredFiles())
			if restarts {
				require.NoError(t, log.Close())
				log = requireOpen(t, disk)
				log.ExpireFiles(sealedSequence, sealedSequence)
			}
			appendWithRetention(t, log, 1, retention)
			require.False(t, log.HasExpiredFiles())
			require.False(t, containsText(t, disk, "node/raft", "deleted value"))
		})
	}
}
