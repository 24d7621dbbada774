package nightly

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/testcluster"
)

const (
	jobCount      = 40
	splitCount    = 50
	splitsPerMove = 5
	keyCount      = 4000
	writerCount   = 4
	segmentCount  = 3
	// callTimeout is no speed target: 47 busy processes may share two cores with other tests.
	callTimeout = 5 * time.Minute
)

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

// workload overwrites keys with increasing revisions. Each key has one writer.
type workload struct {
	keys                                 []string
	sentRevisions, acknowledgedRevisions [keyCount]atomic.Uint32
	isStopping                           atomic.Bool
	moving                               *testcluster.MovingRecords
}

func makeValue(index int, revision uint32) []byte {
	return photo.AppendValue(binary.BigEndian.AppendUint32(nil, revision), uint64(index)+keyCount*uint64(revision), 1)
}

func (w *workload) overwriteKeys(ctx context.Context, store *client.Client, writerIndex int) error {
	ranks := rand.NewZipf(rand.New(rand.NewPCG(1, uint64(writerIndex))), 1.1, 1, keyCount/writerCount-1)
	permutation := rand.Perm(keyCount / writerCount)
	for ; !w.isStopping.Load(); time.Sleep(2 * time.Millisecond) {
		revisions := map[int]uint32{}
		var mutations []client.Mutation
		for range 8 {
			index := permutation[ranks.Uint64()]*writerCount + writerIndex
			revisions[index] = w.sentRevisions[index].Add(1)
			mutations = append(mutations, client.Mutation{Key: []byte(w.keys[index]), Value: makeValue(index, revisions[index])})
		}
		if _, err := store.Batch(ctx, mutations); err != nil {
			return err
		}
		for index, revision := range revisions {
			w.acknowledgedRevisions[index].Store(revision)
		}
	}
	return nil
}

func readExport(ctx context.Context, backup backupState) (records []client.Record, err error) {
	export, err := archive.Open(ctx, backup.location, callTimeout)
	if err == nil && !backup.at.IsZero() {
		export, err = export.At(ctx, backup.at)
	}
	if err != nil {
		return nil, err
	}
	return readState(ctx, export)
}

func readState(ctx context.Context, export *archive.Export) (records []client.Record, err error) {
	if !export.IsConsistent {
		return nil, fmt.Errorf("%s lacks is_consistent", export.Store)
	}
	cursor := export.NewCursor(position.All())
	defer cursor.Close()
	for {
		row, err := cursor.Next(ctx)
		if row == nil || err != nil {
			return records, err
		}
		records = append(records, client.Record{Key: bytes.Clone(row.Key), Value: bytes.Clone(row.Value)})
	}
}

// progress holds what the workload had written at one moment.
type progress struct {
	revisions  [keyCount]uint32
	moveCounts testcluster.MoveCounts
}

func (w *workload) getProgress() *progress {
	p := &progress{moveCounts: w.moving.CountMoves()}
	for index := range p.revisions {
		p.revisions[index] = w.acknowledgedRevisions[index].Load()
	}
	return p
}

// runCheckedExport fails unless the export has each key once, with a value that it had during the command, and is a cut.
func (w *workload) runCheckedExport(ctx context.Context, cluster *testcluster.Cluster, directory string, maxRate, processCount int) error {
	start := w.getProgress()
	var processes errgroup.Group
	for index := range processCount {
		processes.Go(func() error {
			_, _, err := cluster.RunCommand(ctx, nil, "export", "--output", directory, "--segment", fmt.Sprint(index, "/", processCount),
				"--max-rate", fmt.Sprint(maxRate), "--timeout", callTimeout.String())
			return err
		})
	}
	if err := processes.Wait(); err != nil {
		return err
	}
	records, err := readExport(ctx, backupState{location: directory})
	if err != nil {
		return err
	}
	return w.checkRecords(directory, records, start)
}

// checkRecords fails unless records is a cut that has every write of start.
func (w *workload) checkRecords(directory string, records []client.Record, start *progress) error {
	minRevisions := &start.revisions
	if err := testcluster.CheckMovingRecords(testcluster.ListKeys(records), start.moveCounts); err != nil {
		return fmt.Errorf("%s is not a cut: %w", directory, err)
	}
	records = slices.DeleteFunc(records, func(record client.Record) bool { return bytes.HasPrefix(record.Key, []byte(testcluster.MovingPrefix)) })
	if !slices.Equal(testcluster.ListKeys(records), w.keys) {
		return fmt.Errorf("the %d keys of %s differ from the %d of the cluster", len(records), directory, keyCount)
	}
	for index, record := range records {
		revision, maxRevision := binary.BigEndian.Uint32(record.Value), w.sentRevisions[index].Load()
		if revision < minRevisions[index] || revision > maxRevision || !bytes.Equal(record.Value, makeValue(index, revision)) {
			return fmt.Errorf("key %q of %s has revision %d; expected the value of one from %d to %d", record.Key, directory, revision, minRevisions[index], maxRevision)
		}
	}
	return nil
}

// splitAndMovePartitions also kills a node halfway, and starts it again after the next splits.
func splitAndMovePartitions(ctx context.Context, t *testing.T, cluster *testcluster.Cluster) {
	getFraction := func(p admin.Partition) float64 { return position.Interval{Start: p.Start, End: p.End}.Fraction() }
	for index := 0; index < splitCount && ctx.Err() == nil; index++ {
		switch killed := cluster.Nodes()[0]; index {
		case splitCount/2 + 1:
			require.NoError(t, killed.Kill())
		case splitCount/2 + splitsPerMove:
			require.NoError(t, killed.Start(t.Context()))
			testcluster.WaitUntilReady(t, killed)
		}
		partitions, err := cluster.Admin.ListPartitions(t.Context())
		require.NoError(t, err)
		widest := slices.MaxFunc(partitions, func(a, b admin.Partition) int { return cmp.Compare(getFraction(a), getFraction(b)) })
		halves, err := cluster.Admin.SplitPartition(t.Context(), widest.ID)
		require.NoError(t, err)
		if moved := halves[index%2]; index%splitsPerMove == 0 {
			cluster.MoveReplica(t, moved, moved.Leader)
		}
	}
}

func TestFortyExportsASegmentedOneAndAContinuousBackupAreCutsThroughSplitsMovesAndAKill(t *testing.T) {
	executable := testcluster.GetBinary(t)
	// With one processor for each process, pages wait between their read barrier and their view.
	t.Setenv("GOMAXPROCS", "1")
	cluster := testcluster.Start(t, localcluster.Config{Binary: executable, NodeCount: 4, PartitionCount: 2})
	w := &workload{keys: testcluster.MakeKeys("photo/", keyCount)}
	cluster.PutKeys(t, w.keys, func(index int) []byte { return makeValue(index, 0) })
	w.moving = testcluster.StartMovingRecords(t, cluster.NewInternalClient(t))
	writer, backupDirectory := cluster.NewClient(t, client.Config{Timeout: callTimeout}), t.TempDir()
	getDirectory := func(jobIndex int) string { return filepath.Join(backupDirectory, fmt.Sprint(jobIndex)) }

	jobs, ctx := errgroup.WithContext(t.Context())
	t.Cleanup(func() { _ = jobs.Wait() }) // After a failed split, the exports must end before their directory is removed.
	for index := range writerCount {
		jobs.Go(func() error { return w.overwriteKeys(ctx, writer, index) })
	}
	lastCut := w.startContinuousBackup(ctx, t, cluster, jobs)
	var exportCount atomic.Int64
	for index := range jobCount + 1 {
		maxRate, processCount := 0, 1
		if index == jobCount {
			maxRate, processCount = keyCount/4, segmentCount
		}
		if index%2 == 1 {
			maxRate = keyCount / 4 // These exports span many splits also on a fast machine.
		}
		jobs.Go(func() (err error) {
			for ; err == nil && !w.isStopping.Load(); exportCount.Add(1) {
				err = cmp.Or(os.RemoveAll(getDirectory(index)), w.runCheckedExport(ctx, cluster, getDirectory(index), maxRate, processCount))
			}
			return err
		})
	}
	for index := range jobCount + 1 {
		testcluster.WaitUntil(t, "the export has started", func() bool {
			_, err := os.Stat(getDirectory(index))
			return err == nil || ctx.Err() != nil
		})
	}
	splitAndMovePartitions(ctx, t, cluster)
	w.isStopping.Store(true)
	require.NoError(t, jobs.Wait())
	t.Logf("%d exports were exact", exportCount.Load())

	t.Run("restore the continuous backup", func(t *testing.T) { requireExactRestore(t, *lastCut) })
	for _, index := range []int{0, 1, jobCount} {
		t.Run(fmt.Sprint("restore ", index), func(t *testing.T) { requireExactRestore(t, backupState{location: getDirectory(index)}) })
	}
}

func requireExactRestore(t *testing.T, backup backupState) {
	expected, err := readExport(t.Context(), backup)
	require.NoError(t, err)
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: 3, PartitionCount: 3})
	for _, command := range []string{"verify", "import"} {
		arguments := []string{command, backup.location}
		if !backup.at.IsZero() {
			arguments = append(arguments, "--at", archive.FormatTime(backup.at))
		}
		_, _, err = cluster.RunCommand(t.Context(), nil, arguments...)
		require.NoError(t, err)
	}
	var actual []client.Record
	for record, err := range cluster.Client.Scan(t.Context(), client.ScanOptions{}) {
		require.NoError(t, err)
		actual = append(actual, record)
	}
	require.Equal(t, testcluster.ListKeys(expected), testcluster.ListKeys(actual))
	for index, record := range actual {
		require.Equal(t, expected[index].Value, record.Value, "key %q", record.Key)
	}
}
