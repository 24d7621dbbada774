package group

import (
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/envelope"
	"github.com/telwick/telwick/internal/replication/fence"
	"github.com/telwick/telwick/internal/replication/statemachine"
)

// Effects is what a group asks its caller to do, in the order of the fields. The caller truncates
// each slice that it has handled, so that the group reuses its memory.
type Effects struct {
	Events       []Event
	Messages     []Message
	WriteReplies []WriteReply
	Completions  []Completion
	Requests
	// Apply holds entries for the state machine. The caller answers with FinishApply, and gets no
	// more until then. The slice stays valid until that call.
	Apply []statemachine.Entry
}

// Requests asks the caller for later inputs.
type Requests struct {
	// SyncID, if not 0, asks for FinishSync(SyncID) once the log is durable as it stands.
	SyncID      uint64
	SyncUrgency SyncUrgency
	// Hedge, if not zero, asks for RunHedge if IsHedgePending(Hedge) still holds when a follower should have answered.
	Hedge Hedge
	// NeedsAdvance asks for Advance. Delaying it batches the inputs in between.
	NeedsAdvance bool
	// HasDelayedApply suggests a call of RequestApply when the caller is idle. Otherwise more entries apply at once, by the next tick.
	HasDelayedApply bool
	// These ask for AdmitProposal and AdmitApply, at the rate that the store permits.
	NeedsProposalAdmission, NeedsApplyAdmission bool
}

// IsEmpty reports whether the caller has nothing to do.
func (e *Effects) IsEmpty() bool {
	return len(e.Events)+len(e.Messages)+len(e.WriteReplies)+len(e.Completions)+len(e.Apply) == 0 && e.Requests == Requests{}
}

// FlushPolicy says when a buffered message is written to the network.
type FlushPolicy int

const (
	// FlushLazily lets the message share a packet with the next urgent one, or wait for the tick.
	FlushLazily FlushPolicy = iota
	// FlushAfterRound writes the message once the caller has handled its current inputs.
	FlushAfterRound
)

// Message is an envelope to send. The caller answers with ReportUnreachable if it drops a Raft message.
type Message struct {
	envelope.Envelope
	NodeID uint64
	Flush  FlushPolicy
}

// WriteReply is the answer to a write: a response or an error.
type WriteReply struct {
	Write    *Write
	Response *pb.WriteResponse
	Err      error
}

// Callback identifies a read barrier or a descriptor change. A group returns it in a Completion,
// and never calls it.
type Callback func(error)

// Completion asks the caller to call Callback with Err.
type Completion struct {
	Callback Callback
	Err      error
}

// Event is an effect that is too rare to have a buffer of its own: a Notice, Removal, Split,
// SnapshotRequest, ChecksumRequest or LogRead.
type Event interface{ isEvent() }

// Notice reports a change whose details the group's accessors give.
type Notice string

// The notices.
const (
	DescriptorChanged Notice = "descriptor changed"
	LeaderChanged     Notice = "leader changed"
	ElectionWon       Notice = "election won"
	FenceDeactivated  Notice = "fence deactivated"
	FollowerRegressed Notice = "follower regressed"
	PromotionProposed Notice = "promotion proposed"
	RollbackProposed  Notice = "rollback proposed"
	// EntryDiffers requires the caller to have the replicas compared: this one and its leader hold different copies of a committed entry.
	EntryDiffers Notice = "entry differs"
	// ForkDetected requires the caller to stop the replica until a recovery, and to call AnnounceFork.
	ForkDetected Notice = "fork detected"
)

// Removal reports that Descriptor is committed and lacks this replica. The caller answers with
// Stop, and deletes the replica.
type Removal struct{ Descriptor *pb.Descriptor }

// Split reports that the group's span has shrunk. The caller starts a group for Right, which is
// stored, with Fence in its Config unless its log is stored too.
type Split struct {
	Right *statemachine.State
	Fence fence.Fence
}

// SnapshotRequest asks to send the applied state to Recipient. The caller answers with
// FinishSnapshot or PostponeSnapshot.
type SnapshotRequest struct{ Recipient *pb.Member }

// ChecksumRequest asks for a checksum of the state before any later entry is applied.
type ChecksumRequest struct{ CheckID uint64 }

func (Notice) isEvent()          {}
func (Removal) isEvent()         {}
func (Split) isEvent()           {}
func (SnapshotRequest) isEvent() {}
func (ChecksumRequest) isEvent() {}
func (LogRead) isEvent()         {}

func (e *Effects) addEvent(event Event) { e.Events = append(e.Events, event) }

func (e *Effects) addCompletion(callback Callback, err error) {
	e.Completions = append(e.Completions, Completion{callback, err})
}

func (e *Effects) failWrites(err *pb.Error, writes ...*Write) {
	for _, write := range writes {
		e.WriteReplies = append(e.WriteReplies, WriteReply{Write: write, Err: err})
	}
}
