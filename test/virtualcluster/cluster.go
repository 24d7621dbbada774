// Package virtualcluster runs whole servers in a testing/synctest bubble, on a simulated network and
// in-memory disks whose faults a test controls.
package virtualcluster

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/server"
)

// RecordCount is the number of records that a cluster starts with.
const RecordCount = 50

// Cluster is nodes in a synctest bubble that hold RecordCount records.
type Cluster struct {
	*testing.T
	Network    *simnet.Network
	Nodes      []*Node
	Store      *kvclient.Client
	Admin      *admin.Client
	HTTPClient *http.Client
}

// Start starts three nodes with two partitions.
func Start(t *testing.T) *Cluster { return StartOfSize(t, 3, 2) }

// StartOfSize starts a cluster that stops at the end of t. Each option changes the configuration of every node.
func StartOfSize(t *testing.T, nodeCount, partitionCount int, options ...func(*server.Config)) *Cluster {
	network := simnet.New(1)
	var endpoints []string
	for i := range nodeCount {
		endpoints = append(endpoints, fmt.Sprintf("n%d:7400", i))
	}
	operator := network.StartHost("operator")
	store, err := kvclient.New(kvclient.Config{Endpoints: endpoints, Network: operator})
	require.NoError(t, err)
	c := &Cluster{T: t, Network: network, Store: store, Admin: admin.New(admin.Config{Endpoints: endpoints, Network: operator})}
	c.HTTPClient = &http.Client{Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext:       func(ctx context.Context, _, address string) (net.Conn, error) { return operator.Dial(ctx, address) },
	}}
	for i, address := range endpoints {
		host, disk := fmt.Sprint("n", i), NewDisk()
		node := &Node{Disk: disk, Config: server.Config{
			DataDirectory: "/data", Listen: address, HTTPListen: host + ":7500", Join: endpoints, ClusterName: "test", Insecure: true,
			FS: disk, Network: network.StartHost(host), Logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("host", host),
		}}
		for _, option := range options {
			option(&node.Config)
		}
		node.Start()
		c.Nodes = append(c.Nodes, node)
	}
	t.Cleanup(func() {
		_ = store.Close()
		c.Admin.Close()
		for _, node := range c.Nodes {
			_ = node.Stop()
		}
		time.Sleep(time.Minute) // Lets the timers of closed connections expire.
	})
	require.NoError(t, c.Admin.Init(t.Context(), partitionCount))
	c.WriteRecords()
	return c
}

// WriteRecords puts the RecordCount initial records.
func (c *Cluster) WriteRecords() {
	for i := range RecordCount {
		_, err := c.Store.Put(c.Context(), fmt.Append(nil, "key", i), []byte("value"))
		require.NoError(c, err)
	}
}

// Send is SendBody without a body.
func (c *Cluster) Send(node *Node, method, path string) (status int, body string) {
	return c.SendBody(node, method, path, nil)
}

// SendBody sends an HTTP request to node. If it gets no response, status is 0 and body is the error.
func (c *Cluster) SendBody(node *Node, method, path string, requestBody io.Reader) (status int, body string) {
	request, err := http.NewRequest(method, "http://"+node.Config.HTTPListen+path, requestBody)
	require.NoError(c, err)
	response, err := c.HTTPClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(c, err)
	return response.StatusCode, string(content)
}

// WaitUntil fails the test unless condition holds within two minutes.
func (c *Cluster) WaitUntil(description string, condition func() bool) {
	c.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !condition(); time.Sleep(200 * time.Millisecond) {
		require.True(c, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

// WaitForReadiness waits until /readyz of node answers expectedStatus.
func (c *Cluster) WaitForReadiness(node *Node, expectedStatus int) {
	c.Helper()
	c.WaitUntil(fmt.Sprint("/readyz answers ", expectedStatus), func() bool {
		status, _ := c.Send(node, http.MethodGet, "/readyz")
		return status == expectedStatus
	})
}

// BlockLinks drops the traffic between host and each of others, in both directions.
func (c *Cluster) BlockLinks(host string, others ...string) {
	for _, other := range others {
		c.Network.Block(host, other)
		c.Network.Block(other, host)
	}
}

// StartOtherCluster returns the address of the first node of a new cluster.
func (c *Cluster) StartOtherCluster() string {
	nodes, operator := c.StartUninitializedNodes("other", []*Disk{NewDisk(), NewDisk(), NewDisk()})
	require.NoError(c, operator.Init(c.Context(), 1))
	return nodes[0].Config.Listen
}
