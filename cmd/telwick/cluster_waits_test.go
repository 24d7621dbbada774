package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
)

func TestStatusAdvisesARecoveryOnlyForAwaitedNodesThatAreDown(t *testing.T) {
	status := &admin.Status{
		Nodes:          []admin.NodeStatus{{ID: 1, State: admin.StateUp}, {ID: 2, State: admin.StateDraining}, {ID: 3, State: admin.StateDown}},
		AwaitedNodeIDs: []uint64{1, 2},
	}
	require.NotContains(t, strings.Join(describeWaits(status), "\n"), "cluster recover")
	status.AwaitedNodeIDs = []uint64{1, 2, 3}
	const advice = "If nodes 3 will never return, `telwick cluster recover` continues without them. "
	require.Contains(t, describeWaits(status), advice+"It loses no acknowledged write, unless a disk was restored, cloned or damaged.")
	status.AtRiskPartitionIDs = []uint64{7}
	require.Contains(t, describeWaits(status), advice+"It can lose acknowledged writes of partitions 7.")
}

func TestStatusAdvisesNoRecoveryWhileEveryPartitionServes(t *testing.T) {
	status := &admin.Status{
		Nodes: []admin.NodeStatus{{ID: 3, State: admin.StateDown}}, AwaitedNodeIDs: []uint64{3}, SystemPartition: admin.SystemStatus{IsAvailable: true}}
	advice := strings.Join(describeWaits(status), "\n")
	require.NotContains(t, advice, "cluster recover")
	require.Contains(t, advice, "node declare-lost")
}
