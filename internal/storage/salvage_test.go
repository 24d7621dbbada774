package storage

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/storage/deltastore"
	"github.com/telwick/telwick/position"
)

// killedStore is the files that a kill leaves, and the last version that Flush had made durable.
type killedStore struct {
	fs             vfs.FS
	flushedVersion uint64
}

var salvagedPosition = position.OfKey([]byte("key"))

// killAtEachTableOperation overwrites one record, together with its version as metadata, in flushes,
// compactions and rewrites.
func killAtEachTableOperation(t *testing.T) (stores []killedStore) {
	fs := vfs.NewCrashableMem()
	var mutex sync.Mutex
	var flushedVersion uint64
	engine := openEngine(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if flushedVersion > 0 && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.HasPrefix(operation.Path, testDatabaseDirectory) {
			clone := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
			stores = append(stores, killedStore{clone, flushedVersion})
		}
		return nil
	})))
	flushVersion := func(version uint64) {
		batch := engine.NewBatch()
		model{}.put(batch, salvagedPosition, []byte{byte(version)}, version)
		batch.SetMetadata(1, "version", []byte{byte(version)})
		require.NoError(t, batch.Commit())
		require.NoError(t, engine.Flush())
		mutex.Lock()
		defer mutex.Unlock()
		flushedVersion = version
	}
	flushVersion(1)
	// The view keeps the table of version 1 after the compaction has reset the sequence number of version 2.
	view, err := engine.OpenView(allData)
	require.NoError(t, err)
	flushVersion(2)
	require.NoError(t, engine.deltas.CompactEpochs(0, 1))
	require.NoError(t, engine.compactor.startEpoch())
	require.NoError(t, engine.Flush())
	flushVersion(3)
	moveToFiles(t, engine)
	flushVersion(4)
	require.NoError(t, view.Close())
	require.NoError(t, engine.Close())
	return stores
}

func TestSalvageWithoutManifestYieldsNoOutdatedRecord(t *testing.T) {
	stores := killAtEachTableOperation(t)
	for name, lostPatterns := range map[string][]string{"with table list": {"MANIFEST-*"}, "without table list": {"MANIFEST-*", "TABLES"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			metadataCount := 0
			for i, store := range stores {
				engine := salvageWithout(t, store.fs, lostPatterns)
				_, version, err := engine.Get(KeyspaceData, salvagedPosition.Hash(), []byte(salvagedPosition.Key()))
				require.NoError(t, err)
				metadata, err := engine.LoadMetadata()
				require.NoError(t, err)
				require.NoError(t, engine.Close())
				require.GreaterOrEqual(t, version, store.flushedVersion, "kill %d", i)
				// Salvage skips the log entries that the metadata counts as applied.
				if len(metadata) > 0 {
					require.Equal(t, []byte{byte(version)}, metadata[1]["version"], "kill %d", i)
					metadataCount++
				}
			}
			require.Equal(t, len(lostPatterns) == 1, metadataCount > len(stores)/2, fmt.Sprint(metadataCount, " stores have metadata"))
		})
	}
}

func salvageWithout(t *testing.T, fs vfs.FS, lostPatterns []string) *Engine {
	source := t.TempDir()
	_, err := vfs.Clone(fs, vfs.Default, testDirectory, source)
	require.NoError(t, err)
	for _, pattern := range lostPatterns {
		paths, _ := filepath.Glob(filepath.Join(source, deltaDirectory, pattern))
		for _, path := range paths {
			require.NoError(t, os.Remove(path))
		}
	}
	engine, err := OpenSalvaged(SalvageOptions{
		FS: vfs.Default, Link: os.Symlink,
		SourceDirectory: source, WorkDirectory: t.TempDir(), IsSystemKey: func([]byte) bool { return false }, OnProblem: func(error) {},
	})
	require.NoError(t, err)
	return engine
}

func TestSalvageWithoutSegmentTableKeepsARecordThatFollowedItsDeletion(t *testing.T) {
	fs := vfs.NewMem()
	engine, err := openParts(buildTestOptions(fs), deltastore.Open)
	require.NoError(t, err)
	expected, batch := model{}, engine.NewBatch()
	expected.delete(batch, salvagedPosition)
	require.NoError(t, errors.Join(batch.Commit(), engine.compactor.startEpoch()))
	expected.put(batch, salvagedPosition, []byte("value"), 2)
	require.NoError(t, errors.Join(batch.Commit(), engine.Rewrite(allData), engine.Flush(), engine.Close()))

	salvaged := salvageWithout(t, fs, []string{"MANIFEST-*", "TABLES"})
	defer salvaged.Close()
	requireContents(t, salvaged, expected)
}

func TestSalvageDoesNotUseThePreviousManifest(t *testing.T) {
	fs := vfs.NewMem()
	var expected model
	for version := range uint64(2) {
		engine, err := openParts(buildTestOptions(fs), deltastore.Open)
		require.NoError(t, err)
		expected = loadRecords(t, engine, 10, 100, version+1)
		require.NoError(t, errors.Join(engine.Flush(), engine.Close()))
	}
	names, err := fs.List(testDatabaseDirectory)
	require.NoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "MANIFEST-") })
	require.Len(t, names, 2)

	salvaged := salvageWithout(t, fs, []string{"marker.*", slices.Max(names)})
	defer salvaged.Close()
	requireContents(t, salvaged, expected)
}
