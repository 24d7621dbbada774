package continuous

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/testcluster"
)

func readStateAt(t *testing.T, location string, at time.Time) jobtest.RecordMap {
	export, err := jobtest.OpenExport(t, location).At(t.Context(), at)
	require.NoError(t, err)
	return jobtest.ReadExport(t, export, export.Files)
}

func readRecordedRange(t testing.TB, location string) archive.RecordedRange {
	store, err := blob.Open(t.Context(), location, jobtest.Timeout)
	require.NoError(t, err)
	backup, err := archive.OpenContinuous(t.Context(), store)
	require.NoError(t, err)
	recorded, err := backup.ReadRange(t.Context())
	require.NoError(t, err)
	return recorded
}

func TestContinuousBackupRestoresAnyTimeUnderFaults(t *testing.T) {
	t.Parallel()
	const maxLag, restoreCount = 15 * time.Second, 20
	cluster, base, location := jobtest.StartCluster(t, 4, 4), t.TempDir(), t.TempDir()
	stopWrites := recordWrites(t, cluster)
	moving := testcluster.StartMovingRecords(t, cluster.Client)
	jobtest.WaitUntil(t, "the cluster has records", func() bool { return len(cluster.ReadRecords(t)) > 100 })
	cluster.Run(t, 0, "export", "--output", base)
	planted := map[string]string{
		"lost round": cluster.FollowWithBug(t, base, func(roundIndex int, p *kvclient.Page) {
			if roundIndex == 0 {
				p.Records, p.Deletions = nil, page.Deletions{Proof: page.ProofDeletedKeys}
			}
		}),
		"lost deletion": cluster.FollowWithBug(t, base, func(_ int, p *kvclient.Page) { p.Deletions = page.Deletions{Proof: page.ProofDeletedKeys} }),
	}
	startSegment := func(index int) *jobtest.RunningCommand {
		return cluster.StartFollowing(t, location, base, "--segment", fmt.Sprint(index, "/2"))
	}
	followers := []*jobtest.RunningCommand{startSegment(0), startSegment(1)}
	firstCutTime := jobtest.WaitForState(t, location)
	faults := jobtest.StartFaults(t, cluster, false)
	for endTime := time.Now().Add(30 * time.Second); time.Now().Before(endTime); time.Sleep(rand.N(6 * time.Second)) {
		index := rand.N(2)
		followers[index].Kill(t)
		followers[index] = startSegment(index)
		if rand.N(2) == 0 { // A process is busy only just after its start.
			time.Sleep(rand.N(100 * time.Millisecond))
			followers[index].Kill(t)
			followers[index] = startSegment(index)
		}
	}
	jobtest.WaitUntil(t, "a split and a move have succeeded", func() bool { return min(faults.Counts.Splits.Load(), faults.Counts.Moves.Load()) > 0 })
	faults.Stop()
	faults.RequireEveryFault(t)
	history := stopWrites()
	moving.Stop()
	cluster.Run(t, 0, "diff", location, cluster.GetURL(), "--at", archive.FormatTime(jobtest.WaitForState(t, location)))

	recorded, restored, greatestLag := readRecordedRange(t, location), jobtest.StartCluster(t, 3, 2), time.Duration(0)
	// How soon a cut follows depends on the machine's speed, so TestEveryStateIsARecentCutUnderFaults asserts that on virtual time.
	// Here, a time without a recent cut must be refused, and then yields the last cut.
	for range restoreCount {
		at := firstCutTime.Add(rand.N(recorded.EndTime.Sub(firstCutTime)))
		state, err := jobtest.OpenExport(t, location).At(t.Context(), at)
		require.NoError(t, err)
		importAt := func(exitCode int) string {
			return restored.Run(t, exitCode, "import", location, "--at", archive.FormatTime(at), "--delete", "--max-deletes", "1000000").Stderr
		}
		if !state.IsConsistent || state.IsStale() {
			require.Regexp(t, "--allow-(inconsistent|stale)", importAt(2))
			cutTime, isFound := state.FindLastCutTime(t.Context())
			t.Logf("the state at %v is stale or has no cut", at)
			require.True(t, isFound)
			at = cutTime
			state, err = state.At(t.Context(), at)
			require.NoError(t, err)
		}
		importAt(0)
		records := restored.ReadRecords(t)
		require.NoError(t, testcluster.CheckMovingRecords(slices.Collect(maps.Keys(records)), testcluster.MoveCounts{}), "at %v", at)
		require.Empty(t, history.findViolations(records, at.Add(-maxLag), at), "at %v", at)
		require.True(t, state.IsConsistent)
		require.Empty(t, history.findViolations(records, state.GetSyncTime(), state.EndTime), state.DescribeState())
		greatestLag = max(greatestLag, at.Sub(state.GetSyncTime()))
	}
	t.Logf("%d keys; the greatest lag of %d restores was %v", len(history), restoreCount, greatestLag)
	for bug, location := range planted {
		at := jobtest.WaitForUncutState(t, location)
		assert.NotEmpty(t, history.findViolations(readStateAt(t, location, at), at.Add(-maxLag), at), bug)
	}
}

func TestEveryReaderTakesATime(t *testing.T) {
	t.Parallel()
	cluster, records, server := jobtest.StartCluster(t, 3, 3), jobtest.MakeStableRecords(1000), blobtest.StartServer(t)
	base, location := server.NewURL(), server.NewURL()
	cluster.PutRecords(t, records)
	cluster.Run(t, 0, "export", "--output", base)
	cluster.ChangeRecords(t, records, 50)
	firstTime, first := cluster.RecordState(t, location, base), maps.Clone(records)
	added := slices.Collect(maps.Keys(records.SelectPrefix("added/")))
	cluster.DeleteKeys(t, added...)
	at := time.Now().In(time.FixedZone("", 3600)).Format("2006-01-02 15:04:05.999999999Z07:00") // In the gap.
	lastTime := cluster.RecordState(t, location, base)

	assert.Equal(t, fmt.Sprintln(len(first)), cluster.Run(t, 0, "verify", location, "--at", at).Stdout)
	assert.Equal(t, fmt.Sprintln(len(first)-len(added)), cluster.Run(t, 0, "verify", location).Stdout)
	cluster.Run(t, 0, "diff", location, cluster.GetURL())
	assert.Len(t, jobtest.ParseLines(t, cluster.Run(t, 1, "diff", location, cluster.GetURL(), "--at", at).Stdout), len(added))
	assert.Len(t, jobtest.ParseLines(t, cluster.Run(t, 1, "diff", base, location, "--at", at, "--prefix", "added/").Stdout), len(added))
	holds := jobtest.WriteTemporaryFile(t, "holds.csv", "prefix\nadded/\n")
	assert.Len(t, jobtest.ParseLines(t, cluster.Run(t, 1, "audit", "--holds", holds, "--baseline", location, "--at", at).Stdout), len(added))

	for _, outside := range []time.Time{firstTime.Add(-time.Minute), lastTime.Add(1)} {
		assert.Contains(t, cluster.Run(t, 2, "verify", location, "--at", archive.FormatTime(outside)).Stderr, "outside the recorded range")
	}
	for _, arguments := range [][]string{
		{"verify", base, "--at", at}, {"diff", base, cluster.GetURL(), "--at", at}, {"audit", "--holds", holds, "--at", at},
		{"import", jobtest.WriteTemporaryFile(t, "records.jsonl", first.FormatLines()), "--at", at}, {"verify", location, "--at", "2031-03-04T12:00:00"},
		{"export", "--follow", "--output", t.TempDir()}, {"export", "--follow", "--output", base, "--base", base},
		{"export", "--follow", "--output", location, "--base", base, "--segment", "0/2"},
		{"export", "--output", location}, {"export", "--output", t.TempDir(), "--base", location},
	} {
		cluster.Run(t, 2, arguments...)
	}

	cluster.Run(t, 1, "import", location, "--key", added[0])
	cluster.Run(t, 0, "import", location, "--key", added[0], "--at", at)
	assert.Equal(t, jobtest.RecordMap{added[0]: first[added[0]]}, cluster.ReadRecords(t).SelectPrefix("added/"))
	restored := jobtest.StartCluster(t, 3, 2)
	restored.Run(t, 0, "import", location, "--at", at, "--job-id", "restore", "--segment", "0/2")
	restored.Run(t, 0, "import", location, "--at", at, "--job-id", "restore", "--segment", "1/2")
	jobtest.AssertSameRecords(t, first, restored.ReadRecords(t))
}

func TestImportOfAGrowingBackupResumesItsState(t *testing.T) {
	t.Parallel()
	cluster, records, base, location := jobtest.StartCluster(t, 3, 2), jobtest.MakeSmallRecords(2000, "value"), t.TempDir(), t.TempDir()
	cluster.PutRecords(t, records)
	cluster.Run(t, 0, "export", "--output", base)
	cluster.ChangeRecords(t, records, 100)
	cluster.RecordState(t, location, base)
	restored, checkpoint := jobtest.StartCluster(t, 3, 2), filepath.Join(t.TempDir(), "checkpoint")
	arguments := []string{"import", location, "--checkpoint", checkpoint}
	restored.StartUntil(t, func() bool { return jobtest.HasSavedProgress(t, checkpoint) }, append(arguments, "--max-rate", "100")...).Kill(t)
	cluster.ChangeRecords(t, maps.Clone(records), 500)
	cluster.RecordState(t, location, base)
	restored.Run(t, 0, arguments...)
	jobtest.AssertSameRecords(t, records, restored.ReadRecords(t))

	changeFiles, err := filepath.Glob(filepath.Join(location, "*.native"))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(changeFiles[len(changeFiles)-1], 9))
	assert.Contains(t, cluster.Run(t, 1, "verify", location).Stderr, "9 bytes, expected")
	restored.Run(t, 2, "import", location, "--overwrite")
	jobtest.AssertSameRecords(t, records, restored.ReadRecords(t))
}

func TestContinuousBackupFollowsARestoreOfEveryDisk(t *testing.T) {
	t.Parallel()
	cluster, base, location := jobtest.StartCluster(t, 3, 2), t.TempDir(), t.TempDir()
	records := cluster.PutPrefixedRecords(t, "key/kept/", 2000)
	cluster.PutPrefixedRecords(t, "other/", 10)
	cluster.Run(t, 0, "export", "--output", base, "--prefix", "key/")
	cluster.SnapshotDisks(t)
	before := cluster.PutPrefixedRecords(t, "key/lost/", 40)
	maps.Copy(before, records)
	former := cluster.StartFollowing(t, location, base, "--prefix", "key/")
	beforeTime := jobtest.WaitForState(t, location)
	cluster.RestoreDisks(t)
	maps.Copy(records, cluster.PutPrefixedRecords(t, "key/new/", 200))
	jobtest.WaitForState(t, location)
	jobtest.AssertSameRecords(t, records, jobtest.ReadState(t, location))
	jobtest.AssertSameRecords(t, before, readStateAt(t, location, beforeTime))

	cluster.ChangeRecords(t, records, 10)
	cluster.RecordState(t, location, base, "--prefix", "key/")
	jobtest.AssertSameRecords(t, records.SelectPrefix("key/"), jobtest.ReadState(t, location))
	cluster.StartFollowing(t, location, base, "--prefix", "key/")
	assert.Contains(t, former.WaitForExit(t, 3).Stderr, "taken over")
}

func TestContinuousBackupOutlastsALostPartitionAndItsRecovery(t *testing.T) {
	t.Parallel()
	cluster, records, base, location := jobtest.StartCluster(t, 5, 10), jobtest.MakeSmallRecords(500, "first"), t.TempDir(), t.TempDir()
	cluster.PutRecords(t, records)
	cluster.Run(t, 0, "cluster", "set", "balancer", "off")
	cluster.Run(t, 0, "cluster", "check")
	cluster.Run(t, 0, "export", "--output", base)
	operator := admin.New(admin.Config{Endpoints: cluster.Endpoints(), Timeout: jobtest.Timeout})
	defer operator.Close()
	view := &testcluster.Cluster{Cluster: cluster.Cluster, Admin: operator}
	nodes, partition := view.MapNodes(t), view.LocatePartition(t, "key0")
	survivor, lostIDs := nodes[partition.Replicas[0]], partition.Replicas[1:]
	lacksQuorum := func(p admin.Partition) bool {
		return slices.Contains(p.Replicas, lostIDs[0]) && slices.Contains(p.Replicas, lostIDs[1])
	}
	keys := slices.Collect(maps.Keys(records))
	availableKey := keys[slices.IndexFunc(keys, func(key string) bool { return !lacksQuorum(view.LocatePartition(t, key)) })]

	require.NoError(t, survivor.Kill())
	cluster.PutRecords(t, jobtest.RecordMap{"key0": "lost"})
	cluster.StartFollowing(t, location, base)
	beforeTime := jobtest.WaitForState(t, location)
	require.NoError(t, errors.Join(nodes[lostIDs[0]].Kill(), nodes[lostIDs[1]].Kill(), survivor.Start(t.Context())))
	lossTime := time.Now()
	for _, value := range []string{"in a stalled round", "in the next round"} {
		cluster.PutRecords(t, jobtest.RecordMap{availableKey: value})
		jobtest.WaitUntil(t, "the available partitions are recorded", func() bool {
			time.Sleep(200 * time.Millisecond)
			return jobtest.ReadState(t, location)[availableKey] == value
		})
		records[availableKey] = value
	}
	assert.Less(t, jobtest.OpenExport(t, location).GetSyncTime(), lossTime)

	cluster.Run(t, 0, "cluster", "recover", "--yes")
	jobtest.WaitForState(t, location)
	jobtest.AssertSameRecords(t, records, jobtest.ReadState(t, location))
	assert.Equal(t, "lost", readStateAt(t, location, beforeTime)["key0"])
}

func TestImportAtATimeInAGapUndoesNoWriteUnlessAllowed(t *testing.T) {
	t.Parallel()
	cluster, location := jobtest.StartCluster(t, 3, 1), t.TempDir()
	base := cluster.ExportRecords(t, jobtest.RecordMap{"changed": "old", "deleted": "old"})
	cluster.RecordState(t, location, base)
	cluster.PutRecords(t, jobtest.RecordMap{"changed": "new", "created": "new"})
	time.Sleep(16 * time.Second) // A state is stale after 15 s.
	arguments := []string{"import", location, "--at", archive.FormatTime(time.Now())}
	cluster.DeleteKeys(t, "deleted")
	cluster.RecordState(t, location, base)

	for _, mode := range []string{"--overwrite", "--delete"} {
		assert.Contains(t, cluster.Run(t, 2, append(arguments, mode)...).Stderr, "--allow-stale")
		assert.Contains(t, cluster.Run(t, 0, append(arguments, mode, "--dry-run")...).Stderr, "would be refused")
	}
	cluster.Run(t, 0, append(arguments, "--if-absent")...)
	jobtest.AssertSameRecords(t, jobtest.RecordMap{"changed": "new", "created": "new", "deleted": "old"}, cluster.ReadRecords(t))
	cluster.Run(t, 0, append(arguments, "--delete", "--allow-stale")...)
	jobtest.AssertSameRecords(t, jobtest.RecordMap{"changed": "old", "deleted": "old"}, cluster.ReadRecords(t))
}

func TestEveryReaderNeedsAFlagForAStateWithoutACut(t *testing.T) {
	t.Parallel()
	cluster, root := jobtest.StartCluster(t, 3, 2), t.TempDir()
	base, location := cluster.ExportRecords(t, jobtest.RecordMap{"key": "base"}), filepath.Join(root, "changes")
	listBackup := func() (listed struct {
		IsConsistent bool `json:"is_consistent"`
	}) {
		require.NoError(t, json.Unmarshal([]byte(cluster.Run(t, 0, "backup", "list", root, "--json").Stdout), &[]any{&listed}))
		return listed
	}
	cutTime := archive.FormatTime(cluster.RecordState(t, location, base))
	assert.True(t, listBackup().IsConsistent)
	assert.Contains(t, cluster.Run(t, 0, "verify", location).Stderr, "is the cut of "+cutTime)
	requireListedRangeIsAccepted := func(arguments ...string) {
		fields := strings.Fields(strings.Split(cluster.Run(t, 0, "backup", "list", root).Stdout, "\n")[1])
		for _, at := range fields[3:5] {
			cluster.Run(t, 0, append([]string{"verify", location, "--at", at}, arguments...)...)
		}
	}
	requireListedRangeIsAccepted()

	time.Sleep(2 * time.Second) // The range then has a whole second.
	cluster.PutRecords(t, jobtest.RecordMap{"key": "uncut"})
	uncutTime := archive.FormatTime(cluster.RecordState(t, location, base, "--allow-inconsistent"))
	assert.False(t, listBackup().IsConsistent)
	requireListedRangeIsAccepted("--allow-inconsistent")
	holds := jobtest.WriteTemporaryFile(t, "holds.csv", "prefix\nk\n")
	checkReaders := func(timeArguments ...string) {
		for _, arguments := range [][]string{
			{"verify", location}, {"diff", location, cluster.GetURL()}, {"audit", "--holds", holds, "--baseline", location},
			{"backup", "merge", location, "--output", t.TempDir()}, {"import", location, "--if-absent"},
		} {
			arguments = append(arguments, timeArguments...)
			assert.Contains(t, cluster.Run(t, 2, arguments...).Stderr, "--allow-inconsistent, or --at "+cutTime)
			assert.Contains(t, cluster.Run(t, 0, append(arguments, "--allow-inconsistent")...).Stderr, "is not a cut")
		}
	}
	checkReaders()
	cluster.RecordState(t, location, base)
	assert.True(t, listBackup().IsConsistent)
	cluster.Run(t, 0, "diff", location, cluster.GetURL())
	checkReaders("--at", uncutTime)
	cluster.Run(t, 0, "diff", location, base, "--at", cutTime)
}
