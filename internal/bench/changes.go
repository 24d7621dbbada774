package bench

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/control/admin"
)

const (
	// A status costs every node a request, so its users accept one of these ages.
	maxPartitionListAge = 2 * time.Second
	maxNodeListAge      = 10 * time.Second

	maxConcurrentChanges = 16
)

// clusterView caches the status of the cluster.
type clusterView struct {
	admin  *admin.Client
	latest atomic.Pointer[timedStatus]
}

type timedStatus struct {
	*admin.Status
	time time.Time
}

func (v *clusterView) getStatus(ctx context.Context, maxAge time.Duration) (*admin.Status, error) {
	if latest := v.latest.Load(); latest != nil && time.Since(latest.time) < maxAge {
		return latest.Status, nil
	}
	status, err := v.admin.GetStatus(ctx)
	if err == nil {
		v.latest.Store(&timedStatus{status, time.Now()})
	}
	return status, err
}

// listHTTPAddresses uses the latest status if a new one does not arrive in time.
func (v *clusterView) listHTTPAddresses(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, scrapeInterval)
	defer cancel()
	_, _ = v.getStatus(ctx, maxNodeListAge)
	var addresses []string
	for _, node := range v.latest.Load().Nodes {
		if node.State == admin.StateUp || node.State == admin.StateDraining {
			addresses = append(addresses, node.HTTPAddress)
		}
	}
	return addresses
}

func listUpNodes(status *admin.Status) []admin.NodeStatus {
	return slices.DeleteFunc(slices.Clone(status.Nodes), func(node admin.NodeStatus) bool { return node.State != admin.StateUp })
}

// partitionChange is a split if toNodeID is 0, and otherwise a move.
type partitionChange struct{ partitionID, fromNodeID, toNodeID uint64 }

// partitionChanger alternates moves and splits, or only splits if every node holds every partition.
type partitionChanger struct {
	view   *clusterView
	logger *slog.Logger

	mutex  sync.Mutex
	counts Disturbances
	// busyUntil holds the partitions that are changing, or whose change the cached status may lack.
	busyUntil map[uint64]time.Time
}

// run starts one change every interval, and counts those that complete before ctx ends.
func (c *partitionChanger) run(ctx context.Context, interval time.Duration, seed uint64) {
	if interval == 0 {
		return
	}
	c.busyUntil = map[uint64]time.Time{}
	random := rand.New(rand.NewPCG(seed, 0))
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	var group errgroup.Group
	group.SetLimit(maxConcurrentChanges)
	for index := 0; ; index++ {
		select {
		case <-ctx.Done():
			_ = group.Wait()
			return
		case <-ticker.C:
		}
		status, err := c.view.getStatus(ctx, maxPartitionListAge)
		if err != nil {
			continue
		}
		if change, ok := c.planChange(status, random, index%2 == 0); ok {
			group.Go(func() error { c.applyChange(ctx, change); return nil })
		}
	}
}

func (c *partitionChanger) planChange(status *admin.Status, random *rand.Rand, prefersMove bool) (partitionChange, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	idle := slices.DeleteFunc(slices.Clone(status.Partitions), func(partition admin.Partition) bool {
		return partition.Move != nil || len(partition.Replicas) != status.ReplicaCount || now.Before(c.busyUntil[partition.ID])
	})
	if len(idle) == 0 {
		return partitionChange{}, false
	}
	partition := idle[random.IntN(len(idle))]
	change := partitionChange{fromNodeID: partition.Replicas[random.IntN(len(partition.Replicas))]}
	if targets := listMoveTargets(status, partition, change.fromNodeID); prefersMove && len(targets) > 0 {
		change.toNodeID = targets[random.IntN(len(targets))].ID
	} else if other := idle[random.IntN(len(idle))]; other.Size > partition.Size {
		partition = other // Splitting the larger of two avoids empty partitions in a long run.
	}
	change.partitionID = partition.ID
	c.busyUntil[partition.ID] = now.Add(time.Hour)
	return change, true
}

// listMoveTargets returns the nodes that can take the replica on fromNodeID without leaving its zone.
func listMoveTargets(status *admin.Status, partition admin.Partition, fromNodeID uint64) []admin.NodeStatus {
	nodes := listUpNodes(status)
	sourceIndex := slices.IndexFunc(nodes, func(node admin.NodeStatus) bool { return node.ID == fromNodeID })
	if sourceIndex < 0 {
		return nil
	}
	zone := nodes[sourceIndex].Zone
	return slices.DeleteFunc(nodes, func(node admin.NodeStatus) bool {
		return node.Zone != zone || slices.Contains(partition.Replicas, node.ID)
	})
}

func (c *partitionChanger) applyChange(ctx context.Context, change partitionChange) {
	var err error
	count := &c.counts.Splits
	if change.toNodeID == 0 {
		_, err = c.view.admin.SplitPartition(ctx, change.partitionID)
	} else {
		count = &c.counts.Moves
		_, err = c.view.admin.MovePartition(ctx, change.partitionID, change.fromNodeID, change.toNodeID)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.busyUntil[change.partitionID] = time.Now().Add(maxPartitionListAge)
	if err == nil {
		*count++
	} else if ctx.Err() == nil {
		c.counts.FailedChanges++
		c.logger.Warn("a move or split failed", "partition", change.partitionID, "to", change.toNodeID, "error", err)
	}
}
