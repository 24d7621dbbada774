package quarantine

import (
	"context"
	"fmt"
	"time"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/replication/consistency"
	"github.com/telwick/telwick/internal/replication/node"
	"github.com/telwick/telwick/position"
)

const (
	historyTimeout = 10 * time.Second
	// checkTimeout covers the checksum of a large partition beside other background work.
	checkTimeout = 30 * time.Minute
	// livePageBytes is small, because the next record to compare may lie far beyond the page.
	livePageBytes = 128 << 10
)

// Cluster reads the live partitions. Each method concerns the partition that owns p.
type Cluster interface {
	// FetchHistory returns a history whose interval contains p. That of an abandoned interval has no branches.
	FetchHistory(ctx context.Context, p position.Position) (*pb.SpanHistory, error)
	// CheckReplicas returns an interval that contains p, if a full set of voters has equal checksums.
	CheckReplicas(ctx context.Context, p position.Position) (position.Interval, error)
	// ReadPage returns the records from p to next, which is at most end.
	ReadPage(ctx context.Context, p, end position.Position) (records []kvclient.Record, next position.Position, err error)
}

// RemoteCluster implements Cluster by calls to the nodes.
type RemoteCluster struct {
	Client      *kvclient.Client
	Pool        *wire.Pool
	FindRoutes  func(position.Interval) []*pb.Route
	FindAddress func(nodeID uint64) (string, bool)
}

// locatePartition returns the directory's descriptor at p, and a router that knows its members.
func (c RemoteCluster) locatePartition(p position.Position) (*pb.Descriptor, *rpc.Router, error) {
	router := &rpc.Router{Table: directory.New(), Pool: c.Pool, FindAddress: c.FindAddress}
	router.Table.MergeRoutes(c.FindRoutes(position.Interval{Start: p, End: p.Successor()}))
	route := router.Table.Locate(p)
	if route == nil {
		return nil, nil, fmt.Errorf("the directory has no partition at position %v", p)
	}
	return route.Partition, router, nil
}

// FetchHistory implements Cluster.
func (c RemoteCluster) FetchHistory(ctx context.Context, p position.Position) (*pb.SpanHistory, error) {
	descriptor, router, err := c.locatePartition(p)
	if err != nil {
		return nil, err
	}
	if descriptor.IsAbandoned() {
		return &pb.SpanHistory{Start: descriptor.Start, End: descriptor.End}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, historyTimeout)
	defer cancel()
	history, err := rpc.CallLeader(ctx, router, descriptor.PartitionId, node.MethodGetHistory, &pb.HistoryRequest{Position: p.Encode()})
	if err == nil && !history.Interval().Contains(p) {
		err = fmt.Errorf("partition %d has split at or before position %v", history.PartitionId, p)
	}
	return history, err
}

// CheckReplicas implements Cluster.
func (c RemoteCluster) CheckReplicas(ctx context.Context, p position.Position) (position.Interval, error) {
	descriptor, router, err := c.locatePartition(p)
	if err != nil {
		return position.Interval{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	response, err := rpc.CallLeader(ctx, router, descriptor.PartitionId, wire.MethodCheck, &pb.PartitionRequest{PartitionId: descriptor.PartitionId})
	if err != nil {
		return position.Interval{}, err
	}
	if len(response.Replicas) < pb.ReplicationFactor || !consistency.AreAllEqual(response) {
		return position.Interval{}, fmt.Errorf("partition %d does not have %d equal replicas", descriptor.PartitionId, pb.ReplicationFactor)
	}
	// A partition only shrinks, so the check has covered its present interval.
	history, err := c.FetchHistory(ctx, p)
	if err == nil && history.PartitionId != descriptor.PartitionId {
		err = fmt.Errorf("partition %d no longer owns position %v", descriptor.PartitionId, p)
	}
	return history.Interval(), err
}

// ReadPage implements Cluster.
func (c RemoteCluster) ReadPage(ctx context.Context, p, end position.Position) ([]kvclient.Record, position.Position, error) {
	page, err := c.Client.ReadPage(ctx, p, kvclient.ScanOptions{Interval: &position.Interval{Start: p, End: end}, PageBytes: livePageBytes})
	if err != nil {
		return nil, p, err
	}
	return page.Records, page.Interval.End, nil
}
