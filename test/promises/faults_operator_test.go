package promises

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"sync"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/test/testcluster"
)

// useWrongDirectory runs a node on an empty directory for a time, and then on its own again.
func (i *injector) useWrongDirectory(nodes []*localcluster.Node) {
	node := i.chooseLosingNode(nodes)
	ownDirectory := node.DataDirectory
	i.stopNode(node)
	node.DataDirectory = i.t.TempDir()
	i.workload.uptimeLossTime.Store(faultInProgress)
	i.startNode(node)
	if rand.N(2) == 0 {
		testcluster.WaitUntilReady(i.t, node)
	}
	i.waitDuringFault()
	i.stopNode(node)
	node.DataDirectory = ownDirectory
	i.startNode(node)
}

// runClone starts a copy of a node's directory at another address, while the original is stopped,
// paused or running. Both then run until one exits. The original continues on its own directory,
// which lacks whatever the clone has acknowledged.
func (i *injector) runClone(nodes []*localcluster.Node) {
	original := i.chooseLosingNode(nodes)
	if original == i.corruptedNode {
		// Only a start replaces a damaged identity. Both copies of one would join as new, distinct nodes.
		i.restartNodes(original)
		i.waitUntilHealthy()
	}
	i.stopNode(original)
	clone, err := original.NewSibling(i.t.TempDir())
	require.NoError(i.t, err)
	defer i.killNode(clone)
	require.NoError(i.t, os.CopyFS(clone.DataDirectory, os.DirFS(original.DataDirectory)))
	// Start fails for the process that exits as a duplicate.
	startUnlessDuplicate := func(node *localcluster.Node) {
		if node.Start(i.t.Context()) == nil {
			_ = node.WaitUntilReady(i.t.Context())
		}
	}
	switch pickRandom("stopped", "paused", "running") {
	case "stopped":
		startUnlessDuplicate(clone)
		i.waitDuringFault()
		startUnlessDuplicate(original)
	case "paused":
		startUnlessDuplicate(original)
		require.NoError(i.t, original.Pause())
		startUnlessDuplicate(clone)
		i.waitDuringFault()
		require.NoError(i.t, original.Resume())
	case "running":
		i.startNode(original)
		startUnlessDuplicate(clone)
	}
	testcluster.WaitUntil(i.t, "the original or its clone exits", func() bool { return original.PID() == 0 || clone.PID() == 0 })
	i.killNode(clone)
	i.killNode(original)
	i.startNode(original)
}

// declareFalseLoss declares a serving node lost, and a down node that then returns.
func (i *injector) declareFalseLoss(nodes []*localcluster.Node) {
	down := i.chooseLosingNode(nodes)
	downID := i.findNodeID(down)
	require.Error(i.t, i.cluster.Admin.DeclareLost(i.t.Context(), i.findNodeID(nodes[1])))
	i.stopNode(down)
	ctx, cancel := context.WithTimeout(i.t.Context(), callTimeout)
	defer cancel()
	var declaration sync.WaitGroup
	defer declaration.Wait()
	declaration.Go(func() {
		if i.cluster.Admin.DeclareLost(ctx, downID) == nil {
			i.workload.addCount("accepted losses", 1)
		}
	})
	i.waitDuringFault()
	i.startNode(down)
}

func (i *injector) findNodeID(node *localcluster.Node) (nodeID uint64) {
	testcluster.WaitUntil(i.t, "the status lists the node as up", func() bool {
		status, err := i.cluster.Admin.GetStatus(i.t.Context())
		require.NoError(i.t, err)
		index := slices.IndexFunc(status.Nodes, func(listed admin.NodeStatus) bool {
			return listed.Address == node.Address && listed.State == admin.StateUp
		})
		if index >= 0 {
			nodeID = status.Nodes[index].ID
		}
		return index >= 0
	})
	return nodeID
}
