package virtualcluster

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/server"
)

// Restart stops and starts node on the same disk.
func (c *Cluster) Restart(node *Node) {
	require.NoError(c, node.Stop())
	node.Start()
	c.WaitForReadiness(node, http.StatusOK)
}

// Node is one server, which keeps its Config and Disk across restarts.
type Node struct {
	Config server.Config
	Disk   *Disk
	Cancel context.CancelFunc
	// exited is closed when Run has returned RunError.
	Exited   chan struct{}
	RunError error
}

// Start runs the server in the background.
func (n *Node) Start() {
	var ctx context.Context
	ctx, n.Cancel = context.WithCancel(context.Background())
	n.Exited = make(chan struct{})
	go func() {
		defer close(n.Exited)
		n.RunError = server.Run(ctx, n.Config)
	}()
}

// Stop waits for the server to exit, and returns its error.
func (n *Node) Stop() error {
	n.Cancel()
	<-n.Exited
	return n.RunError
}

// ListQuarantined returns the directories that the node has set aside.
func (n *Node) ListQuarantined(t *testing.T) (paths []string) {
	names, err := n.Disk.List("/data")
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasPrefix(name, "set-aside-") {
			paths = append(paths, "/data/"+name)
		}
	}
	return paths
}

// StartUninitializedNodes starts a node on each disk that joins only the others, and returns a client of them.
func (c *Cluster) StartUninitializedNodes(hostPrefix string, disks []*Disk) (nodes []*Node, operator *admin.Client) {
	var endpoints []string
	for i := range disks {
		endpoints = append(endpoints, fmt.Sprintf("%s%d:7400", hostPrefix, i))
	}
	for i, disk := range disks {
		nodes = append(nodes, c.AddNode(fmt.Sprint(hostPrefix, i), disk, endpoints...))
	}
	operator = admin.New(admin.Config{Endpoints: endpoints, Network: c.Network.StartHost(hostPrefix + "-operator")})
	c.Cleanup(operator.Close)
	return nodes, operator
}

// AddNode starts a node with disk on a new host. It joins the cluster, unless seeds names other nodes.
func (c *Cluster) AddNode(host string, disk *Disk, seeds ...string) *Node {
	node := &Node{Config: c.Nodes[0].Config, Disk: disk}
	node.Config.Listen, node.Config.HTTPListen = host+":7400", host+":7500"
	node.Config.FS, node.Config.Network, node.Config.Logger = disk, c.Network.StartHost(host), node.Config.Logger.With("added_host", host)
	if len(seeds) > 0 {
		node.Config.Join = seeds
	}
	node.Start()
	c.Nodes = append(c.Nodes, node)
	return node
}
