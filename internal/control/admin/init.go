package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/telwick/telwick/internal/base/retry"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// DefaultPartitionsPerNode keeps one replica well below a tenth of a node's data, so that the
// balancer can even out bytes before the first split.
const DefaultPartitionsPerNode = 6

// ErrAlreadyInitialized reports that Init found a node that belongs to a cluster.
var ErrAlreadyInitialized = pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, "the cluster is already initialized")

// Init creates a cluster on the endpoints, with their --cluster-name, and returns when every partition serves.
// With a partitionCount of 0 it creates DefaultPartitionsPerNode for each node.
//
// It reserves every node, and then founds the cluster with one request to the coordinator, the
// node with the lowest store ID. The others can learn the outcome from the coordinator, so an
// interrupted call either completes or expires by itself.
func (c *Client) Init(ctx context.Context, partitionCount int) error {
	if c.config.ClusterID != "" {
		return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "--cluster-id %s names an existing cluster, and `cluster init` creates one with a new ID", c.config.ClusterID)
	}
	if partitionCount < 0 || partitionCount > pb.MaxInitialPartitionCount {
		return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "the partition count is %d; it must be from 1 to %d", partitionCount, pb.MaxInitialPartitionCount)
	}
	if err := checkInitialMemberCount(len(c.config.Endpoints)); err != nil {
		// A repeated call is the more useful diagnosis, whatever the endpoints.
		for _, endpoint := range c.config.Endpoints {
			if description, _ := wire.MethodDescribe.Call(ctx, c.router.Pool, wire.Target{Address: endpoint}, &pb.Empty{}); description.GetClusterId() != "" {
				return ErrAlreadyInitialized
			}
		}
		return err
	}
	return c.runWithTimeout(ctx, func(o *operation) error {
		// clusterIDs holds the IDs of this call's attempts. Each has a new one, so that a delayed
		// request of an earlier attempt cannot use a later reservation.
		var clusterIDs []string
		if err := o.retry(func() error { return o.attemptInit(&clusterIDs, partitionCount) }); err != nil {
			return err
		}
		o.recordProgress()
		return o.waitUntilServing()
	})
}

func checkInitialMemberCount(count int) error {
	if count < pb.ReplicationFactor {
		return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "--endpoints names %d distinct nodes; a cluster needs at least %d", count, pb.ReplicationFactor)
	}
	return nil
}

// initial member is a node that has not joined a cluster.
type initialMember struct {
	endpoint string
	record   *pb.NodeRecord
	// maxReplicaCount is 0 for no limit.
	maxReplicaCount int
}

func (o *operation) attemptInit(clusterIDs *[]string, partitionCount int) error {
	initialMembers, existingClusterID, err := o.describeInitialMembers()
	switch {
	case slices.Contains(*clusterIDs, existingClusterID):
		return nil
	case existingClusterID != "":
		return ErrAlreadyInitialized
	case err != nil:
		return err
	}
	bootstrapConfig := &pb.BootstrapConfig{
		ClusterId:      strings.ToLower(rand.Text()),
		PartitionCount: uint32(cmp.Or(partitionCount, min(DefaultPartitionsPerNode*len(initialMembers), pb.MaxInitialPartitionCount))),
	}
	*clusterIDs = append(*clusterIDs, bootstrapConfig.ClusterId)
	for i, f := range initialMembers {
		f.record.Id = uint64(i + 1)
		bootstrapConfig.Nodes = append(bootstrapConfig.Nodes, f.record)
	}
	if err := cmp.Or(bootstrapConfig.Validate(), checkReplicaCount(initialMembers, int(bootstrapConfig.PartitionCount))); err != nil {
		return err
	}
	return o.found(bootstrapConfig, initialMembers)
}

// checkReplicaCount refuses more partitions than the initial members' memory admits, since they never merge.
func checkReplicaCount(initialMembers []initialMember, partitionCount int) error {
	for _, f := range initialMembers {
		if limit := f.maxReplicaCount * len(initialMembers) / pb.ReplicationFactor; limit > 0 && partitionCount > limit {
			return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT,
				"the partition count is %d; the --memory of the node at %s admits %d replicas, so with %d nodes the limit is %d",
				partitionCount, f.endpoint, f.maxReplicaCount, len(initialMembers), limit)
		}
	}
	return nil
}

func (o *operation) found(bootstrapConfig *pb.BootstrapConfig, initialMembers []initialMember) error {
	coordinator := slices.MinFunc(initialMembers, func(a, b initialMember) int { return cmp.Compare(a.record.StoreId, b.record.StoreId) })
	reserve := func(f initialMember) error {
		reservation := &pb.Reservation{ClusterId: bootstrapConfig.ClusterId, CoordinatorAddress: coordinator.record.Address,
			CoordinatorStoreId: coordinator.record.StoreId, IsCoordinator: f == coordinator, StoreId: f.record.StoreId}
		_, err := wire.MethodReserve.Call(o.ctx, o.router.Pool, wire.Target{Address: f.endpoint}, reservation)
		return err
	}
	if err := reserve(coordinator); err != nil {
		return err
	}
	others := slices.DeleteFunc(initialMembers, func(f initialMember) bool { return f == coordinator })
	// A new attempt must wait for the coordinator's reservation to expire, so this one outlasts a
	// node that is still dropping the reservation of an interrupted call.
	retryContext, cancel := context.WithTimeout(o.ctx, nodeTimeout)
	defer cancel()
	_, errs := rpc.CallEach(others, func(f initialMember) (struct{}, error) {
		return struct{}{}, retry.Do(retryContext, o.budget, func() error { return reserve(f) })
	})
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	announce := func(f initialMember) (*pb.Empty, error) {
		return wire.MethodBootstrap.Call(o.ctx, o.router.Pool, wire.Target{Address: f.endpoint}, bootstrapConfig)
	}
	if _, err := announce(coordinator); err != nil {
		return err
	}
	rpc.CallEach(others, announce) // A node that misses this asks the coordinator.
	return nil
}

// describeInitialMembers returns the distinct nodes at the endpoints, or the cluster to which one belongs.
func (o *operation) describeInitialMembers() (initialMembers []initialMember, clusterID string, err error) {
	descriptions, errs := rpc.CallEach(o.config.Endpoints, func(endpoint string) (*pb.NodeDescription, error) {
		return wire.MethodDescribe.Call(o.ctx, o.router.Pool, wire.Target{Address: endpoint}, &pb.Empty{})
	})
	var first *pb.NodeDescription
	var nameErr error
	for i, description := range descriptions {
		if description.GetClusterId() != "" {
			return nil, description.ClusterId, nil
		}
		isKnown := slices.ContainsFunc(initialMembers, func(f initialMember) bool { return f.record.StoreId == description.GetNode().GetStoreId() })
		if errs[i] == nil && !isKnown {
			first = cmp.Or(first, description)
			nameErr = cmp.Or(nameErr, first.CheckEqualClusterName(description.Node.GetAddress(), description.ClusterName))
			initialMembers = append(initialMembers, initialMember{o.config.Endpoints[i], description.Node, int(description.MaxInitialReplicaCount)})
		}
	}
	return initialMembers, "", cmp.Or(nameErr, cmp.Or(errs...), checkInitialMemberCount(len(initialMembers)))
}

// waitUntilServing waits until every node is up and every partition has a leader and all its replicas.
func (o *operation) waitUntilServing() error {
	lowestCount := -1
	err := o.retry(func() error {
		if err := o.refreshDirectory(); err != nil {
			return err
		}
		status := o.collectStatus().summarize()
		count := status.UnavailablePartitionCount + status.UnderReplicatedPartitionCount
		if lowestCount < 0 || count < lowestCount {
			lowestCount = count
			o.recordProgress()
		}
		if count > 0 || !status.SystemPartition.IsAvailable || status.SystemPartition.IsUnderReplicated {
			return newPendingError("%d partitions are unavailable and %d under-replicated", status.UnavailablePartitionCount, status.UnderReplicatedPartitionCount)
		}
		for _, node := range status.Nodes {
			if node.State != StateUp {
				return newPendingError("node %d at %s does not answer", node.ID, node.Address)
			}
		}
		return nil
	})
	if err != nil && !errors.Is(err, context.Canceled) {
		return fmt.Errorf("the cluster was created, but does not serve yet: %w", err)
	}
	return err
}
