package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/control/identity"
	"github.com/telwick/telwick/internal/control/relay"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/storage"
)

const (
	minJoinDelay = 50 * time.Millisecond
	maxJoinDelay = 2 * time.Second
	// joinTimeout covers the member's own calls to the joining node and to the controller.
	joinTimeout     = 4 * callTimeout
	joinLogInterval = 10 * time.Second
)

// joiner gives a node its identity, by `cluster init` or through a member, and helps other nodes join.
type joiner struct {
	identity *identity.Store
	relay    *relay.Relay
	// seeds holds the --join addresses of other nodes.
	seeds       []string
	seedHistory seedHistory
	// clusterName is --cluster-name, which may be empty.
	clusterName            string
	formerCluster          FormerCluster
	maxInitialReplicaCount uint32
	logger                 *slog.Logger
	joinSignal             wakeup.Signal
	// onFound is called when `cluster init` gives the node its identity.
	onFound func()
	// reservationDeadline is when a coordinator's reservation expires. The identity's lock guards it.
	reservationDeadline time.Time
}

// join returns once the node has an identity and, if it is an initial member, its first replicas.
func (j *joiner) join(ctx context.Context, engine *storage.Engine) error {
	if err := j.waitForIdentity(ctx); err != nil {
		return err
	}
	if j.identity.GetState().NeedsBootstrap {
		if err := j.bootstrap(engine); err != nil {
			return fmt.Errorf("create the first replicas: %w", err)
		}
	}
	if name := j.identity.GetClusterName(); j.clusterName != "" && j.clusterName != name {
		j.logger.Warn("--cluster-name is not the name of this node's cluster, so the node would not rejoin with an empty disk", "flag", j.clusterName, "cluster_name", name)
	}
	return nil
}

func (j *joiner) registerHandlers(server *wire.Server) {
	wire.MethodDescribe.Handle(server, j.handleDescribe)
	wire.MethodReserve.Handle(server, j.handleReserve)
	wire.MethodBootstrap.Handle(server, j.handleFound)
	wire.MethodJoin.Handle(server, j.handleJoin)
}

func (j *joiner) waitForIdentity(ctx context.Context) error {
	logLimiter := rate.Sometimes{Interval: joinLogInterval}
	for delay := minJoinDelay; j.identity.GetClusterID() == ""; delay = min(delay*5/4, maxJoinDelay) {
		err := j.attemptJoin(ctx)
		if err == nil || errors.Is(err, ErrIdentityLost) {
			return err
		}
		logLimiter.Do(func() {
			j.logger.Info("the node has not joined a cluster; "+j.describeWait(), "reason", err)
		})
		if err := j.joinSignal.Wait(ctx, delay); err != nil {
			return err
		}
	}
	return nil
}

func (j *joiner) attemptJoin(ctx context.Context) error {
	var seeds []string
	var errs []error
	if reservation := j.identity.GetState().Reservation; reservation != nil {
		seeds = append(seeds, reservation.CoordinatorAddress)
		if err := j.resolveReservation(ctx, reservation); err != nil {
			errs = append(errs, err)
		}
	}
	if len(seeds) == 0 {
		var err error
		if seeds, err = j.findMemberSeeds(ctx); err != nil {
			return err
		}
	} else if len(errs) > 0 {
		seeds = append(seeds, chooseSeeds(j.seeds, maxSeedsPerRound)...)
	}
	for _, address := range seeds {
		err := j.joinThrough(ctx, address)
		if err == nil || errors.Is(err, ErrIdentityLost) {
			return err
		}
		errs = append(errs, err)
	}
	return cmp.Or(errors.Join(errs...), errors.New("--join names no other node"))
}

func (j *joiner) joinThrough(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	response, err := wire.MethodJoin.Call(ctx, j.relay.Router.Pool, wire.Target{Address: address}, j.identity.DescribeNode())
	if err != nil {
		return err
	}
	clusterID := getClusterID(response)
	if clusterID == "" || response.NodeId == 0 || (response.BootstrapConfig != nil && response.BootstrapConfig.Validate() != nil) {
		return fmt.Errorf("%s sent a malformed response to a join request", address)
	}
	if err := checkClusterName(j.clusterName, j.formerCluster.ID, address, cmp.Or(response.ClusterName, clusterID)); err != nil {
		return err
	}
	err = j.identity.Update(func(state *pb.MemberState) error {
		if promisedID := cmp.Or(state.ClusterId, j.getReservationLocked(state).GetClusterId(), clusterID); promisedID != clusterID {
			return fmt.Errorf("%s belongs to cluster %s, and this node is reserved for cluster %s", address, clusterID, promisedID)
		}
		// The original of a disk that was copied before its join has the data, even if it does not answer now.
		if other := findOtherAddress(response, j.identity.GetAddress()); other != "" && state.NodeId == 0 && state.Reservation == nil {
			return fmt.Errorf("%w: a copy of this data directory has joined as node %d at %s", ErrIdentityLost, response.NodeId, other)
		}
		adoptIdentity(state, response)
		return nil
	})
	if err != nil {
		return err
	}
	if response.Directory != nil {
		j.relay.Apply(response.Directory)
		if err := j.relay.Save(); err != nil {
			j.logger.Warn("cannot save the directory", "error", err)
		}
	}
	j.logger.Info("joined the cluster", "cluster_id", clusterID, "node_id", response.NodeId, "through", address)
	return nil
}

// findOtherAddress returns the recorded address of the node that response names, or "" if that is address.
func findOtherAddress(response *pb.JoinResponse, address string) string {
	for _, record := range slices.Concat(response.BootstrapConfig.GetNodes(), response.Directory.GetNodes()) {
		if record.Id == response.NodeId && record.Address != address {
			return record.Address
		}
	}
	return ""
}

func getClusterID(response *pb.JoinResponse) string {
	return cmp.Or(response.BootstrapConfig.GetClusterId(), response.Directory.GetClusterId())
}

func adoptIdentity(state *pb.MemberState, response *pb.JoinResponse) {
	state.ClusterId, state.ClusterName, state.NodeId, state.Reservation = getClusterID(response), response.ClusterName, response.NodeId, nil
	state.Timeline = response.Timeline
	state.BootstrapConfig, state.NeedsBootstrap = response.BootstrapConfig, response.BootstrapConfig != nil
	state.FeatureLevels = state.FeatureLevels.Merge(response.Directory.GetFeatureLevels()).Merge(response.BootstrapConfig.ComputeFeatureLevels())
}

func (j *joiner) handleJoin(ctx context.Context, request *pb.NodeRecord) (*pb.JoinResponse, error) {
	if err := j.identity.GetState().FeatureLevels.CheckSupport(request.Address, request.SupportedFeatureLevel); err != nil {
		return nil, err
	}
	bootstrapConfig := j.identity.GetState().BootstrapConfig
	if record := findInitialMember(bootstrapConfig, request.StoreId); record != nil {
		// The response must show a copy at the member's first address that the original has moved.
		if current := j.relay.Table.GetNode(record.Id); current != nil && current.Address != record.Address {
			response, err := j.buildJoinResponse(ctx, record.Id)
			response.BootstrapConfig = bootstrapConfig
			return response, err
		}
		return &pb.JoinResponse{NodeId: record.Id, BootstrapConfig: bootstrapConfig, ClusterName: j.identity.GetState().ClusterName}, nil
	}
	if err := j.relay.CheckDirectory(); err != nil {
		return nil, err
	}
	// Joining replaces the previous member at the address, so the address must really lead to the
	// joining node.
	description, err := describeNode(ctx, j.relay.Router.Pool, wire.Target{Address: request.Address})
	if err != nil {
		return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%s cannot reach the advertised address: %v", j.identity.GetAddress(), err)
	}
	if description.Node.GetStoreId() != request.StoreId {
		return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "another node answers at the advertised address %s", request.Address)
	}
	if err := checkClusterName(description.ClusterName, description.FormerClusterId, j.identity.GetAddress(), j.identity.GetClusterName()); err != nil {
		return nil, err
	}
	// A disk from just before a join lacks its ID, and the system partition may be waiting for that node.
	for _, record := range j.relay.Table.ListNodes() {
		if record.StoreId == request.StoreId {
			return j.buildJoinResponse(ctx, record.Id)
		}
	}
	registerContext, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	record, err := rpc.CallLeader(registerContext, j.relay.Router, pb.SystemPartitionID, wire.MethodRegister, request)
	if err != nil {
		return nil, fmt.Errorf("register with the controller: %w", err)
	}
	if record.Address != request.Address {
		// The response must show the joining node that a copy of it is a member.
		return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the directory of %s does not list node %d yet", j.identity.GetAddress(), record.Id)
	}
	return j.buildJoinResponse(ctx, record.Id)
}

func (j *joiner) buildJoinResponse(ctx context.Context, nodeID uint64) (*pb.JoinResponse, error) {
	whole, err := j.relay.ExportSince(ctx, 0)
	state := j.identity.GetState()
	return &pb.JoinResponse{NodeId: nodeID, Directory: whole, ClusterName: state.ClusterName, Timeline: state.Timeline}, err
}
