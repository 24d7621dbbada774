package formats

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/exportjob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/replication/raftlog"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/storage/deltastore"
	"github.com/telwick/telwick/test/testcluster"
)

var fixtureName = flag.String("write-fixtures", "", "replace testdata/`NAME` with fixtures from this build")

func TestWriteFixtures(t *testing.T) {
	if *fixtureName == "" {
		t.Skip("needs -write-fixtures")
	}
	directory := filepath.Join("testdata", *fixtureName)
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.MkdirAll(directory, 0o755))
	writeDataFixtures(t, directory)
	writeJobFixtures(t, directory)
	writeJobRecordFixture(t, directory)
	writeRecoveredFixture(t, directory)
	writeHoldsFixture(t, directory)
}

func putRecords(t *testing.T, store *kvclient.Client, records map[string]string) {
	var mutations []kvclient.Mutation
	for key, value := range records {
		mutations = append(mutations, kvclient.Mutation{Key: []byte(key), Value: []byte(value)})
	}
	_, err := store.Batch(t.Context(), mutations)
	require.NoError(t, err)
}

// writeDataFixtures leaves records in block files, and raw and encoded overwrites, a deletion and a split after them.
// It also exports them.
func writeDataFixtures(t *testing.T, directory string) {
	dataDirectory := t.TempDir()
	// These sizes give the few records symbol blocks.
	sizes := map[testhook.Size]int64{testhook.DataBlockSize: 400, testhook.DataFileSize: 64 << 10, testhook.RewriteSize: 4 << 10}
	cluster := startStoredCluster(t, dataDirectory, &testhook.Hooks{Sizes: sizes})
	require.NoError(t, cluster.admin.Init(t.Context(), 1))
	require.NoError(t, cluster.admin.SetSetting(t.Context(), "dead-after", "17m"))
	// The records that are deleted later are the samples of the symbol table.
	deleted, records := map[string]string{}, buildRecords()
	for key, value := range records {
		for i := range 5 {
			deleted[fmt.Sprint(i, key)] = value
		}
	}
	maps.Copy(records, deleted)
	records["empty"] = "overwritten"
	putRecords(t, cluster.store, records)
	testcluster.WaitUntil(t, "scans have caused a rewrite", func() bool {
		for range 10 {
			scanRecords(t, cluster.store, kvclient.ScanOptions{})
		}
		return len(listFiles(t, filepath.Join(dataDirectory, "*/v1/store/blocks/*.blocks"))) > 0
	})
	putRecords(t, cluster.store, map[string]string{"empty": ""})
	for key := range deleted {
		require.NoError(t, cluster.store.Delete(t.Context(), []byte(key)))
	}
	storeFinishedLock(t, cluster.store)
	partition, err := cluster.admin.LocatePartition(t.Context(), []byte("empty"))
	require.NoError(t, err)
	_, err = cluster.admin.SplitPartition(t.Context(), partition.ID)
	require.NoError(t, err)
	storeVacatedSpan(t, cluster, partition.ID, dataDirectory)

	for _, format := range exportFormats {
		store, err := blob.Open(t.Context(), filepath.Join(directory, format), time.Minute)
		require.NoError(t, err)
		_, err = exportjob.Export(t.Context(), cluster.store, store, exportjob.ExportOptions{Format: archive.Format(format), Workers: 1})
		require.NoError(t, err)
	}
	require.True(t, slices.ContainsFunc(listFiles(t, filepath.Join(directory, "native/*.native")), func(path string) bool {
		_, _, err := block.DecodeTable(readFile(t, path)[len("TELWICK\x02"):])
		return err == nil
	}), "no file starts with a symbol table")

	errStopped := errors.New("stopped after one page")
	options := kvclient.ScanOptions{Prefix: []byte(taggedPrefix), PageRecords: tokenRecordCount}
	err = cluster.store.ScanParallel(t.Context(), kvclient.ParallelOptions{ScanOptions: options, Workers: 1}, func(_ context.Context, page *kvclient.Page) error {
		if len(page.Records) == 0 {
			return nil
		}
		require.Len(t, page.Records, tokenRecordCount)
		checkpoint, err := json.Marshal(page.Checkpoint())
		return errors.Join(errStopped, err,
			os.WriteFile(filepath.Join(directory, checkpointFile), checkpoint, 0o644),
			os.WriteFile(filepath.Join(directory, tokenFile), []byte(page.Interval.End.Token()), 0o644))
	})
	require.EqualError(t, err, errStopped.Error())
	cluster.stop()
	storeEncodedRows(t, dataDirectory)
	runTar(t, "-czf", filepath.Join(directory, dataArchive), "-C", dataDirectory, "db1", "db2", "db3")
}

// storeEncodedRows overwrites records with their own values, until memtables are flushed and the client encodes them.
// Only the log has the last of those writes, which follow a deletion.
func storeEncodedRows(t *testing.T, dataDirectory string) {
	sizes := map[testhook.Size]int64{
		testhook.MemtableSize: 16 << 10, testhook.RewriteSize: 1 << 40, testhook.DataBlockSize: 400, testhook.DataFileSize: 64 << 10,
		testhook.SharedTableSavings: 1,
	}
	cluster, records := startStoredCluster(t, dataDirectory, &testhook.Hooks{Sizes: sizes}), buildRecords()
	maps.DeleteFunc(records, func(key, _ string) bool { return !strings.HasPrefix(key, "key2") })
	for range 200 {
		putRecords(t, cluster.store, records)
		time.Sleep(50 * time.Millisecond) // Replicas commit at intervals.
	}
	require.NoError(t, cluster.store.Delete(t.Context(), []byte("key29")))
	putRecords(t, cluster.store, records)
	cluster.stop()
	requireEncodedRows(t, filepath.Join(dataDirectory, "db1/v1"))
}

// requireEncodedWrites requires a log that only its partition's stored table can decode.
func requireEncodedWrites(t *testing.T, logDirectory string, deltas *deltastore.Store) {
	metadata, err := deltas.LoadMetadata()
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(raftlog.Salvage(vfs.Default, logDirectory, func(error) {}), func(log *raftlog.SalvagedGroup) bool {
		state, err := statemachine.Load(metadata[log.ID.PartitionID])
		return err == nil && state.GetSharedTable() != nil && slices.ContainsFunc(log.Entries, func(entry *raftpb.Entry) bool {
			writes := statemachine.DecodeEntry(entry).Command.GetWrites()
			return entry.GetIndex() > state.AppliedIndex() && len(writes) > 0 && writes[0].TableId != 0
		})
	}), "no encoded write follows a stored table, so write the fixtures again")
}

// requireEncodedRows reads a copy of the store, which stays as its node has left it.
func requireEncodedRows(t *testing.T, stateDirectory string) {
	fs := vfs.NewMem()
	_, err := vfs.Clone(vfs.Default, fs, filepath.Join(stateDirectory, "store/pebble"), "pebble")
	require.NoError(t, err)
	deltas, err := deltastore.Open(deltastore.Options{
		FS: fs, Directory: "pebble", CacheSize: 32 << 20, MemtableSize: 4 << 20,
		BeforeFlush: func() error { return nil }, OnFatal: func(error) {}, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	defer deltas.Close()
	requireEncodedWrites(t, filepath.Join(stateDirectory, "log"), deltas)
	// Before LoadSymbols, only raw rows decode.
	err = deltas.VisitAllRows(func(deltastore.Generation, *block.Row) error { return nil })
	require.ErrorIs(t, err, deltastore.ErrUndecodableRows,
		"no row is encoded: a rewrite after the deletions has dropped the symbol table, so write the fixtures again")
}
