package jobs

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/testcluster"
)

func TestIncrementAfterARestoreOfEveryDiskEqualsTheCluster(t *testing.T) {
	t.Parallel()
	cluster, base, updatedBase, caughtUpBase := jobtest.StartCluster(t, 3, 2), t.TempDir(), t.TempDir(), t.TempDir()
	records := cluster.PutPrefixedRecords(t, "kept/", 2000)
	cluster.SnapshotDisks(t)
	cluster.Run(t, 0, "export", "--output", updatedBase, "--segment", "0/2", "--no-wait")
	cluster.RunThirdRelease(t, "export", "--output", caughtUpBase, "--segment", "0/2", "--no-wait")
	cluster.PutPrefixedRecords(t, "lost/", 40)
	cluster.DeleteCuts(t)
	cluster.Run(t, 0, "export", "--output", updatedBase, "--segment", "1/2")
	require.NotEmpty(t, jobtest.OpenExport(t, updatedBase).UpdateFiles)
	cluster.RunThirdRelease(t, "export", "--output", caughtUpBase, "--segment", "1/2")
	mergedBase := t.TempDir()
	cluster.Run(t, 0, "backup", "merge", caughtUpBase, "--output", mergedBase)
	require.NotEmpty(t, jobtest.OpenExport(t, caughtUpBase).CatchUpFiles)
	cluster.Run(t, 0, "export", "--output", base)
	cluster.RestoreDisks(t)
	maps.Copy(records, cluster.PutPrefixedRecords(t, "new/", 200))

	for name, location := range map[string]string{
		"lost writes in the pass": base, "lost writes in the update": updatedBase,
		"lost writes in the catch-up": caughtUpBase, "lost writes in a merged catch-up": mergedBase,
	} {
		t.Run(name, func(t *testing.T) {
			increment := t.TempDir()
			cluster.Run(t, 0, "export", "--output", increment, "--base", location)
			cluster.Run(t, 0, "verify", increment)
			jobtest.AssertSameRecords(t, records, jobtest.ReadState(t, increment))
		})
	}
}

// The destination may hold the only copy of the lost writes. For a checkpoint from before them, the lock shows the loss.
func TestFollowingCopyStopsIfItsSourceLostWritesOfTheCheckpoint(t *testing.T) {
	t.Parallel()
	for name, isCheckpointOlder := range map[string]bool{"checkpoint after the lost writes": false, "checkpoint before the lost writes": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, destination, path := jobtest.StartCluster(t, 3, 2), jobtest.StartCluster(t, 3, 1), filepath.Join(t.TempDir(), "checkpoint")
			arguments := []string{"copy", "--follow", "--to", destination.GetEndpoints(), "--checkpoint", path, "--timeout", "1m"}
			followUntilCurrent := func() (checkpoint []byte) {
				command := jobtest.StartCommand(t, source.NewCommand(t.Context(), arguments...))
				for range 3 {
					jobtest.MeasureLag(t, source, destination, jobtest.Timeout)
				}
				require.NoError(t, command.Process.Signal(os.Interrupt))
				command.WaitForExit(t, 3)
				checkpoint, err := os.ReadFile(path)
				require.NoError(t, err)
				return checkpoint
			}
			records := source.PutPrefixedRecords(t, "kept/", 2000)
			olderCheckpoint := followUntilCurrent()
			source.SnapshotDisks(t)
			source.PutPrefixedRecords(t, "lost/", 40)
			source.PutRecords(t, jobtest.RecordMap{"kept/0": "lost"})
			followUntilCurrent()
			if isCheckpointOlder {
				require.NoError(t, os.WriteFile(path, olderCheckpoint, 0o600))
			}
			source.RestoreDisks(t)
			maps.Copy(records, source.PutPrefixedRecords(t, "new/", 200))

			source.Run(t, 0, "cluster", "set", "read-only", "on", "--timeout", "1m")
			copied := destination.ReadRecords(t)
			require.Equal(t, "lost", copied["kept/0"])
			for range 2 {
				assert.Contains(t, source.Run(t, 3, arguments...).Stderr, "as after a restore of every disk")
				jobtest.AssertSameRecords(t, copied, destination.ReadRecords(t))
			}
			destination.Run(t, 0, "cluster", "unlock")
			require.NoError(t, os.Remove(path))
			arguments = append(arguments, "--overwrite", "--delete")
			source.Run(t, 0, arguments...)
			jobtest.AssertSameRecords(t, records, destination.ReadRecords(t))
		})
	}
}

func TestIncrementStaysSmallAcrossRestartsSplitsAndMoves(t *testing.T) {
	t.Parallel()
	cluster, base, increment := jobtest.StartCluster(t, 4, 1), t.TempDir(), t.TempDir()
	cluster.Run(t, 0, "cluster", "set", "balancer", "off")
	records := cluster.PutPrefixedRecords(t, "kept/", 2000)
	cluster.Run(t, 0, "export", "--output", base)
	operator := admin.New(admin.Config{Endpoints: cluster.Endpoints(), Timeout: jobtest.Timeout})
	defer operator.Close()
	view := &testcluster.Cluster{Cluster: cluster.Cluster, Admin: operator}
	// Afterwards, every replica is from a snapshot.
	for _, nodeID := range view.LocatePartition(t, "key").Replicas {
		view.MoveReplica(t, view.LocatePartition(t, "key"), nodeID)
		maps.Copy(records, cluster.PutPrefixedRecords(t, fmt.Sprint("moved/", nodeID, "/"), 10))
	}
	_, err := operator.SplitPartition(t.Context(), view.LocatePartition(t, "key").ID)
	require.NoError(t, err)
	maps.Copy(records, cluster.PutPrefixedRecords(t, "split/", 10))
	view.RestartAll(t)
	maps.Copy(records, cluster.PutPrefixedRecords(t, "restarted/", 10))

	cluster.Run(t, 0, "export", "--output", increment, "--base", base)
	jobtest.AssertSameRecords(t, records, jobtest.ReadState(t, increment))
	assert.Less(t, int(jobtest.OpenExport(t, increment).RecordCount), 100)
}

// The update would lose the new writes, whose versions are below those of the lost ones in the pass.
func TestRestoreOfEveryDiskBeforeTheEndOfAnUpdateFailsTheExport(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 2)
	export := jobtest.SegmentedExport{Cluster: cluster, Location: t.TempDir(), Count: 2}
	cluster.PutPrefixedRecords(t, "kept/", 10)
	cluster.SnapshotDisks(t)
	cluster.PutPrefixedRecords(t, "lost/", 100)
	cluster.PutRecords(t, jobtest.MakeSmallRecords(20, "lost"))
	export.Start(t, 0, "--no-wait").WaitForExit(t, 0)
	cluster.PutPrefixedRecords(t, "late/", 2000)
	cluster.DeleteCuts(t)
	killed := export.Start(t, 1, "--max-rate", "400")
	export.WaitForFiles(t, "checkpoint-1????01*", 1)
	killed.Kill(t)
	cluster.RestoreDisks(t)
	cluster.PutRecords(t, jobtest.MakeSmallRecords(20, "new"))
	cluster.PutPrefixedRecords(t, "new/", 3000)
	assert.Contains(t, export.Start(t, 1).WaitForExit(t, 3).Stderr, "restore of every disk")
	assert.False(t, jobtest.OpenExport(t, export.Location).IsFinished())
}
