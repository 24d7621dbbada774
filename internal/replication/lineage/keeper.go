package lineage

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
	"google.golang.org/protobuf/proto"
)

const (
	// pollInterval applies only while a request is unanswered, an exclusion exists or is about to
	// start, or a save has failed.
	pollInterval = 250 * time.Millisecond
	// maxQueuedMessages bounds the messages that one save covers.
	maxQueuedMessages = 1024
)

// Config holds a Keeper's dependencies.
type Config struct {
	NodeID uint64
	Files  Files
	Marker *Marker
	// LogPosition and LogSequence are those of Disk.
	LogPosition, LogSequence uint64
	// ListNodes returns the directory's nodes in a fixed order.
	ListNodes func() []*pb.NodeRecord
	// IsForcedLost reports whether an operator has accepted the loss of what only the node holds.
	IsForcedLost func(nodeID uint64) bool
	Logger       *slog.Logger
}

// Replicas are the Raft groups that obey a Keeper.
type Replicas interface {
	// SetLineage replaces the state that the groups obey.
	SetLineage(state *State)
	// SendControl sends a message to the Keeper of nodeID, on the Raft stream, which either side can open.
	SendControl(nodeID uint64, control *pb.ReplicaControl)
	// SyncLog makes the log durable as it is once the groups obey the last SetLineage, and returns its end.
	SyncLog(ctx context.Context) (position uint64, err error)
}

// Keeper runs the State of one process: it saves it, exchanges stamps, and excludes silent peers.
type Keeper struct {
	config Config
	store  recordStore
	// state has been saved.
	state atomic.Pointer[State]
	// contacts holds the last argument of SetContacts until Run takes it.
	contacts atomic.Pointer[map[uint64]Contact]
	messages chan receivedMessage
	hasWork  wakeup.Signal

	// Run owns the remaining fields.
	peers peerTable
	// sent holds the last request to each node that has not answered it.
	sent map[uint64]sentRequest
}

type sentRequest struct {
	request *pb.StampRequest
	time    time.Time
}

// receivedMessage has a stamp request, a stamp response or a probe answer.
type receivedMessage struct {
	nodeID  uint64
	control *pb.ReplicaControl
}

// Open records the start of a process.
func Open(config Config) (*Keeper, error) {
	k := &Keeper{
		config: config, store: recordStore{config.Files, config.Marker}, messages: make(chan receivedMessage, maxQueuedMessages), hasWork: wakeup.NewSignal(),
		peers: peerTable{nodeID: config.NodeID},
	}
	disk, err := k.store.load(config.LogPosition)
	if err != nil {
		return nil, err
	}
	disk.LogSequence = config.LogSequence
	state := Start(config.NodeID, rand.Uint64(), disk)
	k.state.Store(state)
	config.Logger.Debug("lineage opened", "sequence", state.startSequence, "matches_marker", disk.MatchesMarker, "exclusions", state.record.Exclusions)
	return k, k.store.save(state.record)
}

// GetState returns the saved state.
func (k *Keeper) GetState() *State { return k.state.Load() }

// ObserveLogSync must be called after each sync of the log, before anything that it covers is promised.
func (k *Keeper) ObserveLogSync(position uint64) { k.config.Marker.logPosition.Store(position) }

// SetContacts reports every node that shares a partition with this one. It never blocks.
func (k *Keeper) SetContacts(contacts map[uint64]Contact) {
	k.contacts.Store(&contacts)
	k.hasWork.Notify()
}

// Receive takes any control message from nodeID. It never blocks: a dropped message is sent again.
func (k *Keeper) Receive(nodeID uint64, control *pb.ReplicaControl) {
	// The disk of a node that reports another stamp may have been restored, or a clone has reached it.
	reported, state := control.GetProbeAnswer().GetStamp(), k.GetState()
	isStampOutdated := reported.GetSequence() != 0 && !state.IsCurrent(reported) && state.isConfirmedBy(nodeID, 0)
	if !isStampOutdated && control.GetStampRequest().GetStamp() == nil && control.GetStampResponse() == nil {
		return
	}
	select {
	case k.messages <- receivedMessage{nodeID, control}:
		k.hasWork.Notify()
	default:
	}
}

// Run returns when ctx ends.
func (k *Keeper) Run(ctx context.Context, replicas Replicas) {
	var poll <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-k.hasWork:
		case <-poll:
		}
		nodes := k.config.ListNodes()
		isPending, err := k.advanceState(ctx, replicas, nodes)
		if err == nil {
			k.sendRequests(replicas, nodes)
		} else {
			k.config.Logger.Debug("the lineage is unchanged", "error", err)
		}
		poll = nil
		if isPending || err != nil || len(k.sent) > 0 {
			poll = time.After(pollInterval)
		}
	}
}

// advanceState applies the queued messages and the peers' contacts with one save.
func (k *Keeper) advanceState(ctx context.Context, replicas Replicas, nodes []*pb.NodeRecord) (isPending bool, err error) {
	if contacts := k.contacts.Swap(nil); contacts != nil {
		k.peers.setContacts(*contacts, time.Now())
		clear(k.sent) // A node that has just connected has missed its request.
	}
	state, requesterIDs := k.applyMessages(k.GetState())
	for _, node := range nodes {
		if k.config.IsForcedLost(node.Id) {
			state = state.AssumeLost(node.Id)
		}
	}
	state, isPending = k.peers.updateExclusions(state, nodes, time.Now())
	if err := k.publishState(state, replicas); err != nil {
		return false, err
	}
	for _, nodeID := range requesterIDs {
		replicas.SendControl(nodeID, &pb.ReplicaControl{Kind: &pb.ReplicaControl_StampResponse{StampResponse: state.BuildResponse(nodeID)}})
	}
	if !state.HasUnsealedExclusion() {
		return isPending || len(state.record.Exclusions) > 0, nil
	}
	logPosition, err := replicas.SyncLog(ctx)
	if err != nil {
		return false, err
	}
	return true, k.publishState(state.SealExclusions(logPosition), replicas)
}

func (k *Keeper) applyMessages(state *State) (_ *State, requesterIDs []uint64) {
	for range len(k.messages) {
		message := <-k.messages
		switch kind := message.control.Kind.(type) {
		case *pb.ReplicaControl_StampRequest:
			state, requesterIDs = state.HandleRequest(kind.StampRequest), append(requesterIDs, message.nodeID)
		case *pb.ReplicaControl_StampResponse:
			state = state.HandleResponse(message.nodeID, kind.StampResponse)
		default:
			state = state.ForgetResponse(message.nodeID)
		}
	}
	return state, requesterIDs
}

func (k *Keeper) publishState(state *State, replicas Replicas) error {
	previous := k.GetState()
	if state == previous {
		return nil
	}
	if state.record != previous.record {
		if err := k.store.save(state.record); err != nil {
			return fmt.Errorf("save the lineage of node %d: %w", k.config.NodeID, err)
		}
	}
	k.state.Store(state)
	replicas.SetLineage(state)
	if state.record.MinSequence > previous.record.MinSequence {
		k.config.Logger.Warn("another process has run from a copy of this data directory; the replicas wait for all other voters")
	}
	excluded := state.ListExcludedNodes()
	hasChanged := previous.HasUnsealedExclusion() || !slices.Equal(excluded, previous.ListExcludedNodes())
	if hasChanged && !state.HasUnsealedExclusion() {
		k.config.Logger.Info("the nodes that a restart need not wait for have changed", "nodes", excluded)
	}
	return nil
}

func (k *Keeper) sendRequests(replicas Replicas, nodes []*pb.NodeRecord) {
	state, previous := k.GetState(), k.sent
	k.sent = map[uint64]sentRequest{}
	for _, nodeID := range k.peers.listRecipients(state, nodes) {
		request, last := state.BuildRequest(nodeID), previous[nodeID]
		switch {
		case request == nil:
		case proto.Equal(request, last.request) && time.Since(last.time) < pollInterval:
			k.sent[nodeID] = last
		default:
			k.sent[nodeID] = sentRequest{request, time.Now()}
			replicas.SendControl(nodeID, &pb.ReplicaControl{Kind: &pb.ReplicaControl_StampRequest{StampRequest: request}})
		}
	}
}

// RecordCleanStop may be called after Run has returned and the groups have stopped, with the
// position up to which the log is durable.
func (k *Keeper) RecordCleanStop(logPosition uint64) error {
	state := k.peers.excludeAllNodes(k.GetState(), k.config.ListNodes(), time.Now())
	return k.store.save(state.SealExclusions(logPosition).record)
}
