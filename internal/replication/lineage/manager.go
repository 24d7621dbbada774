package lineage

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// pollInterval is the period at which exclusions are planned, and requests and failed saves are repeated.
	pollInterval = 250 * time.Millisecond
	// maxQueuedMessages bounds the messages that one save covers.
	maxQueuedMessages = 1024
)

// Config holds a Manager's dependencies.
type Config struct {
	NodeID uint64
	// Incarnation identifies this process among those of the node.
	Incarnation uint64
	Files       Files
	Marker      *Marker
	// LogPosition, LogSequence and MinLogSequence are those of Disk.
	LogPosition, LogSequence, MinLogSequence uint64
	// ListNodes returns the directory's nodes in a fixed order.
	ListNodes func() []*pb.NodeRecord
	// IsEvicted reports whether a recovery has continued without the node.
	IsEvicted func(nodeID uint64) bool
	Logger    *slog.Logger
}

// Replicas are the Raft groups that use a Manager's state.
type Replicas interface {
	// SetLineage replaces the state that the groups use.
	SetLineage(state *State)
	// SendControl sends a message to the Manager of nodeID, on the Raft stream, which either side can open.
	SendControl(nodeID uint64, control *pb.ReplicaControl)
	// SyncLog makes the log durable as it is once the groups use the last SetLineage, and returns its end.
	SyncLog(ctx context.Context) (position uint64, err error)
}

// Manager runs the State of one process: it saves it, exchanges stamps, and excludes silent peers.
type Manager struct {
	config Config
	store  recordStore
	// state has been saved.
	state atomic.Pointer[State]
	// newContacts holds the last argument of SetContacts until Run takes it.
	newContacts atomic.Pointer[map[uint64]Contact]
	messages    chan receivedMessage
	// proberIDs holds the senders of fence probes that do not store this node's stamp.
	proberIDs chan uint64
	hasWork   wakeup.Signal

	// Run owns the remaining fields.
	contacts contactTable
	// sent holds the last request to each node in this pollInterval.
	sent map[uint64]*pb.StampRequest
	// isUpdateDue is true if exclusions or requests may be due although the state is unchanged.
	isUpdateDue bool
	// idleLogPosition is the log position at the last saveIfIdle.
	idleLogPosition uint64
}

// receivedMessage has a stamp request, a stamp response or a probe answer.
type receivedMessage struct {
	nodeID  uint64
	control *pb.ReplicaControl
}

// Open records the start of a process.
func Open(config Config) (*Manager, error) {
	m := &Manager{
		config: config, store: recordStore{config.Files, config.Marker}, hasWork: wakeup.NewSignal(),
		messages: make(chan receivedMessage, maxQueuedMessages), proberIDs: make(chan uint64, maxQueuedMessages),
		contacts: contactTable{startTime: time.Now(), responseTimes: map[uint64]time.Time{}}, sent: map[uint64]*pb.StampRequest{},
	}
	disk, err := m.store.load(config.LogPosition)
	if err != nil {
		return nil, err
	}
	disk.LogSequence, disk.MinLogSequence = config.LogSequence, config.MinLogSequence
	if disk.ContradictsMarker {
		config.Logger.Warn("the data directory is older than its boot marker in --runtime-dir, so it was restored or damaged")
	} else if !disk.MatchesMarker && len(disk.Record.Stamps) > 0 {
		config.Logger.Info("no boot marker in --runtime-dir, so this start counts as a reboot")
	}
	state := Start(config.NodeID, config.Incarnation, disk)
	m.state.Store(state)
	config.Logger.Debug("lineage opened", "matches_marker", disk.MatchesMarker, "state", state)
	return m, m.store.save(state.record)
}

// GetState returns the saved state.
func (m *Manager) GetState() *State { return m.state.Load() }

// ObserveLogSync must be called after each sync of the log, before anything that it covers is acknowledged.
func (m *Manager) ObserveLogSync(position uint64) { m.config.Marker.logPosition.Store(position) }

// SetContacts reports every node that shares a partition with this one. It never blocks.
func (m *Manager) SetContacts(contacts map[uint64]Contact) {
	m.newContacts.Store(&contacts)
	m.hasWork.Notify()
}

// Receive takes any control message from nodeID. It never blocks: a dropped message is sent again.
func (m *Manager) Receive(nodeID uint64, control *pb.ReplicaControl) {
	state := m.GetState()
	isConfirmed := state.isConfirmedBy(nodeID, 0)
	// An answer counts only once its recipient stores this node's stamp, and a new learner has no peers.
	if _, isProbe := control.GetKind().(*pb.ReplicaControl_FenceProbeNonce); isProbe && !isConfirmed {
		offer(m.proberIDs, nodeID, m.hasWork)
	}
	// The disk of a node that reports another stamp may have been restored, or a clone has reached it.
	reported := control.GetFenceAnswer().GetStamp()
	isStampOutdated := reported.GetSequence() != 0 && !state.IsCurrent(reported) && isConfirmed
	if isStampOutdated || control.GetStampRequest().GetStamp() != nil || control.GetStampResponse() != nil {
		offer(m.messages, receivedMessage{nodeID, control}, m.hasWork)
	}
}

// offer adds item to queue and notifies hasWork, unless queue is full.
func offer[Item any](queue chan<- Item, item Item, hasWork wakeup.Signal) {
	select {
	case queue <- item:
		hasWork.Notify()
	default:
	}
}

// Run returns when ctx ends.
func (m *Manager) Run(ctx context.Context, replicas Replicas) {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	idleTicker := time.NewTicker(idleSaveInterval)
	defer idleTicker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-idleTicker.C:
			m.saveIfIdle()
		case <-m.hasWork:
		case <-ticker.C:
			m.isUpdateDue = true
			clear(m.sent)
		}
		if err := m.advanceState(ctx, replicas); err != nil {
			m.config.Logger.Debug("the lineage is unchanged", "error", err)
		}
	}
}

// advanceState applies the queued messages and the peers' contacts with one save, and sends what is due.
func (m *Manager) advanceState(ctx context.Context, replicas Replicas) error {
	if contacts := m.newContacts.Swap(nil); contacts != nil {
		m.contacts.setContacts(*contacts, time.Now())
		m.isUpdateDue = true
		clear(m.sent) // A node that has just connected has missed its request.
	}
	state, requesterIDs := m.applyMessages(m.GetState())
	// Polls change nothing, and an update visits every node of the cluster.
	if state == m.GetState() && !m.isUpdateDue && len(m.proberIDs) == 0 {
		sendResponses(state, requesterIDs, replicas)
		return nil
	}
	m.isUpdateDue = false
	view := m.contacts.buildView(m.config.ListNodes(), state.listWitnesses(), time.Now())
	for _, node := range view.Nodes {
		if m.config.IsEvicted(node.Id) {
			state = state.AssumeLost(node.Id)
		}
	}
	// Before the first SetContacts, every exclusion would seem to be of a node that is no longer a peer.
	if m.contacts.peers != nil {
		state = state.UpdateExclusions(view)
	}
	if err := m.publishState(state, replicas); err != nil {
		return err
	}
	sendResponses(state, requesterIDs, replicas)
	m.sendRequests(state, view, replicas)
	if !state.HasUnsealedExclusion() {
		return nil
	}
	logPosition, err := replicas.SyncLog(ctx)
	if err != nil {
		return err
	}
	return m.publishState(state.SealExclusions(logPosition), replicas)
}

func (m *Manager) applyMessages(state *State) (_ *State, requesterIDs []uint64) {
	for range len(m.messages) {
		message := <-m.messages
		switch kind := message.control.Kind.(type) {
		case *pb.ReplicaControl_StampRequest:
			state, requesterIDs = state.HandleRequest(kind.StampRequest), append(requesterIDs, message.nodeID)
			if !state.isConfirmedBy(message.nodeID, 0) {
				m.isUpdateDue = true
				delete(m.sent, message.nodeID) // It may have just started, and missed its request.
			}
		case *pb.ReplicaControl_StampResponse:
			state = state.HandleResponse(message.nodeID, kind.StampResponse)
			m.contacts.responseTimes[message.nodeID] = time.Now()
		default:
			state = state.ForgetResponse(message.nodeID)
		}
	}
	return state, requesterIDs
}

func (m *Manager) publishState(state *State, replicas Replicas) error {
	previous := m.GetState()
	if state == previous {
		return nil
	}
	if state.record != previous.record {
		if err := m.store.save(state.record); err != nil {
			return fmt.Errorf("save the lineage of node %d: %w", m.config.NodeID, err)
		}
	}
	m.state.Store(state)
	replicas.SetLineage(state)
	if state.record.MinSequence > previous.record.MinSequence {
		m.config.Logger.Warn("another process has run from a copy of this data directory; the replicas wait for all other voters")
	}
	if excluded := state.ListExcludedNodes(); !slices.Equal(excluded, previous.ListExcludedNodes()) {
		m.config.Logger.Info("the nodes that a restart need not wait for have changed", "nodes", excluded)
	}
	return nil
}

func sendResponses(state *State, requesterIDs []uint64, replicas Replicas) {
	for _, nodeID := range requesterIDs {
		replicas.SendControl(nodeID, &pb.ReplicaControl{Kind: &pb.ReplicaControl_StampResponse{StampResponse: state.BuildResponse(nodeID)}})
	}
}

func (m *Manager) sendRequests(state *State, view View, replicas Replicas) {
	polledIDs := state.listPolledNodes(view)
	// The keys of sent continue the exchange with a prober, which can take two requests.
	nodeIDs := slices.Concat(polledIDs, state.listStampHolders(view), slices.Collect(maps.Keys(m.sent)))
	for range len(m.proberIDs) {
		nodeIDs = append(nodeIDs, <-m.proberIDs)
	}
	slices.Sort(nodeIDs)
	for _, nodeID := range slices.Compact(nodeIDs) {
		request := state.BuildRequest(nodeID)
		if request == nil && slices.Contains(polledIDs, nodeID) {
			request = state.buildPoll()
		}
		if request != nil && !m.contacts.isSuspected(nodeID) && !proto.Equal(request, m.sent[nodeID]) {
			m.sent[nodeID] = request
			replicas.SendControl(nodeID, &pb.ReplicaControl{Kind: &pb.ReplicaControl_StampRequest{StampRequest: request}})
		}
	}
}
