package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/control/identity"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	// admissionTimeout bounds the wait of a Raft connection for permission to deliver.
	admissionTimeout = 10 * time.Second
	// heartbeatTimeout is several times the interval of a peer's heartbeats.
	heartbeatTimeout = 500 * time.Millisecond
)

// peerRegistry applies identity.PeerProcess to the connections with other nodes.
type peerRegistry struct {
	identity *identity.Store
	gate     *deliveryGate

	mu               sync.Mutex
	peers            map[uint64]*peer
	lastConnectionID uint64
	// admittedIDs is nil unless a recovery is in progress. It is sorted.
	admittedIDs []uint64
	// changeSignal is closed and replaced when a Raft connection is released.
	changeSignal chan struct{}
}

type peer struct {
	process identity.PeerProcess
	// address is that of the latest process, or "" if that has not connected since this node started.
	address string
	// closers holds the open connections by ID.
	closers map[uint64]io.Closer
	// inputCount counts the batches of Raft messages, heartbeats included.
	inputCount atomic.Uint64
}

func newPeerRegistry(store *identity.Store, gate *deliveryGate) *peerRegistry {
	return &peerRegistry{identity: store, gate: gate, peers: map[uint64]*peer{}, changeSignal: make(chan struct{})}
}

func (r *peerRegistry) getPeerLocked(nodeID uint64) *peer {
	if r.peers[nodeID] == nil {
		r.peers[nodeID] = &peer{process: identity.NewPeerProcess(r.identity.GetState().PeerIncarnations[nodeID]), closers: map[uint64]io.Closer{}}
	}
	return r.peers[nodeID]
}

func (p *peer) describeProcess() *pb.NodeProcess {
	return &pb.NodeProcess{Incarnation: p.process.GetIncarnation(), Address: p.address, IsConnected: p.process.IsConnected()}
}

func (p *peer) checkSuperseded(remote *pb.Identity) error {
	if !p.process.IsSuperseded(remote.Incarnation) {
		return nil
	}
	refusal := pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the process of node %d at %s was superseded by a later one", remote.NodeId, remote.Address)
	refusal.LaterProcess = p.describeProcess()
	return refusal
}

// checkSuperseded returns the refusal that admit would give remote, or nil.
func (r *peerRegistry) checkSuperseded(remote *pb.Identity) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.getPeerLocked(remote.NodeId).checkSuperseded(remote)
}

// admit refuses an earlier process of a node than the latest, and closes the connections of the
// processes that remote supersedes. A process that is starting supersedes none.
func (r *peerRegistry) admit(remote *pb.Identity, channel pb.Channel, conn io.Closer) (wire.Admission, error) {
	var revoked []io.Closer
	defer func() { closeConnections(revoked) }()
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.getPeerLocked(remote.NodeId)
	if err := cmp.Or(p.checkSuperseded(remote), r.checkExclusionLocked(remote.NodeId)); err != nil {
		return nil, err
	}
	if remote.IsStarting {
		return nil, nil
	}
	r.lastConnectionID++
	connection := identity.Connection{ID: r.lastConnectionID, Incarnation: remote.Incarnation, IsRaft: channel == pb.Channel_CHANNEL_RAFT}
	p.address, p.closers[connection.ID] = remote.Address, conn
	for _, earlier := range p.process.Connect(connection) {
		revoked = append(revoked, p.closers[earlier.ID])
	}
	return &admission{registry: r, peer: p, connection: connection}, nil
}

func closeConnections(closers []io.Closer) {
	for _, closer := range closers {
		_ = closer.Close() // Its reader reports the end.
	}
}

// restrict closes the connections of every node outside admittedIDs, and refuses new ones. nil admits every node.
func (r *peerRegistry) restrict(admittedIDs []uint64) {
	var revoked []io.Closer
	defer func() { closeConnections(revoked) }()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.admittedIDs = admittedIDs
	for nodeID, p := range r.peers {
		if r.checkExclusionLocked(nodeID) != nil {
			revoked = slices.AppendSeq(revoked, maps.Values(p.closers))
		}
	}
}

func (r *peerRegistry) isRestricted() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.admittedIDs != nil
}

func (r *peerRegistry) checkExclusion(nodeID uint64) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.checkExclusionLocked(nodeID)
}

func (r *peerRegistry) checkExclusionLocked(nodeID uint64) error {
	if _, isAdmitted := slices.BinarySearch(r.admittedIDs, nodeID); r.admittedIDs == nil || isAdmitted {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the node at %s refuses node %d while `telwick cluster recover` is in progress", r.identity.GetAddress(), nodeID)
}

// saveIncarnations makes the incarnation of every peer durable, so that peers that connect together
// share one write.
func (r *peerRegistry) saveIncarnations() error {
	incarnations := map[uint64]uint64{}
	err := r.identity.Update(func(state *pb.MemberState) error {
		maps.Copy(incarnations, state.PeerIncarnations)
		r.mu.Lock()
		defer r.mu.Unlock()
		for nodeID, p := range r.peers {
			if p.process.NeedsSave() {
				incarnations[nodeID] = p.process.GetIncarnation()
			}
		}
		state.PeerIncarnations = incarnations
		return nil
	})
	if err != nil {
		return fmt.Errorf("save the incarnations of peers: %w", err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for nodeID, p := range r.peers {
		p.process.MarkSaved(incarnations[nodeID])
	}
	return nil
}

// listenForProcess returns the process of a node that sends Raft messages, or nil. It finds a node
// that accepts no connections.
func (r *peerRegistry) listenForProcess(ctx context.Context, nodeID uint64) *pb.NodeProcess {
	r.mu.Lock()
	p := r.getPeerLocked(nodeID)
	process, inputCount := p.describeProcess(), p.inputCount.Load()
	r.mu.Unlock()
	if !process.IsConnected || wakeup.Sleep(ctx, heartbeatTimeout) != nil || p.inputCount.Load() == inputCount {
		return nil
	}
	return process
}

// admission implements wire.Admission. It belongs to the reader of its connection.
type admission struct {
	registry     *peerRegistry
	peer         *peer
	connection   identity.Connection
	isDelivering bool
}

func (a *admission) Wait() error {
	a.peer.inputCount.Add(1)
	if !a.isDelivering {
		if err := a.waitForEarlierProcesses(); err != nil {
			return err
		}
		a.isDelivering = true
	}
	return a.registry.gate.wait()
}

func (a *admission) waitForEarlierProcesses() error {
	r, timeout := a.registry, time.After(admissionTimeout)
	for {
		r.mu.Lock()
		process, changeSignal := a.peer.process, r.changeSignal
		r.mu.Unlock()
		switch {
		case process.MayStartDelivery(a.connection):
			return nil
		case process.IsSuperseded(a.connection.Incarnation):
			return errors.New("a later process of the node has connected")
		case process.NeedsSave():
			if err := r.saveIncarnations(); err != nil {
				return err
			}
			continue
		}
		select {
		case <-changeSignal:
		case <-timeout:
			return fmt.Errorf("a connection of an earlier process of the node did not end within %s", admissionTimeout)
		}
	}
}

func (a *admission) Release() {
	r := a.registry
	r.mu.Lock()
	defer r.mu.Unlock()
	a.peer.process.Release(a.connection)
	delete(a.peer.closers, a.connection.ID)
	if a.connection.IsRaft {
		close(r.changeSignal)
		r.changeSignal = make(chan struct{})
	}
}
