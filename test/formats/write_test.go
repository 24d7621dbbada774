package formats

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/kvclient"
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

	cluster := testcluster.Start(t, localcluster.Config{NodeCount: 3, PartitionCount: 1})
	putRecords(t, cluster.NewInternalClient(t), buildRecords())
	for _, format := range exportFormats {
		_, _, err := cluster.RunCommand(t.Context(), nil, "export", "--format", format, "--workers", "1", "--output", filepath.Join(directory, format))
		require.NoError(t, err)
	}
	writeJobFixtures(t, directory)
}

func putRecords(t *testing.T, store *kvclient.Client, records map[string]string) {
	var mutations []kvclient.Mutation
	for key, value := range records {
		mutations = append(mutations, kvclient.Mutation{Key: []byte(key), Value: []byte(value)})
	}
	_, err := store.Batch(t.Context(), mutations)
	require.NoError(t, err)
}

// writeDataFixtures leaves records in block files, and an overwrite, a deletion and a split after them.
func writeDataFixtures(t *testing.T, directory string) {
	dataDirectory := t.TempDir()
	cluster := startStoredCluster(t, dataDirectory)
	require.NoError(t, cluster.admin.Init(t.Context(), 1))
	require.NoError(t, cluster.admin.SetSetting(t.Context(), "dead-after", "17m"))
	putRecords(t, cluster.store, buildRecords())
	filler := strings.Repeat("v", limits.MaxValueSize) // A store does not rewrite a small delta.
	putRecords(t, cluster.store, map[string]string{"deleted": filler, "empty": filler})
	testcluster.WaitUntil(t, "scans have caused a rewrite", func() bool {
		for range 10 {
			scanRecords(t, cluster.store, kvclient.ScanOptions{})
		}
		return len(listFiles(t, filepath.Join(dataDirectory, "*/v1/store/blocks/*.blocks"))) > 0
	})
	putRecords(t, cluster.store, map[string]string{"empty": ""})
	require.NoError(t, cluster.store.Delete(t.Context(), []byte("deleted")))
	partition, err := cluster.admin.LocatePartition(t.Context(), []byte("empty"))
	require.NoError(t, err)
	_, err = cluster.admin.SplitPartition(t.Context(), partition.ID)
	require.NoError(t, err)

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
	runTar(t, "-czf", filepath.Join(directory, dataArchive), "-C", dataDirectory, "db1", "db2", "db3")
}
