package copyjob

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/jobtest"
)

func TestNightlyCopyKeepsTheWritesThatItsSourceHasLost(t *testing.T) {
	t.Parallel()
	restoreDisks := func(laterWriteCount int) func(*testing.T, *jobtest.TestCluster, func()) {
		return func(t *testing.T, source *jobtest.TestCluster, write func()) {
			source.SnapshotDisks(t)
			write()
			source.RestoreDisks(t)
			source.PutPrefixedRecords(t, "later/", laterWriteCount)
		}
	}
	for name, loseWrites := range map[string]func(*testing.T, *jobtest.TestCluster, func()){
		"restore":                          restoreDisks(0),
		"restore, and versions used again": restoreDisks(2000),
		"recovery":                         func(t *testing.T, source *jobtest.TestCluster, write func()) { source.LoseWrites(t, write) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, destination := jobtest.StartCluster(t, 5, 1), jobtest.StartCluster(t, 3, 3)
			source.Run(t, 0, "cluster", "set", "balancer", "off")
			source.PutPrefixedRecords(t, "kept/", 100)
			var expected jobtest.RecordMap
			loseWrites(t, source, func() {
				source.PutPrefixedRecords(t, "lost/", 100)
				jobtest.NewCopyJob(t, source, destination, "--delete").Run(t, 0)
				expected = source.ReadRecords(t)
			})

			job := jobtest.NewCopyJob(t, source, destination, "--delete")
			assert.Contains(t, job.Run(t, 0, "--dry-run").Stderr, "would be refused: the source was recovered or restored")
			assert.Contains(t, job.Run(t, 2).Stderr, "the source was recovered or restored")
			jobtest.AssertSameRecords(t, expected, destination.ReadRecords(t))
			job.Run(t, 0, "--overwrite")
			jobtest.NewCopyJob(t, source, destination, "--delete").Run(t, 0)
			jobtest.AssertSameRecords(t, source.ReadRecords(t), destination.ReadRecords(t))
		})
	}
}

func TestNightlyCopyAcceptsASourceThatHasRestartedAndSplit(t *testing.T) {
	t.Parallel()
	source, destination := jobtest.StartCluster(t, 3, 2), jobtest.StartCluster(t, 3, 3)
	for night := range 3 {
		source.PutPrefixedRecords(t, fmt.Sprint(night, "/"), 300)
		jobtest.NewCopyJob(t, source, destination, "--delete").Run(t, 0)
		source.Run(t, 0, "partition", "split", "2")
		destination.Run(t, 0, "partition", "split", "3")
		if night == 1 {
			source.SnapshotDisks(t)
			source.PutPrefixedRecords(t, "lost/", 300)
			source.RestoreDisks(t) // The snapshot has every write that the copy has seen.
		}
	}
	jobtest.AssertSameRecords(t, source.ReadRecords(t), destination.ReadRecords(t))
}

func TestRefusedCopyNamesTheLockThatAnEarlierProcessHasLeft(t *testing.T) {
	t.Parallel()
	source, destination := jobtest.StartCluster(t, 3, 1), jobtest.StartCluster(t, 3, 2)
	source.PutPrefixedRecords(t, "copied/", 100)
	job := jobtest.NewCopyJob(t, source, destination, "--delete", "--follow")
	command := job.Start(t)
	job.WaitUntilCurrent(t)
	command.Kill(t)
	// This is the state after a kill between the first lock and the second, and a write of another client.
	cluster, err := kvclient.New(kvclient.Config{Endpoints: destination.Endpoints()})
	require.NoError(t, err)
	defer cluster.Close()
	locks, _, err := cluster.FetchLocks(t.Context(), position.All())
	require.NoError(t, err)
	require.NoError(t, cluster.ReplaceLocks(t.Context(), locks[1:], func(*pb.WriteLock) *pb.WriteLock { return &pb.WriteLock{} }))
	assert.Contains(t, job.Run(t, 2).Stderr, "still locks the destination")
}
