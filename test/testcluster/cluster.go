// Package testcluster starts clusters of real processes for tests and benchmarks, and reaches them
// through each public interface.
package testcluster

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/control/setting"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// Timeout bounds every wait. It is not a speed target.
const Timeout = time.Minute

// buildBinary builds the server at its first call, so that a run that starts no cluster does not.
var buildBinary func() (string, error)

// Main runs the tests, and returns the exit code for TestMain.
func Main(m *testing.M) int {
	directory, err := os.MkdirTemp("", "telwick-test-")
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	defer os.RemoveAll(directory)
	buildBinary = sync.OnceValues(func() (string, error) { return localcluster.BuildBinary(directory) })
	return m.Run()
}

// GetBinary returns the path of this build's executable.
func GetBinary(t testing.TB) string {
	t.Helper()
	binary, err := buildBinary()
	require.NoError(t, err)
	return binary
}

// Cluster is a cluster whose balancer is off, so that only the test moves its partitions.
type Cluster struct {
	*localcluster.Cluster
	Admin  *admin.Client
	Client *client.Client
}

// Start starts a cluster that ends with the test. It sets Directory in config, and Binary defaults to
// this build. With SkipInit, the result has no Client.
func Start(t testing.TB, config localcluster.Config) *Cluster {
	t.Helper()
	config.Binary, config.Directory = cmp.Or(config.Binary, GetBinary(t)), t.TempDir()
	processes, err := localcluster.Start(context.Background(), config)
	require.NoError(t, err)
	c := &Cluster{Cluster: processes, Admin: admin.New(admin.Config{Endpoints: processes.Endpoints(), Timeout: Timeout})}
	t.Cleanup(func() {
		c.Admin.Close()
		require.NoError(t, c.Close())
		for _, node := range c.Nodes() {
			if t.Failed() {
				t.Logf("log of %s:\n%s", node.Address, node.ReadLogTail())
			}
		}
	})
	if config.SkipInit {
		return c
	}
	require.NoError(t, c.Admin.SetSetting(t.Context(), "balancer", "off"))
	c.Client = c.NewClient(t, client.Config{})
	return c
}

// NewClient returns a client that has read the directory. Endpoints default to every node.
func (c *Cluster) NewClient(t testing.TB, config client.Config) *client.Client {
	t.Helper()
	if config.Endpoints == nil {
		config.Endpoints = c.Endpoints()
	}
	config.Timeout = Timeout
	created, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = created.Close() })
	_, err = created.GetClusterID(t.Context())
	require.NoError(t, err)
	return created
}

// MapNodes returns the processes by node ID.
func (c *Cluster) MapNodes(t testing.TB) map[uint64]*localcluster.Node {
	t.Helper()
	nodes := map[uint64]*localcluster.Node{}
	WaitUntil(t, "the status lists every node", func() bool {
		status, err := c.Admin.GetStatus(t.Context())
		require.NoError(t, err)
		for _, record := range status.Nodes {
			nodes[record.ID] = c.Nodes()[slices.Index(c.Endpoints(), record.Address)]
		}
		return len(nodes) == len(c.Nodes())
	})
	return nodes
}

// LocatePartition returns the partition of key, once it has a leader.
func (c *Cluster) LocatePartition(t testing.TB, key string) (partition admin.Partition) {
	t.Helper()
	WaitUntil(t, "the partition has a leader", func() bool {
		var err error
		partition, err = c.Admin.LocatePartition(t.Context(), []byte(key))
		require.NoError(t, err)
		return partition.Leader != 0
	})
	return partition
}

// MoveReplica moves the replica of partition on fromNodeID to the lowest node ID that has none.
func (c *Cluster) MoveReplica(t testing.TB, partition admin.Partition, fromNodeID uint64) admin.Partition {
	t.Helper()
	toNodeID := uint64(1)
	for slices.Contains(partition.Replicas, toNodeID) {
		toNodeID++
	}
	moved, err := c.Admin.MovePartition(t.Context(), partition.ID, fromNodeID, toNodeID)
	require.NoError(t, err)
	return moved
}

// RestartAll kills every node, and then starts them all.
func (c *Cluster) RestartAll(t testing.TB) {
	t.Helper()
	for _, node := range c.Nodes() {
		require.NoError(t, node.Kill())
	}
	for _, node := range c.Nodes() {
		require.NoError(t, node.Start(t.Context()))
	}
	for _, node := range c.Nodes() {
		WaitUntilReady(t, node)
	}
}

// WaitUntilReady waits until node serves.
func WaitUntilReady(t testing.TB, node *localcluster.Node) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	require.NoError(t, node.WaitUntilReady(ctx))
}

// WaitUntil polls on the test's goroutine, so that condition may use require.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); !condition(); time.Sleep(20 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

// AllowDividedTags lets splits put bounds between keys with equal hashes. It returns once every node has the setting.
func (c *Cluster) AllowDividedTags(t testing.TB) {
	t.Helper()
	require.NoError(t, c.Admin.SetSetting(t.Context(), setting.MaxAtomicTagSize.Name, "0"))
	WaitForSetting(t, c.Endpoints(), setting.MaxAtomicTagSize.Name, "0")
}

// WaitForSetting returns once the nodes at endpoints, which use no TLS, have the value of a setting.
func WaitForSetting(t testing.TB, endpoints []string, name, value string) {
	t.Helper()
	pool := wire.NewPool(&wire.Dialer{})
	defer pool.Close()
	for _, endpoint := range endpoints {
		WaitUntil(t, "the node has the setting", func() bool {
			directory, _ := wire.MethodDirectory.Call(t.Context(), pool, wire.Target{Address: endpoint}, &pb.DirectoryRequest{})
			return directory.GetSettings()[name] == value
		})
	}
}
