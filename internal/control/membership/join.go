package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/storage"
)

const (
	minJoinDelay = 50 * time.Millisecond
	maxJoinDelay = 2 * time.Second
	// joinTimeout covers the member's own calls to the joining node and to the controller.
	joinTimeout = 4 * callTimeout
	// maxSeedsPerRound bounds the addresses of a long --join list that one round tries.
	maxSeedsPerRound = 3
	joinLogInterval  = 10 * time.Second
)

// Join serves the control plane on server, and returns once the node has an identity: a stored one,
// one from `cluster init`, or one from a member at a Config.Join address.
func (m *Member) Join(ctx context.Context, server *wire.Server, pool *wire.Pool, engine *storage.Engine) error {
	if m.state.Load().ClusterId == "" {
		if metadata, err := engine.LoadMetadata(); err != nil {
			return err
		} else if len(metadata) > 0 {
			return fmt.Errorf("the store holds %d replicas, but %s has no identity; restore the %s file, or start on an empty data directory", len(metadata), m.config.Directory, identityFileName)
		}
	}
	m.server, m.router.Pool = server, pool
	m.registerHandlers(server)
	if err := m.waitForIdentity(ctx); err != nil {
		return err
	}
	if m.state.Load().NeedsBootstrap {
		if err := m.bootstrap(engine); err != nil {
			return fmt.Errorf("create the first replicas: %w", err)
		}
	}
	return m.checkForOriginal(ctx)
}

// checkForOriginal refuses to run a copy of a data directory whose original still answers at the
// recorded address. Two processes with one identity could vote twice in a term.
func (m *Member) checkForOriginal(ctx context.Context) error {
	self := m.describeSelf()
	recorded := m.table.GetNode(self.Id)
	if recorded == nil || recorded.Address == self.Address {
		return nil
	}
	description, _ := m.describe(ctx, wire.Target{Address: recorded.Address}) // Silence is the usual case.
	if other := description.GetNode(); other.GetStoreId() == self.StoreId && other.Address != self.Address {
		return fmt.Errorf("%w: %s is a copy of the data of node %d, which runs at %s; start this node on an empty data directory",
			ErrDuplicateIdentity, m.config.Directory, self.Id, other.Address)
	}
	return nil
}

func (m *Member) registerHandlers(server *wire.Server) {
	wire.MethodDescribe.Handle(server, m.handleDescribe)
	wire.MethodReserve.Handle(server, m.handleReserve)
	wire.MethodFound.Handle(server, m.handleFound)
	wire.MethodJoin.Handle(server, m.handleJoin)
	wire.MethodDirectory.Handle(server, m.handleDirectory)
	wire.MethodWatch.Handle(server, m.handleWatch)
	wire.MethodGossip.Handle(server, m.handleGossip)
	wire.MethodDeclareLost.Handle(server, m.handleDeclareLost)
	m.registerControllerHandlers(server)
}

func (m *Member) waitForIdentity(ctx context.Context) error {
	logLimiter := rate.Sometimes{Interval: joinLogInterval}
	for delay := minJoinDelay; m.state.Load().ClusterId == ""; delay = min(delay*5/4, maxJoinDelay) {
		err := m.attemptJoin(ctx)
		if err == nil {
			break
		}
		logLimiter.Do(func() {
			m.logger.Info("waiting for `telwick cluster init` or for a member at a --join address", "reason", err)
		})
		if err := m.joinSignal.Wait(ctx, delay); err != nil {
			return err
		}
	}
	return nil
}

func (m *Member) attemptJoin(ctx context.Context) error {
	var seeds []string
	var errs []error
	if reservation := m.state.Load().Reservation; reservation != nil {
		seeds = append(seeds, reservation.CoordinatorAddress)
		if err := m.resolveReservation(ctx, reservation); err != nil {
			errs = append(errs, err)
		}
	}
	if len(seeds) == 0 || len(errs) > 0 {
		seeds = append(seeds, m.chooseSeeds()...)
	}
	for _, address := range seeds {
		err := m.joinThrough(ctx, address)
		if err == nil {
			return nil
		}
		errs = append(errs, err)
	}
	return cmp.Or(errors.Join(errs...), errors.New("--join names no other node"))
}

// chooseSeeds returns some of the --join addresses, in random order.
func (m *Member) chooseSeeds() (seeds []string) {
	for _, index := range rand.Perm(len(m.config.Join))[:min(len(m.config.Join), maxSeedsPerRound)] {
		seeds = append(seeds, m.config.Join[index])
	}
	return seeds
}

func (m *Member) joinThrough(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	response, err := wire.MethodJoin.Call(ctx, m.router.Pool, wire.Target{Address: address}, m.describeSelf())
	if err != nil {
		return err
	}
	clusterID := getClusterID(response)
	if clusterID == "" || response.NodeId == 0 || response.Founding != nil && response.Founding.Validate() != nil {
		return fmt.Errorf("%s sent a malformed response to a join request", address)
	}
	err = m.updateState(func(state *pb.MemberState) error {
		if promisedID := cmp.Or(state.ClusterId, m.getReservationLocked(state).GetClusterId(), clusterID); promisedID != clusterID {
			return fmt.Errorf("%s belongs to cluster %s, and this node is reserved for cluster %s", address, clusterID, promisedID)
		}
		adoptIdentity(state, response)
		return nil
	})
	if err != nil {
		return err
	}
	if response.Directory != nil {
		m.applyUpdate(response.Directory)
		m.saveDirectory()
	}
	m.logger.Info("joined the cluster", "cluster_id", clusterID, "node_id", response.NodeId, "through", address)
	return nil
}

func getClusterID(response *pb.JoinResponse) string {
	return cmp.Or(response.Founding.GetClusterId(), response.Directory.GetClusterId())
}

func adoptIdentity(state *pb.MemberState, response *pb.JoinResponse) {
	state.ClusterId, state.NodeId, state.Reservation = getClusterID(response), response.NodeId, nil
	state.Founding, state.NeedsBootstrap = response.Founding, response.Founding != nil
}

func (m *Member) handleJoin(ctx context.Context, request *pb.NodeRecord) (*pb.JoinResponse, error) {
	founding := m.state.Load().Founding
	if record := findFounder(founding, request.StoreId); record != nil {
		return &pb.JoinResponse{NodeId: record.Id, Founding: founding}, nil
	}
	if err := m.checkDirectory(); err != nil {
		return nil, err
	}
	// Joining makes the previous member at the address lost, so the address must really lead to the
	// joining node.
	description, err := m.describe(ctx, wire.Target{Address: request.Address})
	if err != nil {
		return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%s cannot reach the advertised address: %v", m.config.Address, err)
	}
	if description.Node.GetStoreId() != request.StoreId {
		return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "another node answers at the advertised address %s", request.Address)
	}
	// A disk from just before a join lacks its ID, and the system partition may be waiting for that node.
	for _, record := range m.table.ListNodes() {
		if record.StoreId == request.StoreId {
			return m.buildJoinResponse(ctx, record.Id)
		}
	}
	registerContext, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	record, err := rpc.CallLeader(registerContext, m.router, pb.SystemPartitionID, wire.MethodRegister, request)
	if err != nil {
		// The system partition may be waiting for the very node that this one replaces.
		m.announceLosses(ctx, m.findPredecessors(request))
		return nil, fmt.Errorf("register with the controller: %w", err)
	}
	return m.buildJoinResponse(ctx, record.Id)
}

func (m *Member) buildJoinResponse(ctx context.Context, nodeID uint64) (*pb.JoinResponse, error) {
	whole, err := m.exportSince(ctx, 0)
	return &pb.JoinResponse{NodeId: nodeID, Directory: whole}, err
}

// findPredecessors returns the members, not yet known as lost, whose address successor has taken.
func (m *Member) findPredecessors(successor *pb.NodeRecord) (nodeIDs []uint64) {
	for _, nodeID := range m.getNodeIDs() {
		if address, _ := m.FindAddress(nodeID); address == successor.Address && m.table.GetNode(nodeID).StoreId != successor.StoreId && !m.IsLost(nodeID) {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	return nodeIDs
}
