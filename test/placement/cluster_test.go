package placement

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/virtualcluster"
)

var zones = []string{"a", "b", "c"}

type cluster struct{ *virtualcluster.Cluster }

// startCluster assigns the zones in rotation, and waits until the first plans have run.
func startCluster(t *testing.T, nodeCount, partitionCount int, options ...func(*server.Config)) cluster {
	index := 0
	assignZone := func(config *server.Config) {
		config.Zone = zones[index%len(zones)]
		index++
	}
	c := cluster{virtualcluster.StartOfSize(t, nodeCount, partitionCount, append(options, assignZone)...)}
	time.Sleep(10 * time.Second)
	return c
}

func (c cluster) getConfig(nodeID uint64) server.Config { return c.Nodes[nodeID-1].Config }

func (c cluster) listZoneNodes(zone string) []*virtualcluster.Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *virtualcluster.Node) bool { return node.Config.Zone != zone })
}

func stopTogether(nodes []*virtualcluster.Node) {
	for _, node := range nodes {
		node.Cancel()
	}
	for _, node := range nodes {
		_ = node.Stop()
	}
}

// listAllPartitions includes the system partition.
func listAllPartitions(status *admin.Status) []admin.Partition {
	return append(slices.Clone(status.Partitions), status.SystemPartition.Partition)
}

// mapEpochs returns the epoch of each partition by its ID. Every move raises it.
func mapEpochs(status *admin.Status) map[uint64]uint64 {
	epochs := map[uint64]uint64{}
	for _, partition := range listAllPartitions(status) {
		epochs[partition.ID] = partition.Epoch
	}
	return epochs
}

func (c cluster) countLeaders(status *admin.Status, zone string) (count int) {
	for _, partition := range listAllPartitions(status) {
		if partition.Leader != 0 && c.getConfig(partition.Leader).Zone == zone {
			count++
		}
	}
	return count
}

// startLoad puts and gets keys until the result is called. Each call must succeed within timeout.
func (c cluster) startLoad(timeout time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(c.Context())
	var writers sync.WaitGroup
	for writer := range 2 {
		writers.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				key := fmt.Append(nil, "load", writer, "-", index)
				callContext, cancelCall := context.WithTimeout(context.Background(), timeout)
				_, putErr := c.Store.Put(callContext, key, key)
				record, getErr := c.Store.Get(callContext, key)
				cancelCall()
				if !assert.NoError(c, putErr) || !assert.NoError(c, getErr) || !assert.Equal(c, key, record.Value) {
					return
				}
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
	return func() {
		cancel()
		writers.Wait()
	}
}

func (c cluster) set(name, value string) {
	require.NoError(c, c.Admin.SetSetting(c.Context(), name, value))
}
