package membership

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/control/controller"
	"github.com/telwick/telwick/internal/control/planner"
	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/replication/node"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

// reservationTimeout is how long `cluster init` has from reserving the coordinator to bootstrapping the
// cluster there. Only the coordinator's clock matters: the other nodes ask it for the outcome.
const reservationTimeout = 10 * time.Second

func (j *joiner) handleDescribe(context.Context, *pb.Empty) (*pb.NodeDescription, error) {
	description := &pb.NodeDescription{ClusterId: j.identity.GetClusterID(), MaxInitialReplicaCount: j.maxInitialReplicaCount,
		Incarnation: j.identity.GetIncarnation(), FormerClusterId: j.formerCluster.ID}
	if description.ClusterId == "" {
		// A reservation must not appear to have expired while handleFound is saving its outcome.
		j.identity.Inspect(func(state *pb.MemberState) {
			description.ClusterId, description.ReservedClusterId = state.ClusterId, j.getReservationLocked(state).GetClusterId()
		})
	}
	description.Node, description.ClusterName = j.identity.DescribeNode(), j.clusterName
	if description.ClusterId != "" {
		description.ClusterName = j.identity.GetState().ClusterName
	}
	return description, nil
}

// getReservationLocked returns nil if the node has no reservation, or coordinates one that has
// expired. It needs the identity's lock.
func (j *joiner) getReservationLocked(state *pb.MemberState) *pb.Reservation {
	if state.Reservation.GetIsCoordinator() && !time.Now().Before(j.reservationDeadline) {
		return nil
	}
	return state.Reservation
}

func describeNode(ctx context.Context, pool *wire.Pool, target wire.Target) (*pb.NodeDescription, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return wire.MethodDescribe.Call(ctx, pool, target, &pb.Empty{})
}

func (j *joiner) handleReserve(ctx context.Context, request *pb.Reservation) (*pb.Empty, error) {
	if request.ClusterId == "" {
		return nil, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "the reservation has no cluster ID")
	}
	if j.seedHistory.hasConflict.Load() {
		return nil, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "the node at %s cannot be an initial member: %s", j.identity.GetAddress(), j.describeWait())
	}
	if !request.IsCoordinator {
		// Only the coordinator can end the reservation, so this node must be able to reach it.
		coordinator, err := describeNode(ctx, j.relay.Router.Pool, wire.Target{Address: request.CoordinatorAddress})
		if err != nil {
			return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%s cannot reach the advertised address of another node: %v", j.identity.GetAddress(), err)
		}
		if coordinator.ReservedClusterId != request.ClusterId {
			return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the node that %s reaches at %s does not hold the reservation",
				j.identity.GetAddress(), request.CoordinatorAddress)
		}
		// The `cluster init` of release 0.3.0 does not compare the names.
		if err := coordinator.CheckEqualClusterName(j.identity.GetAddress(), j.clusterName); err != nil {
			return nil, err
		}
	}
	return &pb.Empty{}, j.identity.Update(func(state *pb.MemberState) error {
		if state.ClusterId != "" || state.StoreId != request.StoreId {
			return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the node at %s has changed since it was described", j.identity.GetAddress())
		}
		held := j.getReservationLocked(state)
		// A coordinator abandons its attempt for that of a lower store ID. Otherwise each call could keep the other from its nodes.
		isPreempted := held.GetIsCoordinator() && request.CoordinatorStoreId != 0 && request.CoordinatorStoreId < state.StoreId
		// Renewing a coordinator's reservation would be unsafe, but repeating another's is not.
		if held != nil && !isPreempted && (request.IsCoordinator || !proto.Equal(held, request)) {
			j.joinSignal.Notify() // The reservation may be stale.
			return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "another `cluster init` has reserved the node at %s until it reaches the node that was at %s; "+
				"if that one is gone and no cluster was created, restart this one on an empty data directory", j.identity.GetAddress(), held.CoordinatorAddress)
		}
		state.Reservation, j.reservationDeadline = request, time.Now().Add(reservationTimeout)
		return nil
	})
}

// handleFound is, on the coordinator, the commit point of `cluster init`. The others receive the
// request afterwards, which spares them asking.
func (j *joiner) handleFound(_ context.Context, bootstrapConfig *pb.BootstrapConfig) (*pb.Empty, error) {
	if err := bootstrapConfig.Validate(); err != nil {
		return nil, err
	}
	defer j.joinSignal.Notify()
	return &pb.Empty{}, j.identity.Update(func(state *pb.MemberState) error {
		reservation, record := j.getReservationLocked(state), findInitialMember(bootstrapConfig, state.StoreId)
		if reservation.GetClusterId() != bootstrapConfig.ClusterId || record == nil {
			return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the reservation of the node at %s has expired", j.identity.GetAddress())
		}
		adoptIdentity(state, &pb.JoinResponse{NodeId: record.Id, BootstrapConfig: bootstrapConfig, ClusterName: j.clusterName})
		j.onFound()
		return nil
	})
}

// resolveReservation drops a reservation whose coordinator can no longer found the cluster.
func (j *joiner) resolveReservation(ctx context.Context, reservation *pb.Reservation) error {
	coordinator, err := j.describeCoordinator(ctx, reservation)
	if err != nil || coordinator.ClusterId == reservation.ClusterId || coordinator.ReservedClusterId == reservation.ClusterId {
		return err
	}
	return j.identity.Update(func(state *pb.MemberState) error {
		if state.Reservation.GetClusterId() == reservation.ClusterId {
			state.Reservation = nil
		}
		return nil
	})
}

// describeCoordinator also looks at some --join addresses, since the coordinator may have restarted at a new one.
func (j *joiner) describeCoordinator(ctx context.Context, reservation *pb.Reservation) (*pb.NodeDescription, error) {
	coordinator, err := describeNode(ctx, j.relay.Router.Pool, wire.Target{Address: reservation.CoordinatorAddress})
	if err == nil {
		return coordinator, nil
	}
	for _, address := range chooseSeeds(j.seeds, maxSeedsPerRound) {
		seed, seedErr := describeNode(ctx, j.relay.Router.Pool, wire.Target{Address: address})
		if seedErr == nil && seed.Node.GetStoreId() == reservation.CoordinatorStoreId {
			return seed, nil
		}
	}
	return nil, err
}

// findInitialMember returns nil if bootstrapConfig is nil or has no node with storeID.
func findInitialMember(bootstrapConfig *pb.BootstrapConfig, storeID uint64) *pb.NodeRecord {
	index := slices.IndexFunc(bootstrapConfig.GetNodes(), func(record *pb.NodeRecord) bool { return record.StoreId == storeID })
	if index < 0 {
		return nil
	}
	return bootstrapConfig.Nodes[index]
}

// buildFirstDirectory gives the same result on every initial member.
func buildFirstDirectory(bootstrapConfig *pb.BootstrapConfig) *pb.DirectoryUpdate {
	// At level 1, some initial member runs release 0.3.0, which knows neither racks nor the ring.
	isLevel2 := feature.Level(bootstrapConfig.ComputeFeatureLevels().GetActive()) >= feature.Level2
	nodes, placePartitions := make([]planner.Node, len(bootstrapConfig.Nodes)), planner.PlaceScattered
	for i, record := range bootstrapConfig.Nodes {
		nodes[i] = planner.Node{ID: record.Id, Zone: record.Zone}
		if isLevel2 {
			nodes[i].Rack, placePartitions = record.Rack, planner.PlaceRing
		}
	}
	update := &pb.DirectoryUpdate{
		ClusterId: bootstrapConfig.ClusterId, Version: 1, Nodes: bootstrapConfig.Nodes, FeatureLevels: bootstrapConfig.ComputeFeatureLevels(),
	}
	addRoute := func(partitionID uint64, interval position.Interval, nodeIDs []uint64) {
		update.Routes = append(update.Routes, &pb.Route{Partition: pb.NewDescriptor(partitionID, interval, nodeIDs), LeaderNodeId: nodeIDs[0]})
	}
	addRoute(pb.SystemPartitionID, position.All(), planner.PlaceSystemPartition(nodes))
	for i, nodeIDs := range placePartitions(nodes, int(bootstrapConfig.PartitionCount)) {
		addRoute(pb.SystemPartitionID+1+uint64(i), position.Segment(uint64(i), uint64(bootstrapConfig.PartitionCount)), nodeIDs)
	}
	directory.ShareMembers(update.Routes)
	return update
}

// bootstrap creates an initial member's replicas.
func (j *joiner) bootstrap(engine *storage.Engine) error {
	state := j.identity.GetState()
	first := buildFirstDirectory(state.BootstrapConfig)
	var systemRecords []*pb.Mutation
	if first.Routes[0].Partition.FindMemberOnNode(state.NodeId) != nil {
		var err error
		systemRecords, err = controller.EncodeDirectory(first)
		if err != nil {
			return err
		}
	}
	if err := node.Bootstrap(engine, state.NodeId, listDescriptors(first.Routes), systemRecords); err != nil {
		return err
	}
	j.relay.Apply(first)
	return j.identity.Update(func(state *pb.MemberState) error {
		state.NeedsBootstrap = false
		return nil
	})
}

// checkReplicaCount repeats the memory check of `cluster init` at a restart. It only warns, because
// other partitions depend on the node's replicas.
func (j *joiner) checkReplicaCount() {
	replicaCount, limit := len(listDataRoutesOnNode(j.relay.Table, j.identity.GetNodeID())), int(j.maxInitialReplicaCount)
	if limit > 0 && replicaCount > limit {
		j.logger.Warn("the node has more replicas than --memory admits; raise --memory", "replica_count", replicaCount, "limit", limit)
	}
}
