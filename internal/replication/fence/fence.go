// Package fence keeps a replica out of Raft until it cannot contradict what it may have forgotten.
// It is a state machine without I/O or a clock.
//
// A replica is complete if it holds every vote and entry that it has promised. Its log stores the
// sequence of the node's lineage at which it last was. After a start it drops all Raft messages and
// probes the other members, until one of these holds:
//
//  1. The disk is intact since that sequence, and a quorum has answered, so that a fork of the node
//     would have been revealed. The replica is complete.
//  2. Every other voter has answered. Whatever the replica promised, one of them knows.
//  3. A quorum has answered, and so has every other member that an exclusion does not cover.
//
// Rules 2 and 3 also need a confirmed directory, since the members that answer may all be restored, and since replaced.
//
// A sole voter, which a recovery creates, has only rule 1. Any node, including one that joined
// later, may have become a voter since its disk was copied, so no set of answers is evidence.
//
// After 2 or 3, the replica moves to the largest term among the answers with its vote spent, so it
// neither votes twice in a term nor acknowledges a deposed leader. Until its log reaches the most
// up-to-date answer, it does not campaign, and votes only for a log that does.
package fence

import (
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/lineage"
)

// EntryID identifies a log entry. A log is as up to date as its last EntryID is large.
type EntryID struct{ Term, Index uint64 }

// IsBefore reports whether a log that ends at id is less up to date than one that ends at other.
func (id EntryID) IsBefore(other EntryID) bool {
	if id.Term != other.Term {
		return id.Term < other.Term
	}
	return id.Index < other.Index
}

func maxEntryID(a, b EntryID) EntryID {
	if a.IsBefore(b) {
		return b
	}
	return a
}

type stage int

const (
	stageProbing stage = iota
	stageCatchingUp
	stageInactive
)

// Fence is the state of one replica. A copy is independent of its original.
type Fence struct {
	nodeID uint64
	stage  stage
	// descriptor is the newest known. An old disk may name voters that have been replaced.
	descriptor *pb.Descriptor
	// answers is ordered by replica ID, and replaced rather than modified.
	answers []Answer
	// completeSequence is what the replica's log stores, or 0 if it may never have been complete.
	completeSequence uint64
	// passedSequence is the lineage's base sequence when probing ended.
	passedSequence uint64
	minLastEntryID EntryID
	// maxReplayedEntryID bounds the entries that the replica may have applied before it started.
	maxReplayedEntryID EntryID
	// AwaitsDirectory keeps rules 2 and 3 from ending the probing.
	AwaitsDirectory bool
}

// New returns the active fence of the replica on nodeID whose log stores completeSequence.
func New(nodeID uint64, descriptor *pb.Descriptor, completeSequence uint64) Fence {
	return Fence{nodeID: nodeID, descriptor: descriptor, completeSequence: completeSequence}
}

// NewInactive returns the fence of a replica that no process has held before.
// sequence is the base sequence of the lineage.
func NewInactive(nodeID uint64, descriptor *pb.Descriptor, sequence uint64) Fence {
	return Fence{nodeID: nodeID, stage: stageInactive, descriptor: descriptor, completeSequence: sequence, passedSequence: sequence}
}

// Split returns the fence of right, which the entry split creates and which has no log on this
// node. A process that the disk has forgotten may have held it, unless the entry is new.
func (f *Fence) Split(split EntryID, right *pb.Descriptor) Fence {
	if !f.IsActive() && f.maxReplayedEntryID.IsBefore(split) {
		return NewInactive(f.nodeID, right, f.passedSequence)
	}
	return f.Inherit(right)
}

// Inherit is Split for a split that a forgotten process may have applied.
func (f *Fence) Inherit(right *pb.Descriptor) Fence { return New(f.nodeID, right, f.completeSequence) }

// IsSettled reports whether only a change of the lineage can give Advance anything to do.
func (f *Fence) IsSettled() bool { return !f.IsActive() && f.completeSequence == f.passedSequence }

// IsActive reports whether the replica must not campaign.
func (f *Fence) IsActive() bool { return f.stage != stageInactive }

// IsProbing reports whether the replica must drop all Raft messages.
func (f *Fence) IsProbing() bool { return f.stage == stageProbing }

// CanExchange reports whether the replica may send Raft messages to nodeID, and receive them.
func (f *Fence) CanExchange(nodeID uint64, state *lineage.State) bool {
	return !f.IsProbing() && !state.IsExcluded(nodeID, f.descriptor)
}

// CanVoteFor reports whether the replica may vote for a log that ends at last.
func (f *Fence) CanVoteFor(last EntryID) bool {
	return !f.IsProbing() && !last.IsBefore(f.minLastEntryID)
}

// GetDescriptor returns the newest descriptor, whose other members an active fence probes. Probes
// continue during the catch-up, because a voter that crashes can lose entries that it had reported.
func (f *Fence) GetDescriptor() *pb.Descriptor { return f.descriptor }

// ObserveDescriptor takes a committed descriptor of the partition.
func (f *Fence) ObserveDescriptor(descriptor *pb.Descriptor) {
	if descriptor.GetEpoch() > f.descriptor.Epoch {
		f.descriptor = descriptor
	}
}

// GetCompleteSequence returns the sequence that the replica's log must store.
func (f *Fence) GetCompleteSequence() uint64 { return f.completeSequence }

// HasReplayed reports whether the replica has applied every entry that it may have applied before.
func (f *Fence) HasReplayed(applied EntryID) bool {
	return !f.IsActive() && !applied.IsBefore(f.maxReplayedEntryID)
}

// Step is what a replica must do after Advance, before it handles another Raft message.
type Step struct {
	// MustStepDown is true if a fork of the node has made the fence probe again.
	MustStepDown bool
	// HasPassed is true if probing has ended, and IsBehind if an answer then had a longer log.
	HasPassed, IsBehind bool
	// SpentTerm, unless 0, is a term that the replica must reach, and in which it must not vote.
	SpentTerm uint64
}

// Advance evaluates the answers and the evidence. last is the end of the replica's log, and applied
// its last applied entry.
func (f *Fence) Advance(state *lineage.State, last, applied EntryID) (step Step) {
	if !f.IsProbing() && !state.IsIntactSince(f.passedSequence) {
		*f = New(f.nodeID, f.descriptor, f.completeSequence)
		step.MustStepDown = true
	}
	if f.IsActive() {
		f.evaluateAnswers(state, last, &step)
	}
	if f.stage == stageCatchingUp && !last.IsBefore(f.minLastEntryID) {
		f.stage, f.answers, f.minLastEntryID = stageInactive, nil, EntryID{}
	}
	// Until then, the right side of a replayed split must inherit the earlier sequence.
	if f.HasReplayed(applied) {
		f.completeSequence, f.maxReplayedEntryID = f.passedSequence, EntryID{}
	}
	return step
}

func (f *Fence) evaluateAnswers(state *lineage.State, last EntryID, step *Step) {
	satisfied := f.findSatisfiedRule(state)
	if satisfied == ruleNone {
		return
	}
	term, longest := uint64(0), EntryID{}
	for _, answer := range f.answers {
		term = max(term, answer.Term)
		// A learner cannot be elected, and every committed entry is on a voter.
		if member := f.descriptor.FindMember(answer.ReplicaID); member != nil && member.Role != pb.Role_ROLE_LEARNER {
			longest = maxEntryID(longest, answer.Last)
		}
	}
	if f.IsProbing() {
		f.stage, f.passedSequence = stageCatchingUp, state.GetBaseSequence()
		f.minLastEntryID, f.maxReplayedEntryID = longest, maxEntryID(last, longest)
		step.HasPassed, step.IsBehind = true, last.IsBefore(longest)
		if satisfied != ruleIntact {
			step.SpentTerm = term
		}
	}
	if satisfied == ruleIntact {
		longest = EntryID{}
	}
	if longest.IsBefore(f.minLastEntryID) {
		f.minLastEntryID = longest
	}
}
