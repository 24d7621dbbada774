package segments

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/telwick/telwick/test/jobtest"
)

func TestRecoveryDuringAnUpdateFailsTheExport(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 5, 1)
	cluster.Run(t, 0, "cluster", "set", "balancer", "off")
	cluster.PutPrefixedRecords(t, "kept/", 10)
	export := jobtest.SegmentedExport{Cluster: cluster, Location: t.TempDir(), Count: 2}
	export.Start(t, 0, "--no-wait").WaitForExit(t, 0)
	cluster.LoseWrites(t, func() { export.KillDuringUpdate(t) })
	assert.Contains(t, export.Start(t, 1).WaitForExit(t, 3).Stderr, "it was recovered")
}

func TestRestoreThatLosesOnlyWritesOfTheUpdateFailsTheExport(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 2)
	cluster.PutPrefixedRecords(t, "kept/", 10)
	export := jobtest.SegmentedExport{Cluster: cluster, Location: t.TempDir(), Count: 2}
	export.Start(t, 0, "--no-wait").WaitForExit(t, 0)
	cluster.SnapshotDisks(t)
	export.KillDuringUpdate(t)
	cluster.RestoreDisks(t)
	assert.Contains(t, export.Start(t, 1).WaitForExit(t, 3).Stderr, "restore of every disk")
	assert.NotEmpty(t, export.ListNames(t, jobtest.UpdateFiles), "they are the only copy of the lost writes")
	assert.Empty(t, cluster.ReadRecords(t).SelectPrefix("key"))
	cluster.Run(t, 0, "import", export.Location, "--allow-partial", "--if-absent")
	assert.NotEmpty(t, cluster.ReadRecords(t).SelectPrefix("key"))
}
