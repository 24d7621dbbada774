package recoverytest

import (
	"fmt"
	"log/slog"
	"net/http"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/test/virtualcluster"
)

func (c *Cluster) GetHost(nodeID uint64) *simnet.Host {
	return c.Nodes[nodeID-1].Config.Network.(*simnet.Host)
}

func (c *Cluster) StartNodes(nodeIDs ...uint64) {
	for _, nodeID := range nodeIDs {
		c.Nodes[nodeID-1].Start()
	}
}

// StopNodes stops nodeIDs without a last message to the other nodes.
func (c *Cluster) StopNodes(nodeIDs ...uint64) {
	c.CutOffNodes(nodeIDs...)
	for _, nodeID := range nodeIDs {
		require.NoError(c, c.Nodes[nodeID-1].Stop())
		c.Network.ResetConnections(fmt.Sprint("n", nodeID-1))
	}
	c.Network.Heal()
}

// RestartNode calls configure while nodeID is stopped, and then waits until every node is ready.
func (c *Cluster) RestartNode(nodeID uint64, configure func(*virtualcluster.Node)) {
	node := c.Nodes[nodeID-1]
	require.NoError(c, node.Stop())
	configure(node)
	node.Start()
	for _, node := range c.Nodes {
		c.WaitForReadiness(node, http.StatusOK)
	}
}

func (c *Cluster) RestartEveryNode(changeDisk func(*virtualcluster.Node)) {
	for index := range uint64(len(c.Nodes)) {
		c.StopNodes(index + 1)
	}
	for _, node := range c.Nodes {
		changeDisk(node)
		node.Start()
	}
	for _, node := range c.Nodes {
		c.WaitForReadiness(node, http.StatusOK)
	}
}

// AddNode starts a node that no other node's --join list names, and waits until it is ready.
func (c *Cluster) AddNode() (nodeID uint64) {
	host, disk, config := fmt.Sprint("n", len(c.Nodes)), virtualcluster.NewDisk(), c.Nodes[0].Config
	config.Listen, config.HTTPListen, config.FS, config.Network = host+":7400", host+":7500", disk, c.Network.StartHost(host)
	config.Logger = slog.New(slog.NewTextHandler(c.Output(), nil)).With("host", host)
	node := &virtualcluster.Node{Disk: disk, Config: config}
	node.Start()
	c.Nodes = append(c.Nodes, node)
	c.WaitForReadiness(node, http.StatusOK)
	return uint64(len(c.Nodes))
}

// CutOffNodes blocks the links between nodeIDs and the other nodes.
func (c *Cluster) CutOffNodes(nodeIDs ...uint64) {
	for _, nodeID := range nodeIDs {
		for index := range uint64(len(c.Nodes)) {
			if !slices.Contains(nodeIDs, index+1) {
				c.BlockLinks(fmt.Sprint("n", nodeID-1), fmt.Sprint("n", index))
			}
		}
	}
}

// ReconnectNode ends the isolation of nodeID, and discards the messages that it has missed.
func (c *Cluster) ReconnectNode(nodeID uint64) {
	c.Network.ResetConnections(fmt.Sprint("n", nodeID-1))
	c.Network.Heal()
}

func (c *Cluster) DeclareLoss(nodeID uint64) {
	c.WaitUntil("the loss is accepted without --force", func() bool { return c.Admin.DeclareLost(c.Context(), nodeID) == nil })
}
