package node

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/storage"
)

const (
	maxChecks = 1024
	// checkStartTicks is how long a replica may take to reach a check's log entry, and
	// checkRetentionTicks how long it keeps the result.
	checkStartTicks     = 10 * ticksPerSecond
	checkRetentionTicks = 30 * ticksPerSecond
	checkPollInterval   = 5 * time.Second
)

// check is one replica's checksum for one check ID.
type check struct {
	// finished is closed once result and index are set.
	finished chan struct{}
	result   *pb.ReplicaChecksum
	index    uint64
	// expiryTick is 0 while the checksum is being computed.
	expiryTick uint64
}

// getCheck returns the check with checkID, or nil if there are too many.
func (n *Node) getCheck(checkID uint64) *check {
	if n.checks[checkID] == nil && len(n.checks) < maxChecks {
		n.checks[checkID] = &check{finished: make(chan struct{}), expiryTick: n.tick + checkStartTicks}
	}
	return n.checks[checkID]
}

func (n *Node) expireChecks() {
	for checkID, c := range n.checks {
		if c.expiryTick != 0 && c.expiryTick <= n.tick {
			delete(n.checks, checkID)
			if c.result == nil {
				c.result = &pb.ReplicaChecksum{Failure: "the replica has not applied the check's log entry"}
				close(c.finished)
			}
		}
	}
}

// startChecksum computes a checksum of the group's state as it stands, in the background.
func (g *group) startChecksum(checkID uint64) {
	n := g.node
	if g.state.AppliedIndex() <= g.startCommitIndex {
		return // The check ended before the restart.
	}
	c := n.getCheck(checkID)
	if c == nil || c.expiryTick == 0 || c.result != nil {
		return
	}
	view, err := n.config.Engine.OpenView(g.state.Span())
	if err != nil {
		panic(fatalError{fmt.Errorf("open a view of partition %d: %w", g.partitionID, err)})
	}
	state := g.state.Export()
	c.expiryTick, c.index = 0, state.Applied.Index
	n.goroutines.Go(func() {
		result, err := computeChecksum(n.ctx, state, view)
		err = errors.Join(err, view.Close())
		n.post(func() {
			if err != nil {
				result = &pb.ReplicaChecksum{Failure: err.Error()}
				g.markDamaged(err)
			}
			c.result, c.expiryTick = result, n.tick+checkRetentionTicks
			close(c.finished)
		})
	})
}

func computeChecksum(ctx context.Context, state *pb.ReplicaState, view *storage.View) (*pb.ReplicaChecksum, error) {
	hasher, result := xxh3.New(), &pb.ReplicaChecksum{}
	var buffer []byte
	addNumbers := func(numbers ...uint64) {
		buffer = buffer[:0]
		for _, number := range numbers {
			buffer = binary.AppendUvarint(buffer, number)
		}
		_, _ = hasher.Write(buffer) // A hasher returns no error.
	}
	addNumbers(state.Partition.Epoch, state.Applied.NextVersion, state.Applied.EvictedCount, uint64(len(state.Requests)))
	err := view.Iterate(ctx, func(_ uint64, key, value []byte, version uint64) error {
		addNumbers(uint64(len(key)), uint64(len(value)), version)
		_, _ = hasher.Write(key)
		_, _ = hasher.Write(value)
		result.RecordCount++
		return nil
	})
	checksum := hasher.Sum128().Bytes()
	result.Checksum = checksum[:]
	return result, err
}

func (n *Node) waitForCheck(ctx context.Context, checkID uint64) (*check, error) {
	c := queryLoop(n, func() *check { return n.getCheck(checkID) })
	if c == nil {
		return nil, n.newOverloadError("too many checks are in progress")
	}
	select {
	case <-c.finished:
		return c, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-n.ctx.Done():
		return nil, errStopped
	}
}

func (n *Node) getChecksum(ctx context.Context, request *pb.ChecksumRequest) (*pb.ReplicaChecksum, error) {
	c, err := n.waitForCheck(ctx, request.CheckId)
	if err != nil {
		return nil, err
	}
	return c.result, nil
}

// checkPartition compares the voters' checksums at one log index, and quarantines a minority.
func (n *Node) checkPartition(ctx context.Context, request *pb.PartitionRequest) (*pb.CheckResponse, error) {
	checkID := rand.Uint64() | 1
	voters, err := callGroup(ctx, n, request.PartitionId, func(g *group, done func([]*pb.Member, error)) {
		done(g.state.Descriptor().ListVoters(), g.proposeUntracked(&pb.Command{CheckId: checkID}))
	})
	if err != nil {
		return nil, err
	}
	response := &pb.CheckResponse{Replicas: make([]*pb.ReplicaChecksum, len(voters))}
	var calls sync.WaitGroup
	for i, voter := range voters {
		calls.Go(func() { response.Replicas[i] = n.fetchChecksum(ctx, voter.NodeId, checkID) })
	}
	own, err := n.waitForCheck(ctx, checkID)
	calls.Wait()
	if err != nil {
		return nil, err
	}
	response.Index = own.index
	n.metrics.checks.Inc()
	n.compareChecksums(ctx, request.PartitionId, voters, response)
	return response, nil
}

func (n *Node) fetchChecksum(ctx context.Context, nodeID, checkID uint64) *pb.ReplicaChecksum {
	checksum, err := callNode(ctx, n, nodeID, methodGetChecksum, &pb.ChecksumRequest{CheckId: checkID})
	if err != nil {
		checksum = &pb.ReplicaChecksum{Failure: err.Error()}
	}
	checksum.NodeId = nodeID
	return checksum
}

// compareChecksums fills in the verdict of response, whose replicas correspond to voters.
func (n *Node) compareChecksums(ctx context.Context, partitionID uint64, voters []*pb.Member, response *pb.CheckResponse) {
	counts, majorityChecksum := map[string]int{}, ""
	for _, result := range response.Replicas {
		if result.Failure == "" {
			if counts[string(result.Checksum)]++; counts[string(result.Checksum)] > len(voters)/2 {
				majorityChecksum = string(result.Checksum)
			}
		}
	}
	if response.HasDifference = len(counts) > 1; !response.HasDifference {
		return
	}
	n.post(func() {
		n.raiseAlarm(fmt.Sprintf("the replicas of partition %d differ at index %d", partitionID, response.Index))
	})
	for i, result := range response.Replicas {
		if majorityChecksum == "" || result.Failure != "" || string(result.Checksum) == majorityChecksum {
			continue
		}
		reason := fmt.Sprintf("its %d records at index %d differ from the majority's", result.RecordCount, response.Index)
		if _, err := callNode(ctx, n, result.NodeId, methodQuarantine, &pb.QuarantineRequest{PartitionId: partitionID, ReplicaId: voters[i].ReplicaId, Reason: reason}); err != nil {
			n.config.Logger.Error("failed to quarantine a replica", "partition", partitionID, "node", result.NodeId, "error", err)
			continue
		}
		response.MinorityNodeIds = append(response.MinorityNodeIds, result.NodeId)
	}
}

func (n *Node) quarantine(ctx context.Context, request *pb.QuarantineRequest) (*pb.Empty, error) {
	_, err := callGroup(ctx, n, request.PartitionId, func(g *group, done func(struct{}, error)) {
		if g.replicaID != request.ReplicaId {
			done(struct{}{}, n.newMissingError(request.PartitionId))
			return
		}
		g.batch.SetMetadata(g.partitionID, quarantineName, []byte(request.Reason))
		g.commitBatch()
		g.takeOffline(&damage{isQuarantined: true}, request.Reason)
		done(struct{}{}, nil)
	})
	if err != nil {
		return nil, err
	}
	return &pb.Empty{}, n.config.Engine.Flush()
}

// runBackgroundChecks checks the partitions that this node leads one at a time, in a cycle over
// their IDs, at a rate that covers them once per check interval.
func (n *Node) runBackgroundChecks() {
	ticker := time.NewTicker(checkPollInterval)
	defer ticker.Stop()
	// A random start spreads the nodes' checks, and does not favour the lowest IDs after restarts.
	credit, lastID := rand.Float64()-1, rand.Uint64N(maxSplitPartitionID)
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-ticker.C:
		}
		partitionIDs, interval := queryLoop(n, n.listLedPartitions), n.config.Cluster.GetCheckInterval()
		if interval <= 0 {
			continue
		}
		credit = min(credit+float64(len(partitionIDs))*float64(checkPollInterval)/float64(interval), float64(len(partitionIDs)))
		for ; credit >= 1 && n.ctx.Err() == nil; credit-- {
			index, _ := slices.BinarySearch(partitionIDs, lastID+1)
			lastID = partitionIDs[index%len(partitionIDs)]
			if _, err := n.checkPartition(n.ctx, &pb.PartitionRequest{PartitionId: lastID}); err != nil {
				n.config.Logger.Debug("background check failed", "partition", lastID, "error", err)
			}
		}
	}
}

func (n *Node) listLedPartitions() []uint64 {
	var partitionIDs []uint64
	for _, g := range n.groups.running {
		if g.isLeader() {
			partitionIDs = append(partitionIDs, g.partitionID)
		}
	}
	slices.Sort(partitionIDs)
	return partitionIDs
}
