package node

import (
	"fmt"
	"log/slog"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/raftlog"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/storage"
)

const (
	maxMessageSize = 256 << 10
	// maxApplySize bounds the entries that one group applies in one round.
	maxApplySize        = 256 << 10
	maxInflightMessages = 256
	maxInflightSize     = 4 << 20
)

// group is one replica and its Raft instance. The event loop owns it. A stopped group never
// starts again: a snapshot or a repair replaces it with a new one.
type group struct {
	node        *Node
	partitionID uint64
	replicaID   uint64
	state       *statemachine.State
	log         *raftlog.Group
	raft        *raft.RawNode
	logger      *slog.Logger
	ownership   *ownership
	startTick   uint64
	// startCommitIndex is the commit index when the group started. Entries up to it are replayed.
	startCommitIndex uint64
	// behindUntilTick is in the future while the replica is known to lack many committed entries.
	behindUntilTick uint64
	isDirty         bool
	isStopped       bool

	// commitIndex, term and leaderID are Raft's values as of the last Ready.
	commitIndex uint64
	term        uint64
	leaderID    uint64
	// links has an entry for each replica that has been a member or has sent a message.
	links map[uint64]*link

	requiredSyncNumber uint64
	deferred           []deferredResponses
	held               heldEntries
	// withheldAcknowledgement is the newest answer to the leader's appends, while apply lags.
	withheldAcknowledgement *raftpb.Message
	// batch holds the records of applied entries until commitBatch. isBatchPending is true while
	// state is ahead of storage.
	batch          *storage.Batch
	isBatchPending bool
	// isStoreDue is true from a tick that found entries in held or batch until storeEntries.
	isStoreDue bool

	fence     *fence
	election  election
	proposals proposalQueue
	barriers  barrierQueue
	change    descriptorChange
	load      loadTracker
	size      sizeTracker
	// damage is set when the group has stopped because its data cannot be trusted.
	damage *damage
	// isRewriting is true while storage replaces or deletes the stopped group's data.
	isRewriting bool

	// scannedRecordCount is updated outside the loop.
	scannedRecordCount atomic.Int64
}

// link is what a group remembers about another replica.
type link struct {
	nodeID uint64
	// sentCommitIndex is the largest commit index in an append to the replica.
	sentCommitIndex uint64
	// heldAppend only advances the replica's commit index, so the next append can replace it.
	heldAppend *raftpb.Message
	// acknowledgedIndex is the index in the last acknowledgement sent to the replica.
	acknowledgedIndex uint64
	// tickMatchIndex is the replica's match index at the leader's previous tick.
	tickMatchIndex uint64

	isSendingSnapshot bool
	snapshotRetryTick uint64
}

// newGroup returns a group for this node's replica in state, without a Raft instance.
func (n *Node) newGroup(state *statemachine.State, fence *fence) *group {
	descriptor := state.Descriptor()
	g := &group{
		node:        n,
		partitionID: descriptor.PartitionId,
		replicaID:   descriptor.FindMemberOnNode(n.config.NodeID).GetReplicaId(),
		state:       state,
		batch:       n.config.Engine.NewBatch(),
		ownership:   &ownership{},
		startTick:   n.tick,
		links:       map[uint64]*link{},
		fence:       fence,
		size:        sizeTracker{isOutdated: true},
	}
	g.logger = n.config.Logger.With("partition", g.partitionID, "replica", g.replicaID)
	g.log = n.config.Log.OpenGroup(raftlog.GroupID{PartitionID: g.partitionID, ReplicaID: g.replicaID})
	return g
}

// start begins to serve the group.
func (g *group) start() {
	g.reconcileLog()
	g.startCommitIndex = g.log.HardState().GetCommit()
	g.restartRaft()
	g.node.groups.addRunning(g)
	g.publishDescriptor()
	g.scheduleElection()
	g.advanceFence()
	g.replayEarlyVote()
}

// reconcileLog makes the log continue from the applied state. The two are written separately, so
// they differ for a new replica, after a snapshot, and after a crash between the two writes.
// A log that holds the applied entry is kept, because its later entries may be acknowledged.
func (g *group) reconcileLog() {
	index, term := g.state.AppliedIndex(), g.state.AppliedTerm()
	stored := g.log.HardState()
	hardState := newHardState(stored.GetTerm(), stored.GetVote(), index)
	if term > stored.GetTerm() {
		hardState = newHardState(term, raft.None, index)
	}
	if logTerm, err := (raftStorage{g}).Term(index); err != nil || logTerm != term {
		g.log.Reset(index, term, hardState)
		g.requireSync()
	} else if stored.GetCommit() < index {
		g.log.Append(hardState, nil)
	}
}

func newHardState(term, vote, commitIndex uint64) *raftpb.HardState {
	return &raftpb.HardState{Term: &term, Vote: &vote, Commit: &commitIndex}
}

// restartRaft replaces the Raft instance with a follower that is built from the log.
func (g *group) restartRaft() {
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID:                        g.replicaID,
		ElectionTick:              suspicionTicks,
		HeartbeatTick:             1,
		Storage:                   raftStorage{g},
		Applied:                   g.state.AppliedIndex(),
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageSize,
		MaxCommittedSizePerReady:  maxApplySize,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightSize,
		MaxUncommittedEntriesSize: uint64(g.node.config.WriteMemory),
		CheckQuorum:               true,
		PreVote:                   true,
		ReadOnlyOption:            raft.ReadOnlySafe,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    newRaftLogger(g.logger),
	})
	if err != nil {
		panic(fmt.Sprintf("create the Raft instance of partition %d: %v", g.partitionID, err))
	}
	g.raft, g.deferred, g.held = rawNode, nil, heldEntries{}
	g.setLeader(g.log.HardState().GetTerm(), raft.None)
	g.markDirty()
}

// stop takes the group out of service, and fails its reads and unproposed writes with reason.
// After it returns, no reader opens a view of the group's data.
func (g *group) stop(reason *pb.Error) {
	if g.isStopped {
		return
	}
	g.isStopped, g.deferred = true, nil
	g.ownership.revoke()
	g.node.groups.removeRunning(g)
	g.setLeader(g.term, raft.None)
	g.node.peers.isOutdated = true
	g.failProposals(reason)
	g.failBarriers(reason)
	g.notifyDescriptorWaiters(g.newError(pb.Code_CODE_UNAVAILABLE, "the replica stopped"))
	g.node.changes.Notify()
}

func (g *group) markDirty() {
	if !g.isDirty {
		g.isDirty = true
		g.node.dirtyGroups = append(g.node.dirtyGroups, g)
	}
}

func (g *group) isLeader() bool { return g.leaderID == g.replicaID }

// isEstablishedLeader reports whether the group leads and has applied all earlier terms' entries.
func (g *group) isEstablishedLeader() bool { return g.isLeader() && g.state.AppliedTerm() == g.term }

func (g *group) advanceTick() {
	g.releaseHeldAppends(withNextFlush)
	g.tickStorage()
	g.tickFence()
	g.tickElection()
	g.tickProposals()
	g.tickBarriers()
	g.tickDescriptorChange()
}

// publishDescriptor makes the current descriptor visible to readers and to routing.
func (g *group) publishDescriptor() {
	for _, member := range g.state.Descriptor().Members {
		g.addLink(member.ReplicaId, member.NodeId)
	}
	g.ownership.grant(g.state.Span())
	g.node.groups.isOrderOutdated, g.node.peers.isOutdated = true, true
	g.publishRoute()
}

func (g *group) addLink(replicaID, nodeID uint64) {
	if g.links[replicaID] == nil {
		g.links[replicaID] = &link{nodeID: nodeID}
	}
}

// raftStorage gives Raft the group's log. Snapshots bypass Raft: see snapshot_send.go.
type raftStorage struct{ group *group }

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.group.log.HardState(), statemachine.BuildConfState(s.group.state.Descriptor()), nil
}

func (s raftStorage) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	entries, err := s.group.log.Entries(lo, hi, maxSize)
	return entries, s.checkError(err)
}

func (s raftStorage) Term(index uint64) (uint64, error) {
	term, err := s.group.log.Term(index)
	return term, s.checkError(err)
}

func (s raftStorage) FirstIndex() (uint64, error) { return s.group.log.FirstIndex() }

func (s raftStorage) LastIndex() (uint64, error) { return s.group.log.LastIndex() }

func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

// checkError passes on the errors that Raft handles, and stops the node for any other.
func (s raftStorage) checkError(err error) error {
	if err != nil && err != raft.ErrCompacted && err != raft.ErrUnavailable { //nolint:errorlint // Raft compares with ==.
		panic(fatalError{fmt.Errorf("read the log of partition %d: %w", s.group.partitionID, err)})
	}
	return err
}

// entryID identifies a log entry. A log is as up to date as its last entryID is large.
type entryID struct{ term, index uint64 }

func (id entryID) isBefore(other entryID) bool {
	return id.term < other.term || id.term == other.term && id.index < other.index
}

func (g *group) getFirstIndex() uint64 {
	index, _ := raftStorage{g}.FirstIndex()
	return index
}

func (g *group) getLastIndex() uint64 {
	index, _ := raftStorage{g}.LastIndex()
	return index
}

func (g *group) getLastEntryID() entryID {
	index := g.getLastIndex()
	term, _ := raftStorage{g}.Term(index)
	return entryID{term, index}
}
