package admin

import (
	"cmp"
	"context"
	"encoding/hex"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// maxConcurrentChecks bounds the checks in progress. Below it, there is about one for each three
// nodes, so that a node reads one replica at a time on average.
const maxConcurrentChecks = 128

// CheckReport is the result of CheckCluster.
type CheckReport struct {
	// PartitionCount includes the system partition, and RecordCount does not.
	PartitionCount int    `json:"partition_count"`
	RecordCount    uint64 `json:"record_count"`
	// Differences holds the partitions whose replicas differ.
	Differences []PartitionCheck `json:"differences"`
	// Incomplete holds the other partitions of which some replica was not compared.
	Incomplete []PartitionCheck `json:"incomplete"`
}

// PartitionCheck is the comparison of one partition's replicas at one log index.
type PartitionCheck struct {
	PartitionID uint64         `json:"partition_id"`
	Replicas    []ReplicaCheck `json:"replicas"`
	// MinorityNodeIDs holds the nodes whose replicas were taken out of service.
	MinorityNodeIDs []uint64 `json:"minority_node_ids,omitempty"`
	// Failure says why the comparison did not run.
	Failure string `json:"failure,omitempty"`
}

// ReplicaCheck is one replica's part of a comparison.
type ReplicaCheck struct {
	NodeID      uint64 `json:"node_id"`
	Checksum    string `json:"checksum,omitempty"`
	RecordCount uint64 `json:"record_count"`
	// Failure says why the replica gave no checksum.
	Failure string `json:"failure,omitempty"`
}

// CheckCluster compares the replicas of every partition, those that split off meanwhile included.
// It calls onProgress, which may be nil, after each partition, from one goroutine at a time.
func (c *Client) CheckCluster(ctx context.Context, onProgress func(checkedCount, totalCount int)) (*CheckReport, error) {
	report := &CheckReport{Differences: []PartitionCheck{}, Incomplete: []PartitionCheck{}}
	isListed := map[uint64]bool{}
	for {
		partitions, err := c.ListPartitions(ctx)
		if err != nil {
			return nil, err
		}
		partitions = slices.DeleteFunc(partitions, Partition.IsAbandoned)
		var group errgroup.Group
		group.SetLimit(min(len(c.router.Table.ListNodes())/pb.ReplicationFactor+1, maxConcurrentChecks))
		var mu sync.Mutex
		listedCount := len(isListed)
		for _, partition := range append(partitions, Partition{ID: pb.SystemPartitionID}) {
			if isListed[partition.ID] || ctx.Err() != nil {
				continue
			}
			isListed[partition.ID] = true
			group.Go(func() error {
				response, err := c.checkPartition(ctx, partition.ID)
				if err != nil && !pb.ToError(err).IsRetryable() {
					return err
				}
				mu.Lock()
				defer mu.Unlock()
				if report.add(partition.ID, response, err); onProgress != nil {
					onProgress(report.PartitionCount, len(partitions)+1)
				}
				return nil
			})
		}
		if err := group.Wait(); err != nil || ctx.Err() != nil || len(isListed) == listedCount {
			return report, cmp.Or(err, ctx.Err())
		}
	}
}

// checkPartition repeats an incomplete comparison a few times, since a move or an election can cause one.
func (c *Client) checkPartition(ctx context.Context, partitionID uint64) (response *pb.CheckResponse, err error) {
	const maxIncompleteAttempts = 3
	err = c.runWithTimeout(ctx, func(o *operation) error {
		attemptCount := 0
		return o.retry(func() error {
			if _, err := o.queryLeader(partitionID); err != nil {
				return err
			}
			// A comparison takes time in proportion to the partition's size, and the call fails by
			// itself if the leader falls silent.
			remaining := o.suspendTimeout()
			response, err = callLeader(o, partitionID, wire.MethodCheck, &pb.PartitionRequest{PartitionId: partitionID})
			o.resetTimeout(remaining)
			if attemptCount++; err == nil && !response.HasDifference && isIncomplete(response) && attemptCount < maxIncompleteAttempts {
				return newPendingError("a replica of partition %d gave no checksum", partitionID)
			}
			return err
		})
	})
	return response, err
}

func isIncomplete(response *pb.CheckResponse) bool {
	return slices.ContainsFunc(response.Replicas, func(replica *pb.ReplicaChecksum) bool { return replica.Failure != "" })
}

func (r *CheckReport) add(partitionID uint64, response *pb.CheckResponse, err error) {
	r.PartitionCount++
	if err != nil {
		r.Incomplete = append(r.Incomplete, PartitionCheck{PartitionID: partitionID, Failure: err.Error()})
		return
	}
	check := PartitionCheck{PartitionID: partitionID, MinorityNodeIDs: response.MinorityNodeIds}
	var recordCount uint64
	for _, replica := range response.Replicas {
		check.Replicas = append(check.Replicas, ReplicaCheck{replica.NodeId, hex.EncodeToString(replica.Checksum), replica.RecordCount, replica.Failure})
		recordCount = max(recordCount, replica.RecordCount)
	}
	if partitionID != pb.SystemPartitionID {
		r.RecordCount += recordCount
	}
	if response.HasDifference {
		r.Differences = append(r.Differences, check)
	} else if isIncomplete(response) {
		r.Incomplete = append(r.Incomplete, check)
	}
}
