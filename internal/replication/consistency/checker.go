// Package consistency compares the replicas of a partition. The leader puts a check into the log,
// each replica computes a checksum of its state at that entry, and the leader collects the checksums
// and quarantines a replica that differs from the majority.
package consistency

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/replication/group"
)

var (
	methodGetChecksum = wire.NewMethod[*pb.ChecksumRequest, *pb.ReplicaChecksum](64, "GetChecksum", wire.RoleNode)
	methodQuarantine  = wire.NewMethod[*pb.QuarantineRequest, *pb.Empty](65, "Quarantine", wire.RoleNode)
)

// Replicas is the node's replicas. Its methods are thread-safe.
type Replicas interface {
	// ProposeCheck puts a check into the partition's log, and returns its voters.
	ProposeCheck(ctx context.Context, partitionID, checkID uint64) ([]*pb.Member, error)
	// ProposeCheckTime tries to set CheckedPartition.CheckTime on every replica.
	ProposeCheckTime(partitionID uint64, startTime time.Time)
	// RecordFailedCheck returns once the descriptor of a data partition that the node leads has a new pb.FailedCheck.
	RecordFailedCheck(ctx context.Context, request *pb.PartitionRequest) (*pb.Route, error)
	// Quarantine durably takes a replica out of service, and those that have since split off.
	Quarantine(ctx context.Context, request *pb.QuarantineRequest) (*pb.Empty, error)
	// ListCheckedPartitions returns the partitions whose background checks this node starts.
	ListCheckedPartitions() []CheckedPartition
}

// Checker runs the checks that a node leads, and answers those of other nodes.
type Checker struct {
	NodeID    uint64
	Replicas  Replicas
	Checksums *ChecksumTable
	Router    *rpc.Router
	// Stopped is closed when the node stops.
	Stopped <-chan struct{}
	// GetInterval returns the period of each partition's background check.
	GetInterval     func() time.Duration
	GetFeatureLevel func() feature.Level
	// SetAlarm gets a difference that no quarantine resolves, or an empty message after a comparison without one.
	SetAlarm   func(partitionID uint64, message string)
	CheckCount prometheus.Counter
	Logger     *slog.Logger
}

// Register serves the checker's methods on server.
func (c *Checker) Register(server *wire.Server) {
	wire.MethodCheck.Handle(server, c.checkPartition)
	methodGetChecksum.Handle(server, c.getChecksum)
	methodQuarantine.Handle(server, c.Replicas.Quarantine)
	methodRecordFailedCheck.Handle(server, c.Replicas.RecordFailedCheck)
}

// checkPartition compares the voters' checksums at one log index, and quarantines a minority.
func (c *Checker) checkPartition(ctx context.Context, request *pb.PartitionRequest) (*pb.CheckResponse, error) {
	startTime := time.Now()
	response, err := c.compareVoters(ctx, request.PartitionId, rand.Uint64()|readsDiskFlag, func([]*pb.ReplicaChecksum) {})
	if err == nil && AreAllEqual(response) {
		c.Replicas.ProposeCheckTime(request.PartitionId, startTime)
	}
	return response, err
}

// compareVoters passes the checksums so far to onChecksum whenever one arrives.
func (c *Checker) compareVoters(ctx context.Context, partitionID, checkID uint64, onChecksum func([]*pb.ReplicaChecksum)) (*pb.CheckResponse, error) {
	voters, err := c.Replicas.ProposeCheck(ctx, partitionID, checkID)
	if err != nil {
		return nil, err
	}
	response := &pb.CheckResponse{Replicas: make([]*pb.ReplicaChecksum, len(voters))}
	var calls sync.WaitGroup
	var own *check
	calls.Go(func() { own, err = c.waitForCheck(ctx, checkID) })
	arrivals := make(chan *pb.ReplicaChecksum, len(voters))
	for i, voter := range voters {
		calls.Go(func() {
			response.Replicas[i] = c.fetchChecksum(ctx, voter.NodeId, checkID)
			arrivals <- response.Replicas[i]
		})
	}
	for received := []*pb.ReplicaChecksum{}; len(received) < len(voters); {
		received = append(received, <-arrivals)
		onChecksum(received)
	}
	calls.Wait()
	if err != nil {
		return nil, err
	}
	response.Index = own.index
	c.CheckCount.Inc()
	if err := c.quarantineMinority(ctx, partitionID, own.descriptor, voters, response); err != nil {
		return nil, err
	}
	return response, nil
}

// AreAllEqual reports whether every voter gave the same checksum.
func AreAllEqual(response *pb.CheckResponse) bool {
	return !response.HasDifference && !slices.ContainsFunc(response.Replicas, func(result *pb.ReplicaChecksum) bool { return result.Failure != "" })
}

func (c *Checker) fetchChecksum(ctx context.Context, nodeID, checkID uint64) *pb.ReplicaChecksum {
	checksum, err := rpc.CallNode(ctx, c.Router, nodeID, methodGetChecksum, &pb.ChecksumRequest{CheckId: checkID})
	if err != nil {
		checksum = &pb.ReplicaChecksum{Failure: err.Error()}
	}
	checksum.NodeId = nodeID
	return checksum
}

func (c *Checker) getChecksum(ctx context.Context, request *pb.ChecksumRequest) (*pb.ReplicaChecksum, error) {
	finished, err := c.waitForCheck(ctx, request.CheckId)
	if err != nil {
		return nil, err
	}
	return finished.result, nil
}

func (c *Checker) waitForCheck(ctx context.Context, checkID uint64) (*check, error) {
	pending := c.Checksums.findOrAdd(checkID)
	if pending == nil {
		return nil, group.NewOverloadError(c.NodeID, "too many checks are in progress")
	}
	select {
	case <-pending.finished:
		return pending, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-c.Stopped:
		return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "node %d is stopping", c.NodeID)
	}
}

// quarantineMinority fills in the verdict of response, whose replicas correspond to voters.
func (c *Checker) quarantineMinority(ctx context.Context, partitionID uint64, checked *pb.Descriptor, voters []*pb.Member, response *pb.CheckResponse) error {
	var minorityIndexes []int
	minorityIndexes, response.HasDifference = findMinority(response.Replicas)
	if response.HasDifference {
		c.SetAlarm(partitionID, fmt.Sprintf("the replicas of partition %d differ at index %d", partitionID, response.Index))
	}
	// The record comes first, because no later check finds the difference once the replica is rebuilt.
	if response.HasDifference && checked != nil {
		if err := c.RecordDifference(ctx, checked); err != nil {
			return err
		}
	}
	for _, index := range minorityIndexes {
		voter := voters[index]
		reason := fmt.Sprintf("its %d records at index %d differ from the majority's", response.Replicas[index].RecordCount, response.Index)
		if isDisputed(response.Replicas, response.Replicas[index]) {
			reason += disputeSuffix
		}
		_, err := rpc.CallNode(ctx, c.Router, voter.NodeId, methodQuarantine,
			&pb.QuarantineRequest{PartitionId: partitionID, ReplicaId: voter.ReplicaId, Reason: reason, Start: checked.GetStart(), End: checked.GetEnd()})
		if err != nil {
			c.Logger.Error("failed to quarantine a replica", "partition", partitionID, "node", voter.NodeId, "error", err)
			continue
		}
		response.MinorityNodeIds = append(response.MinorityNodeIds, voter.NodeId)
	}
	// A quarantined replica has an alarm of its own.
	isQuarantined := len(minorityIndexes) > 0 && len(response.MinorityNodeIds) == len(minorityIndexes)
	if isQuarantined || AreAllEqual(response) {
		c.SetAlarm(partitionID, "")
	}
	return nil
}
