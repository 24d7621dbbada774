package controlplane

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/control/admin"
)

// sampleInterval is the period of the status and of the CPU samples while replicas move.
const sampleInterval = 5 * time.Second

// measureGrowth adds nodes, and waits until each has 90% of the mean number of replicas.
func (c *cluster) measureGrowth() {
	var joins errgroup.Group
	joins.SetLimit(10)
	c.measureMoves("growth", func() {
		for range *addedCount {
			joins.Go(func() error {
				_, err := c.AddNode(c.b.Context())
				return err
			})
		}
		require.NoError(c.b, joins.Wait())
	}, func(status *admin.Status) (missingCount int) {
		minCount := status.PartitionCount * 3 * 9 / 10 / len(status.Nodes)
		for _, node := range status.Nodes {
			missingCount += max(minCount-node.ReplicaCount, 0)
		}
		return missingCount
	})
}

// measureZoneLoss kills a zone that does not hold the controller.
func (c *cluster) measureZoneLoss() {
	require.NoError(c.b, c.Admin.SetSetting(c.b.Context(), "dead-after", "10s"))
	status := c.getStatus()
	lostZone := status.Nodes[int(status.SystemPartition.Leader)%*nodeCount].Zone
	var lostNodes []*localcluster.Node
	for _, node := range status.Nodes {
		if node.Zone == lostZone {
			lostNodes = append(lostNodes, c.Nodes()[slices.Index(c.Endpoints(), node.Address)])
		}
	}
	c.measureMoves("repair", func() { c.runOnEach(lostNodes, (*localcluster.Node).Kill) },
		func(status *admin.Status) int { return status.UnderReplicatedPartitionCount })
}

// measureMoves calls change, and then samples the CPU of the controller's current node until countRemaining returns 0.
func (c *cluster) measureMoves(name string, change func(), countRemaining func(*admin.Status) int) {
	controllerID, start := c.getStatus().SystemPartition.Leader, time.Now()
	change()
	var percentageSum, maxPercentage, periodCount float64
	// firstMoveTime is that of the last sample before any move, since the repair of a zone starts after a delay.
	firstMoveTime, remainingCount, maxRemainingCount := start, 1, 0
	for ; remainingCount > 0 && time.Since(start) < *maxMoveTime; periodCount++ {
		percentage := c.measureCPU(c.Nodes()[controllerID-1:controllerID], func() { time.Sleep(sampleInterval) })[0]
		status := c.getStatus()
		remainingCount, controllerID = countRemaining(status), cmp.Or(status.SystemPartition.Leader, controllerID)
		percentageSum, maxPercentage = percentageSum+percentage, max(maxPercentage, percentage)
		fmt.Fprintf(os.Stderr, "%s after %.0f s: %d moves remain, %d in progress, %d partitions unavailable; controller %d at %.1f%% of a core\n",
			name, time.Since(start).Seconds(), remainingCount, status.MovingPartitionCount, status.UnavailablePartitionCount, controllerID, percentage)
		if status.MovingPartitionCount == 0 && remainingCount >= maxRemainingCount {
			firstMoveTime, maxRemainingCount = time.Now(), remainingCount
		}
		c.describeUnavailablePartitions(status)
	}
	c.report(name+"-s", time.Since(start).Seconds())
	c.report(name+"-since-first-move-s", time.Since(firstMoveTime).Seconds())
	c.report(name+"-remaining-moves", float64(remainingCount))
	c.report(name+"-controller-mean-%core", percentageSum/periodCount)
	c.report(name+"-controller-max-%core", maxPercentage)
}

// describeUnavailablePartitions prints what status has of each, and the same from a second status.
func (c *cluster) describeUnavailablePartitions(status *admin.Status) {
	if status.UnavailablePartitionCount == 0 {
		return
	}
	for _, partition := range slices.Concat(status.Partitions, c.getStatus().Partitions) {
		if slices.Contains(status.UnavailablePartitionIDs, partition.ID) {
			fmt.Fprintf(os.Stderr, "  partition %d: epoch %d, leader %d, voters %v, move %v\n", partition.ID, partition.Epoch, partition.Leader, partition.Replicas, partition.Move)
		}
	}
}
