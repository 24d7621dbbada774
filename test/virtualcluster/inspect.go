package virtualcluster

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// ListDataPartitions returns the partitions in order.
func (c *Cluster) ListDataPartitions() []admin.Partition {
	partitions, err := c.Admin.ListPartitions(c.Context())
	require.NoError(c, err)
	return slices.DeleteFunc(partitions, func(partition admin.Partition) bool { return partition.ID == pb.SystemPartitionID })
}

// FindTagsByPutStatus returns the tags of a partition with a quorum and of one without, after nodes have stopped.
func (c *Cluster) FindTagsByPutStatus() map[int]string {
	time.Sleep(10 * time.Second)
	tagsByStatus := map[int]string{}
	for i := 0; tagsByStatus[http.StatusOK] == "" || tagsByStatus[http.StatusServiceUnavailable] == ""; i++ {
		require.Less(c, i, 500, "expected partitions with and without a quorum: %v", tagsByStatus)
		tag := fmt.Sprintf("{%d}", i)
		status, _ := c.Send(c.Nodes[0], http.MethodPut, "/v1/kv/"+tag)
		tagsByStatus[status] = tag
	}
	return tagsByStatus
}

// GetStatusAfter sleeps for delay, and then reads the status.
func (c *Cluster) GetStatusAfter(delay time.Duration) *admin.Status {
	time.Sleep(delay)
	status, err := c.Admin.GetStatus(c.Context())
	require.NoError(c, err)
	return status
}

// ListProblems returns a short description of each problem of status.
func ListProblems(status *admin.Status) (problems []string) {
	for _, problem := range status.Problems {
		problems = append(problems, fmt.Sprint(problem.NodeID, " ", problem.Kind))
	}
	return problems
}

// ApplySetting changes a setting, and lets it reach every node, which the change does not wait for.
func (c *Cluster) ApplySetting(name, value string) {
	require.NoError(c, c.Admin.SetSetting(c.Context(), name, value))
	time.Sleep(time.Second)
}
