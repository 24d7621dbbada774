package promises

import (
	"context"
	"math/rand/v2"
	"os"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/test/testcluster"
)

const (
	// minOutageDuration is how long a node must have been down before its peers may lose power.
	minOutageDuration = 5 * time.Second
	// minRebootNodeCount is the smallest cluster that serves after a reboot during a short outage.
	minRebootNodeCount = 4
)

// requireServing requires that every partition serves a page, which needs a leader with a quorum.
func (i *injector) requireServing() {
	ctx, cancel := context.WithTimeout(i.t.Context(), testcluster.Timeout)
	defer cancel()
	if !i.workload.scanInOrder(ctx, scanOptions{segmentCount: 1}) {
		status, err := i.cluster.Admin.GetStatus(i.t.Context())
		require.Failf(i.t, "a partition does not serve while one node is down", "status: %+v, error: %v", status, err)
	}
	i.workload.addCount("required scans beside a down node", 1)
}

// stopAll calls stop for all nodes at once.
func (i *injector) stopAll(nodes []*localcluster.Node, stop func(*localcluster.Node) error) {
	var stops errgroup.Group
	for _, node := range nodes {
		stops.Go(func() error { return stop(node) })
	}
	require.NoError(i.t, stops.Wait())
}

// restartBesideDeadNode restarts, reboots and pauses the peers of a node that stays down.
func (i *injector) restartBesideDeadNode(nodes []*localcluster.Node) {
	dead := i.chooseLosingNode(nodes)
	i.killNode(dead)
	time.Sleep(minOutageDuration)
	for range len(nodes) - 1 {
		peer := pickRandom(nodes[1:]...)
		if rand.N(4) == 0 {
			i.pauseNode([]*localcluster.Node{peer})
		}
		i.stopNode(peer)
		if len(nodes) >= minRebootNodeCount {
			i.rebootAtRandom(peer)
		}
		i.waitDuringFault()
		i.startNode(peer)
		i.requireServing()
	}
	i.startNode(dead)
}

// restartAllButOne stops every node, cleanly or by a crash of its process, and one stays down.
func (i *injector) restartAllButOne(nodes []*localcluster.Node) {
	absent := i.chooseLosingNode(nodes)
	i.stopAll(nodes, pickRandom((*localcluster.Node).Terminate, (*localcluster.Node).Kill))
	for _, node := range nodes[1:] {
		i.startNode(node)
	}
	i.requireServing()
	i.startNode(absent)
}

// rebootAllButOneAndRecover is a power failure of the site, after which one machine returns only after a recovery.
func (i *injector) rebootAllButOneAndRecover(nodes []*localcluster.Node) {
	absent := i.chooseLosingNode(nodes)
	i.stopAll(nodes, (*localcluster.Node).Kill)
	i.workload.uptimeLossTime.Store(faultInProgress)
	for _, node := range nodes[1:] {
		require.NoError(i.t, os.RemoveAll(node.GetRuntimeDirectory()))
		i.startNode(node)
	}
	i.recoverCluster()
	i.requireServing()
	i.startNode(absent)
}

// recoverCluster runs `cluster recover`, unless every partition serves. The checker allows it no loss.
func (i *injector) recoverCluster() {
	_, stderr, err := i.cluster.RunCommand(i.t.Context(), nil, "cluster", "recover", "--yes")
	if err == nil {
		i.workload.addCount("recoveries", 1)
		return
	}
	require.Contains(i.t, stderr, pb.ErrNothingToRecover.Message)
}
