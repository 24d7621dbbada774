package group_test

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/fence"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/internal/replication/raftlog"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/replication/transport"
	"github.com/telwick/telwick/internal/storage"
)

// stage is a kind of work whose results a script can delay.
type stage string

const (
	stageReceive  stage = "receive"
	stageAdvance  stage = "advance"
	stageSync     stage = "sync"
	stageApply    stage = "apply"
	stageLogRead  stage = "log-read"
	stageSnapshot stage = "snapshot"
)

var stages = []stage{stageReceive, stageAdvance, stageSync, stageApply, stageLogRead, stageSnapshot}

// testNode performs the effects of its groups on one goroutine, with a real log and store in memory.
type testNode struct {
	cluster      *testCluster
	environment  group.Environment
	logOptions   raftlog.Options
	log          *raftlog.Log
	engine       *storage.Engine
	replicas     []*testReplica
	pending      map[stage][]func()
	isPaused     map[stage]bool
	isCrashed    bool
	startsFenced bool
	// suspicionTicks holds the tick since which each suspected node has been silent.
	suspicionTicks map[uint64]uint64
}

type testReplica struct {
	*group.Group
	log                *raftlog.Group
	applier            *statemachine.Applier
	isDirty, isStopped bool
	hedges             []group.Hedge
}

// newLineage returns the lineage of a first process, which has exchanged stamps with each other node.
func newLineage(nodeID uint64) *lineage.State {
	const processID, maxNodeID = 1, 9
	state := lineage.Start(nodeID, processID, lineage.Disk{Record: &pb.LineageRecord{}})
	for peerID := uint64(1); peerID <= maxNodeID; peerID++ {
		stamp := &pb.Stamp{ProcessId: processID, Sequence: 1}
		state = state.HandleRequest(&pb.StampRequest{NodeId: peerID, Stamp: stamp}).HandleResponse(peerID, &pb.StampResponse{Stored: stamp})
	}
	return state
}

func newTestNode(c *testCluster, nodeID uint64, logCacheSize int64) *testNode {
	n := &testNode{cluster: c, pending: map[stage][]func(){}, isPaused: map[stage]bool{}, suspicionTicks: map[uint64]uint64{}}
	n.environment = group.Environment{
		FeatureLevel: feature.Newest,
		NodeID:       nodeID, MaxUncommittedSize: 32 << 20, MaxApplyLagSize: 4 << 20, Peers: n, Directory: n,
		Random: rand.New(rand.NewPCG(nodeID, 0)), Time: scriptTime,
		Lineage: newLineage(nodeID),
	}
	var err error
	n.logOptions = raftlog.Options{FS: vfs.NewMem(), Directory: "log", CacheSize: logCacheSize}
	n.log, err = raftlog.Open(n.logOptions)
	require.NoError(c.t, err)
	n.engine, err = storage.Open(storage.Options{FS: vfs.NewMem(), Directory: "store", MemorySize: 16 << 20, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, errors.Join(n.log.Close(), n.engine.Close())) })
	return n
}

func (n *testNode) IsSuspected(nodeID uint64) bool {
	_, isSuspected := n.suspicionTicks[nodeID]
	return isSuspected
}

func (n *testNode) CountSilentTicks(nodeID uint64) uint64 {
	if !n.IsSuspected(nodeID) {
		return 0
	}
	return n.environment.Tick - n.suspicionTicks[nodeID]
}

func (n *testNode) IsProbed(uint64) bool { return false }

func (n *testNode) IsLost(uint64) bool { return false }

func (n *testNode) GetSupportedFeatureLevel(uint64) feature.Level { return n.environment.FeatureLevel }

func (n *testNode) ListKnownRoutes(*pb.Descriptor) []*pb.Route { return nil }

func (n *testNode) findReplica(partitionID uint64) *testReplica {
	for _, r := range n.replicas {
		if r.PartitionID() == partitionID && !r.isStopped {
			return r
		}
	}
	return nil
}

func (n *testNode) startReplica(state *statemachine.State, initial *fence.Fence) *testReplica {
	descriptor := state.Descriptor()
	id := raftlog.GroupID{PartitionID: descriptor.PartitionId, ReplicaID: descriptor.FindMemberOnNode(n.environment.NodeID).ReplicaId}
	r := &testReplica{log: n.log.OpenGroup(id), applier: statemachine.NewApplier(n.engine, state)}
	r.Group = group.New(group.Config{
		Environment: &n.environment, Log: memoryOnlyLog{r.log}, Fence: initial, Logger: slog.New(slog.DiscardHandler),
		Descriptor: descriptor, AppliedIndex: state.AppliedIndex(), AppliedTerm: state.AppliedTerm(),
	})
	n.replicas = append(n.replicas, r)
	n.giveInput(r, r.Start)
	return r
}

// memoryOnlyLog panics if a group asks for entries that would be read from a file.
type memoryOnlyLog struct{ *raftlog.Group }

func (l memoryOnlyLog) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if !l.IsCached(low) {
		panic(fmt.Sprintf("the group read the uncached entry %d", low))
	}
	return l.Group.Entries(low, high, maxSize)
}

func (n *testNode) stopReplica(r *testReplica) {
	n.giveInput(r, func() { r.Stop(pb.Errorf(pb.Code_CODE_NOT_OWNER, "the replica has stopped")) })
	r.isStopped = true
}

func (n *testNode) updateGroups(input func(*group.Group)) {
	for _, r := range n.replicas {
		n.giveInput(r, func() { input(r.Group) })
	}
}

// schedule gives r the input once the stage runs.
func (n *testNode) schedule(s stage, r *testReplica, input func()) {
	n.pending[s] = append(n.pending[s], func() { n.giveInput(r, input) })
}

// runStages runs the pending work that is not paused, and reports whether there was any.
func (n *testNode) runStages() (hasRun bool) {
	for _, s := range stages {
		if n.isCrashed || n.isPaused[s] {
			continue
		}
		tasks := n.pending[s]
		n.pending[s] = nil
		for _, task := range tasks {
			task()
			hasRun = true
		}
	}
	return hasRun
}

// giveInput calls input unless r has stopped, and then performs or schedules the effects.
func (n *testNode) giveInput(r *testReplica, input func()) {
	if r.isStopped || n.isCrashed {
		return
	}
	input()
	effects := *r.Effects()
	*r.Effects() = group.Effects{}
	for _, event := range effects.Events {
		n.handleEvent(r, event)
	}
	for _, message := range effects.Messages {
		n.sendMessage(message)
	}
	for _, reply := range effects.WriteReplies {
		reply.Write.Reply(reply.Response, reply.Err)
	}
	for _, completion := range effects.Completions {
		completion.Callback(completion.Err)
	}
	n.scheduleRequests(r, effects)
}

func (n *testNode) scheduleRequests(r *testReplica, effects group.Effects) {
	if effects.SyncID != 0 {
		n.schedule(stageSync, r, func() {
			n.trace("storage", r.PartitionID(), "sync%s", urgencySuffixes[effects.SyncUrgency])
			require.NoError(n.cluster.t, n.log.Sync())
			r.FinishSync(effects.SyncID)
		})
	}
	if effects.Hedge != (group.Hedge{}) {
		r.hedges = append(r.hedges, effects.Hedge)
	}
	if effects.NeedsAdvance && !r.isDirty {
		r.isDirty = true
		n.schedule(stageAdvance, r, func() {
			r.isDirty = false
			r.Advance()
		})
	}
	if entries := effects.Apply; len(entries) > 0 {
		n.schedule(stageApply, r, func() {
			n.trace("storage", r.PartitionID(), "apply %d..%d", entries[0].Raft.GetIndex(), entries[len(entries)-1].Raft.GetIndex())
			result, err := r.applier.Apply(entries, r.ReplicaID())
			require.NoError(n.cluster.t, err)
			r.FinishApply(result)
		})
	}
}

func (n *testNode) handleEvent(r *testReplica, event group.Event) {
	switch event := event.(type) {
	case group.Notice:
		n.trace("events", r.PartitionID(), "%s", formatNotice(r.Group, event))
	case group.Removal:
		n.trace("events", r.PartitionID(), "removed by epoch %d", event.Descriptor.Epoch)
		n.stopReplica(r)
	case group.Split:
		n.trace("events", r.PartitionID(), "split")
		right := n.startReplica(event.Right, &event.Fence)
		if r.IsLeader() {
			n.giveInput(right, right.Campaign)
		}
	case group.SnapshotRequest:
		n.schedule(stageSnapshot, r, func() { n.sendSnapshot(r, event) })
	case group.LogRead:
		n.schedule(stageLogRead, r, func() {
			entries, err := r.log.PrepareRead(event.Low, event.High, event.MaxSize).Run()
			require.NoError(n.cluster.t, err)
			n.trace("storage", r.PartitionID(), "read %s to %s%s", formatEntries(entries), event.Purpose, map[bool]string{true: " in the background"}[event.IsBackground])
			r.FinishLogRead(event, entries)
		})
	}
}

// sendSnapshot creates a learner. It copies no records, since no script reads one.
func (n *testNode) sendSnapshot(r *testReplica, request group.SnapshotRequest) {
	recipient := n.cluster.getNode(request.Recipient.NodeId)
	if recipient.isCrashed || recipient.findReplica(r.PartitionID()) != nil {
		r.FinishSnapshot(request, 0, errors.New("the recipient is down or has a replica"))
		return
	}
	require.NoError(n.cluster.t, r.applier.Commit())
	committed, _, err := r.applier.TryCommit()
	require.NoError(n.cluster.t, err)
	n.trace("events", r.PartitionID(), "snapshot to n%d at index %d", request.Recipient.NodeId, r.AppliedIndex())
	initial := fence.NewInactive(request.Recipient.NodeId, r.Descriptor(), 1)
	if recipient.startsFenced {
		initial = fence.New(request.Recipient.NodeId, r.Descriptor(), 0)
	}
	recipient.startReplica(statemachine.Import(committed.State().Export()), &initial)
	r.FinishSnapshot(request, r.AppliedIndex(), nil)
}

func (n *testNode) sendMessage(message group.Message) {
	received := group.Received{FromNodeID: n.environment.NodeID, FromReplicaID: message.FromReplicaID, Raft: proto.CloneOf(message.Raft)}
	if message.Raft == nil {
		received.Control = &pb.ReplicaControl{}
		require.NoError(n.cluster.t, proto.Unmarshal(message.Control, received.Control))
	}
	n.trace("messages", message.PartitionID, "-> n%d %s", message.NodeID, formatMessage(received))
	if message.Flush == group.FlushAfterRound {
		n.trace("flushes", message.PartitionID, "-> n%d flush", message.NodeID)
	}
	recipient := n.cluster.getNode(message.NodeID)
	recipient.pending[stageReceive] = append(recipient.pending[stageReceive], func() { recipient.receiveMessage(message.Envelope, received) })
}

func (n *testNode) receiveMessage(envelope transport.Envelope, received group.Received) {
	received.Tick = n.environment.Tick
	switch r := n.findReplica(envelope.PartitionID); {
	case r != nil && received.Control.GetRemoval() != nil:
		n.giveInput(r, func() { r.ObserveDescriptor(received.Control.GetRemoval().Partition) })
	case r != nil:
		n.giveInput(r, func() { r.Receive(received) })
	case received.Raft != nil:
		n.sendMessage(group.Message{NodeID: received.FromNodeID, Envelope: transport.Envelope{
			PartitionID: envelope.PartitionID, FromReplicaID: envelope.ToReplicaID, ToReplicaID: envelope.FromReplicaID, Control: pb.Marshal(group.NewMissingNotice()),
		}})
	}
}

func (n *testNode) trace(category string, partitionID uint64, format string, arguments ...any) {
	name := fmt.Sprint("n", n.environment.NodeID)
	if partitionID != firstPartitionID {
		name += fmt.Sprint("/p", partitionID)
	}
	n.cluster.trace(category, name+" "+fmt.Sprintf(format, arguments...))
}
