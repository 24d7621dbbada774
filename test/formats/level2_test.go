package formats

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/control/jobrecord"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// Only the sets from feature level 2 on have these files.
const (
	// jobRecordFile holds the value of jobRecordKey in the system partition.
	jobRecordFile = "job-record"
	jobRecordKey  = "job/named/restore"
	// recoveredArchive holds node 1 of the stored cluster, after a recovery without the other two.
	recoveredArchive = "recovered.tar.gz"
)

func forEachFile(t *testing.T, name string, test func(t *testing.T, path string)) {
	t.Parallel()
	paths := listFiles(t, filepath.Join("testdata/*", name))
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(filepath.Dir(path)), func(t *testing.T) { test(t, path) })
	}
}

// useJobRecords calls use on virtual time, which starts at the same moment in every run, so that no record has expired.
func useJobRecords(t *testing.T, records []page.Record, write func([]*pb.Mutation), use func(*testing.T, *jobrecord.Store)) {
	synctest.Test(t, func(t *testing.T) {
		store, err := jobrecord.Load(records, jobrecord.Config{Write: func(_ context.Context, mutations []*pb.Mutation) error {
			write(mutations)
			return nil
		}})
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { _ = store.Run(ctx) }) // It returns the error of ctx.
		defer running.Wait()
		defer cancel()
		use(t, store)
	})
}

func newStoredTakeover() *pb.JobUpdate {
	return &pb.JobUpdate{
		Identity:     &pb.JobIdentity{Id: "restore", IsNamed: true, ParameterDigest: []byte("digest"), SegmentCount: 2},
		SegmentIndex: 1, ProcessId: 7, Sequence: 1, Takeover: &pb.JobTakeover{DefaultDeletionLimit: 1000},
		State: &pb.SegmentState{DeletionCount: 600, ReservedDeletionCount: 900, UnacknowledgedKeyHashes: []uint64{3, 5}, CopyId: 11, LockGeneration: 2},
	}
}

func writeJobRecordFixture(t *testing.T, directory string) {
	var stored []*pb.Mutation
	useJobRecords(t, nil, func(mutations []*pb.Mutation) { stored = mutations }, func(t *testing.T, store *jobrecord.Store) {
		_, err := store.Update(t.Context(), newStoredTakeover())
		require.NoError(t, err)
	})
	require.Len(t, stored, 1)
	require.Equal(t, jobRecordKey, string(stored[0].Key))
	require.NoError(t, os.WriteFile(filepath.Join(directory, jobRecordFile), stored[0].Value, 0o644))
}

func TestJobRecordsStillOpen(t *testing.T) {
	forEachFile(t, jobRecordFile, func(t *testing.T, path string) {
		records := []page.Record{{Key: []byte(jobRecordKey), Value: readFile(t, path)}}
		useJobRecords(t, records, func([]*pb.Mutation) {}, func(t *testing.T, store *jobrecord.Store) {
			update := newStoredTakeover()
			status, err := store.Preview(t.Context(), update)
			require.NoError(t, err)
			require.Equal(t, update.ProcessId, status.Segment.GetProcessId())
			require.Equal(t, pb.Marshal(update.State), pb.Marshal(status.Segment.State))

			update.SegmentIndex, update.ProcessId, update.Takeover = 0, 8, &pb.JobTakeover{}
			_, err = store.Preview(t.Context(), update)
			require.ErrorContains(t, err, "its limit of 1000 deletions")
			update.Identity.ParameterDigest = []byte("other")
			_, err = store.Preview(t.Context(), update)
			require.ErrorContains(t, err, "has other parameters")
		})
	})
}

func writeRecoveredFixture(t *testing.T, directory string) {
	dataDirectory := t.TempDir()
	runTar(t, "-xzf", filepath.Join(directory, dataArchive), "-C", dataDirectory)
	cluster := startStoredNodes(t, dataDirectory, "", nil, "db1:7400")
	_, err := cluster.admin.RecoverCluster(t.Context(), admin.RecoverOptions{CreatesCluster: true})
	require.NoError(t, err)
	cluster.stop()
	runTar(t, "-czf", filepath.Join(directory, recoveredArchive), "-C", dataDirectory, "db1")
}

// The sole voters have no boot marker, so they serve only after a second recovery, which builds on the stored timeline.
func TestRecoveredDataStillOpens(t *testing.T) {
	forEachFile(t, recoveredArchive, func(t *testing.T, path string) {
		directory := t.TempDir()
		runTar(t, "-xzf", path, "-C", directory)
		cluster := startStoredNodes(t, directory, "", nil, "db1:7400")
		_, err := cluster.admin.RecoverCluster(t.Context(), admin.RecoverOptions{})
		require.NoError(t, err)
		require.Equal(t, buildRecords(), scanRecords(t, cluster.store, kvclient.ScanOptions{}))
		status, err := cluster.admin.GetStatus(t.Context())
		require.NoError(t, err)
		var quorums []string
		for _, recovery := range status.Recoveries {
			if recovery.Kind != "system_partition" {
				quorums = append(quorums, recovery.Quorum)
			}
		}
		require.Equal(t, []string{"lost", "present"}, slices.Compact(quorums))
	})
}
