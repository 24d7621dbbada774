package copyjob

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/testcluster"
)

func TestStatusAndMetricsShowAReadOnlyOrLockedCluster(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 4)
	cluster.Run(t, 0, "cluster", "set", "balancer", "off")
	cluster.WaitForWriteAccess(t, jobtest.WriteAccess{ReadOnly: "false", LockedBy: "null", ReadOnlyPartitions: 0, LockedPartitions: 0})
	assert.NotRegexp(t, "Read-only|Locked", cluster.Run(t, 0, "cluster", "status").Stdout)

	cluster.LockInterval(t, position.Segment(0, 2), 1)
	cluster.WaitForWriteAccess(t, jobtest.WriteAccess{ReadOnly: "false", LockedBy: `"nightly"`, ReadOnlyPartitions: 0, LockedPartitions: 2})
	assert.Contains(t, cluster.Run(t, 0, "cluster", "status").Stdout, `Locked: the job "nightly" copies to 2 of 4 partitions`)

	cluster.Run(t, 0, "cluster", "set", "read-only", "on")
	(&testcluster.Cluster{Cluster: cluster.Cluster}).RestartAll(t)
	cluster.WaitForWriteAccess(t, jobtest.WriteAccess{ReadOnly: "true", LockedBy: `"nightly"`, ReadOnlyPartitions: 4, LockedPartitions: 2})
	assert.Contains(t, cluster.Run(t, 0, "cluster", "status").Stdout, "Read-only: 4 of 4 partitions refuse writes")

	cluster.Run(t, 0, "cluster", "unlock")
	cluster.Run(t, 0, "cluster", "set", "read-only", "off")
	cluster.WaitForWriteAccess(t, jobtest.WriteAccess{ReadOnly: "false", LockedBy: "null", ReadOnlyPartitions: 0, LockedPartitions: 0})
}
