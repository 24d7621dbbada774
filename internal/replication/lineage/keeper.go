package lineage

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/base/retry"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// pollInterval applies only while an exclusion exists or is about to start, or a save has failed.
	pollInterval    = 250 * time.Millisecond
	announceTimeout = 2 * time.Second
	// maxQueuedChanges bounds the changes that one save covers.
	maxQueuedChanges = 256
)

// Config holds a Keeper's dependencies.
type Config struct {
	NodeID uint64
	Files  Files
	Marker *Marker
	// LogPosition is the end of the recovered Raft log.
	LogPosition uint64
	// ListNodes returns the directory's nodes in a fixed order.
	ListNodes func() []*pb.NodeRecord
	// IsForcedLost reports whether an operator has accepted the loss of what only the node holds.
	IsForcedLost func(nodeID uint64) bool
	// SendStamp calls StoreStamp on another node.
	SendStamp func(ctx context.Context, nodeID uint64, request *pb.StampRequest) (*pb.StampResponse, error)
	Logger    *slog.Logger
}

// Replicas are the Raft groups that obey a Keeper.
type Replicas interface {
	// SetLineage replaces the state that the groups obey.
	SetLineage(state *State)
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
	changes  chan change
	hasWork  wakeup.Signal

	// Run owns the remaining fields.
	peers peerTable
	// recipients are the nodes to which a stamp is being sent.
	recipients  map[uint64]bool
	retryBudget *retry.Budget
}

type change struct {
	apply func(*State) *State
	// saved, unless nil, gets the outcome of the save.
	saved chan<- error
}

// Open records the start of a process.
func Open(config Config) (*Keeper, error) {
	k := &Keeper{
		config: config, store: recordStore{config.Files, config.Marker}, changes: make(chan change, maxQueuedChanges), hasWork: wakeup.NewSignal(),
		peers: peerTable{nodeID: config.NodeID}, recipients: map[uint64]bool{}, retryBudget: retry.NewBudget(),
	}
	disk, err := k.store.load(config.LogPosition)
	if err != nil {
		return nil, err
	}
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

// CheckStamp sends the stamp to nodeID again if stored, which that node has reported, is not
// current. Its disk may have been restored, or a clone of this node may have reached it. It never blocks.
func (k *Keeper) CheckStamp(nodeID uint64, stored *pb.Stamp) {
	if state := k.GetState(); state.IsCurrent(stored) || !state.isConfirmedBy(nodeID, 0) {
		return
	}
	select {
	case k.changes <- change{apply: func(state *State) *State { return state.ForgetResponse(nodeID) }}:
		k.hasWork.Notify()
	default: // The next probe reports the stamp again.
	}
}

// StoreStamp serves another node's request.
func (k *Keeper) StoreStamp(ctx context.Context, request *pb.StampRequest) (*pb.StampResponse, error) {
	if request.NodeId == 0 || request.Stamp == nil {
		return nil, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "the request of node %d lacks a node ID or a stamp", request.NodeId)
	}
	saved := make(chan error, 1)
	k.queueChange(ctx, change{func(state *State) *State { return state.HandleRequest(request) }, saved})
	select {
	case err := <-saved:
		if err != nil {
			return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%v", err)
		}
		return k.GetState().BuildResponse(request.NodeId), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (k *Keeper) queueChange(ctx context.Context, queued change) {
	select {
	case k.changes <- queued:
		k.hasWork.Notify()
	case <-ctx.Done():
	}
}

// Run returns when ctx ends.
func (k *Keeper) Run(ctx context.Context, replicas Replicas) {
	var senders sync.WaitGroup
	defer senders.Wait()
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
		if err != nil {
			k.config.Logger.Debug("the lineage is unchanged", "error", err)
		}
		poll = nil
		if isPending || err != nil {
			poll = time.After(pollInterval)
		}
		for _, nodeID := range k.peers.listRecipients(k.GetState(), nodes) {
			if request := k.GetState().BuildRequest(nodeID); request != nil && err == nil && !k.recipients[nodeID] {
				k.recipients[nodeID] = true
				senders.Go(func() { k.sendStamp(ctx, nodeID, request) })
			}
		}
	}
}

// advanceState applies the queued changes and the peers' contacts with one save.
func (k *Keeper) advanceState(ctx context.Context, replicas Replicas, nodes []*pb.NodeRecord) (isPending bool, err error) {
	if contacts := k.contacts.Swap(nil); contacts != nil {
		k.peers.setContacts(*contacts, time.Now())
	}
	state, changes := k.GetState(), make([]change, len(k.changes))
	for i := range changes {
		changes[i] = <-k.changes
		state = changes[i].apply(state)
	}
	for _, node := range nodes {
		if k.config.IsForcedLost(node.Id) {
			state = state.AssumeLost(node.Id)
		}
	}
	state, isPending = k.peers.updateExclusions(state, nodes, time.Now())
	isPending = isPending || len(state.record.Exclusions) > 0
	err = k.publishState(state, replicas)
	for _, applied := range changes {
		if applied.saved != nil {
			applied.saved <- err
		}
	}
	if err != nil || !state.HasUnsealedExclusion() {
		return isPending, err
	}
	logPosition, err := replicas.SyncLog(ctx)
	if err != nil {
		return isPending, err
	}
	return isPending, k.publishState(state.SealExclusions(logPosition), replicas)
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

// sendStamp sends request until it is answered, for up to announceTimeout.
func (k *Keeper) sendStamp(ctx context.Context, nodeID uint64, request *pb.StampRequest) {
	attemptContext, cancel := context.WithTimeout(ctx, announceTimeout)
	defer cancel()
	var response *pb.StampResponse
	err := retry.Do(attemptContext, k.retryBudget, func() (err error) {
		response, err = k.config.SendStamp(attemptContext, nodeID, request)
		return err
	})
	if err != nil {
		<-attemptContext.Done()
	}
	k.queueChange(ctx, change{apply: func(state *State) *State {
		delete(k.recipients, nodeID)
		if err != nil {
			return state
		}
		return state.HandleResponse(nodeID, response)
	}})
}

// RecordCleanStop may be called after Run has returned and the groups have stopped, with the
// position up to which the log is durable.
func (k *Keeper) RecordCleanStop(logPosition uint64) error {
	state := k.peers.excludeAllNodes(k.GetState(), k.config.ListNodes(), time.Now())
	return k.store.save(state.SealExclusions(logPosition).record)
}
