package server_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/server"
)

const recordCount = 50

// faultyDisk is an in-memory disk of 100 GiB whose faults a test switches on and off.
type faultyDisk struct {
	vfs.FS
	// isFull leaves less than the reserve, and hasNoSpace not one byte.
	isFull, hasNoSpace, hasNoInodes atomic.Bool
	failsWrites, isStalled, isSlow  atomic.Bool
	// syncDelay holds a time.Duration.
	syncDelay atomic.Int64
}

func newFaultyDisk() *faultyDisk {
	disk := &faultyDisk{}
	disk.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		for operation.Kind == errorfs.OpFileSyncData && strings.Contains(operation.Path, "/log/") && disk.isStalled.Load() {
			time.Sleep(100 * time.Millisecond)
		}
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && disk.failsWrites.Load() {
			return errorfs.ErrInjected
		}
		if (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) && disk.hasNoSpace.Load() {
			return syscall.ENOSPC
		}
		if operation.Kind == errorfs.OpFileSyncData && disk.isSlow.Load() {
			time.Sleep(80 * time.Millisecond)
		}
		if operation.Kind == errorfs.OpFileSyncData {
			time.Sleep(time.Duration(disk.syncDelay.Load()))
		}
		return nil
	}))
	return disk
}

func (d *faultyDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.hasNoSpace.Load() {
		return vfs.DiskUsage{TotalBytes: 100 << 30}, nil
	}
	if d.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 500 << 20}, nil
	}
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 50 << 30}, nil
}

type testNode struct {
	config server.Config
	disk   *faultyDisk
	cancel context.CancelFunc
	// exited is closed when Run has returned runError.
	exited   chan struct{}
	runError error
}

func (n *testNode) start() {
	var ctx context.Context
	ctx, n.cancel = context.WithCancel(context.Background())
	n.exited = make(chan struct{})
	go func() {
		defer close(n.exited)
		n.runError = server.Run(ctx, n.config)
	}()
}

func (n *testNode) stop() error {
	n.cancel()
	<-n.exited
	return n.runError
}

func (n *testNode) listQuarantined(t *testing.T) (paths []string) {
	names, err := n.disk.List("/data")
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasPrefix(name, "set-aside-") {
			paths = append(paths, "/data/"+name)
		}
	}
	return paths
}

// testCluster is nodes in a synctest bubble that hold recordCount records.
type testCluster struct {
	*testing.T
	network    *simnet.Network
	nodes      []*testNode
	store      *kvclient.Client
	admin      *admin.Client
	httpClient *http.Client
}

func startCluster(t *testing.T) *testCluster { return startClusterOfSize(t, 3, 2) }

func startClusterOfSize(t *testing.T, nodeCount, partitionCount int, options ...func(*server.Config)) *testCluster {
	network := simnet.New(1)
	var endpoints []string
	for i := range nodeCount {
		endpoints = append(endpoints, fmt.Sprintf("n%d:7400", i))
	}
	operator := network.StartHost("operator")
	store, err := kvclient.New(kvclient.Config{Endpoints: endpoints, Network: operator})
	require.NoError(t, err)
	c := &testCluster{T: t, network: network, store: store, admin: admin.New(admin.Config{Endpoints: endpoints, Network: operator})}
	c.httpClient = &http.Client{Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext:       func(ctx context.Context, _, address string) (net.Conn, error) { return operator.Dial(ctx, address) },
	}}
	for i, address := range endpoints {
		host, disk := fmt.Sprint("n", i), newFaultyDisk()
		node := &testNode{disk: disk, config: server.Config{
			DataDirectory: "/data", Listen: address, HTTPListen: host + ":7500", Join: endpoints, ClusterName: "test", Insecure: true,
			FS: disk, Network: network.StartHost(host), Logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("host", host),
		}}
		for _, option := range options {
			option(&node.config)
		}
		node.start()
		c.nodes = append(c.nodes, node)
	}
	t.Cleanup(func() {
		_ = store.Close()
		c.admin.Close()
		for _, node := range c.nodes {
			_ = node.stop()
		}
		time.Sleep(time.Minute) // Lets the timers of closed connections expire.
	})
	require.NoError(t, c.admin.Init(t.Context(), partitionCount))
	c.writeRecords()
	return c
}

func (c *testCluster) writeRecords() {
	for i := range recordCount {
		_, err := c.store.Put(c.Context(), fmt.Append(nil, "key", i), []byte("value"))
		require.NoError(c, err)
	}
}

func (c *testCluster) send(node *testNode, method, path string) (status int, body string) {
	return c.sendBody(node, method, path, nil)
}

func (c *testCluster) sendBody(node *testNode, method, path string, requestBody io.Reader) (status int, body string) {
	request, err := http.NewRequest(method, "http://"+node.config.HTTPListen+path, requestBody)
	require.NoError(c, err)
	response, err := c.httpClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(c, err)
	return response.StatusCode, string(content)
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !condition(); time.Sleep(200 * time.Millisecond) {
		require.True(c, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

func (c *testCluster) waitForReadiness(node *testNode, expectedStatus int) {
	c.Helper()
	c.waitUntil(fmt.Sprint("/readyz answers ", expectedStatus), func() bool {
		status, _ := c.send(node, http.MethodGet, "/readyz")
		return status == expectedStatus
	})
}

// requireRepaired waits for three healthy replicas of every partition, checks that node serves
// every record together with one other node, and returns its ID.
func (c *testCluster) requireRepaired(node *testNode) (nodeID uint64) {
	c.Helper()
	c.waitForReadiness(node, http.StatusOK)
	c.waitUntil("every partition is repaired", func() bool {
		status, err := c.admin.GetStatus(c.Context())
		require.NoError(c, err)
		for _, member := range status.Nodes {
			if member.Address == node.config.Listen && member.State == admin.StateUp {
				nodeID = member.ID
			}
		}
		return status.UnderReplicatedPartitionCount+status.UnavailablePartitionCount+status.MovingPartitionCount == 0
	})
	require.NoError(c, c.nodes[0].stop()) // The repaired node is now needed for every majority.
	actualCount := 0
	for _, err := range c.store.Scan(c.Context(), kvclient.ScanOptions{}) {
		require.NoError(c, err)
		actualCount++
	}
	require.Equal(c, recordCount, actualCount)
	return nodeID
}
