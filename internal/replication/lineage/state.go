// Package lineage gathers the evidence that a node's disk has forgotten nothing.
//
// A restored or cloned disk looks like an ordinary restart, so each start is a gap: another process
// may have made promises after the state that the disk holds. Three kinds of evidence close a gap.
//
//   - The boot marker lies outside the data directory, and lasts until the machine restarts. If the
//     disk reaches it, the disk holds everything that processes on this machine have promised.
//   - Other nodes store the node's last stamp. A stamp that the disk does not know reveals a fork: a
//     process that ran from another copy of the disk.
//   - An exclusion is a promise to exchange no Raft messages with a silent node or, after a clean
//     stop, with any node. Ending it takes a new stamp on half of its witnesses, and relying on it
//     takes one on more than half. Whichever comes second therefore finds a fork.
//
// Package fence decides, from this evidence, whose answers a restarted replica needs.
// journal/restart-protocol.md has the argument.
package lineage

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// AllNodes is the node ID of the exclusion that a clean stop records.
const AllNodes = 0

const (
	// A stamp of a process before the last maxProcessCount counts as a fork, which is harmless
	// unless a replica has been fenced ever since.
	maxProcessCount   = 64
	maxExclusionCount = 256
)

// State is the lineage of one process. It is immutable and does no I/O: each change returns a new
// State, or the receiver if nothing changes. The caller saves the record before it uses the result.
type State struct {
	nodeID        uint64
	record        *pb.LineageRecord
	startSequence uint64
	// remoteStamps holds the stamp of this node that each other node was last seen to store.
	remoteStamps map[uint64]*pb.Stamp
	// lostNodeIDs holds the arguments of AssumeLost.
	lostNodeIDs []uint64
}

// Disk is what a starting process finds.
type Disk struct {
	// Record is empty if the directory has none.
	Record *pb.LineageRecord
	// LogPosition is the end of the Raft log.
	LogPosition uint64
	// MatchesMarker is true if Record and the log are as the last process on this machine left them.
	MatchesMarker bool
}

// Start returns the state of a new process.
func Start(nodeID, processID uint64, disk Disk) *State {
	record, sequence := proto.CloneOf(disk.Record), uint64(1)
	if count := len(record.Stamps); count > 0 {
		sequence += record.Stamps[count-1].Sequence
		record.Stamps = record.Stamps[max(count+1-maxProcessCount, 0):]
	}
	record.Stamps = append(record.Stamps, &pb.Stamp{ProcessId: processID, Sequence: sequence})
	if !disk.MatchesMarker {
		record.MinSequence = sequence
	}
	for _, exclusion := range record.Exclusions {
		coversGap := exclusion.EndSequence == 0 && exclusion.LogPosition != 0 && exclusion.LogPosition <= disk.LogPosition
		if !disk.MatchesMarker && !coversGap {
			exclusion.MinSequence, exclusion.LogPosition = sequence, disk.LogPosition
		}
		if exclusion.NodeId == AllNodes && exclusion.EndSequence == 0 {
			exclusion.EndSequence = sequence
		}
	}
	return &State{nodeID: nodeID, record: record, startSequence: sequence, remoteStamps: map[uint64]*pb.Stamp{}}
}

// GetRecord returns the durable part. A change that needs no save keeps the pointer.
func (s *State) GetRecord() *pb.LineageRecord { return s.record }

func (s *State) getStamp() *pb.Stamp { return s.record.Stamps[len(s.record.Stamps)-1] }

// cloneRecord returns a copy of s whose record may be modified.
func (s *State) cloneRecord() *State {
	next := *s
	next.record = proto.CloneOf(s.record)
	return &next
}

// GetBaseSequence returns the first sequence after this process's start and every known fork. A
// replica that passes its fence now is complete at that sequence.
func (s *State) GetBaseSequence() uint64 { return max(s.startSequence, s.record.MinSequence) }

// IsIntactSince reports whether every gap after sequence is closed, and no fork after it is known.
func (s *State) IsIntactSince(sequence uint64) bool { return sequence >= s.record.MinSequence }

// IsCurrent reports whether a node that stores stamp has revealed every fork that it knows.
func (s *State) IsCurrent(stamp *pb.Stamp) bool {
	return stamp.GetProcessId() == s.getStamp().ProcessId && stamp.GetSequence() >= s.GetBaseSequence()
}

// isConfirmedBy reports whether nodeID stores a current stamp of at least sequence.
func (s *State) isConfirmedBy(nodeID, sequence uint64) bool {
	stamp := s.remoteStamps[nodeID]
	return s.IsCurrent(stamp) && stamp.Sequence >= sequence
}

// BuildRequest returns the request that nodeID must get, or nil if it needs none.
func (s *State) BuildRequest(nodeID uint64) *pb.StampRequest {
	requiredSequence := uint64(0)
	for _, exclusion := range s.record.Exclusions {
		requiredSequence = max(requiredSequence, exclusion.EndSequence)
	}
	if s.isConfirmedBy(nodeID, requiredSequence) {
		return nil
	}
	return &pb.StampRequest{NodeId: s.nodeID, Expected: s.remoteStamps[nodeID], Stamp: s.getStamp()}
}

// ForgetResponse makes nodeID need a request again.
func (s *State) ForgetResponse(nodeID uint64) *State {
	if s.remoteStamps[nodeID] == nil {
		return s
	}
	next := *s
	next.remoteStamps = maps.Clone(s.remoteStamps)
	delete(next.remoteStamps, nodeID)
	return &next
}

// HandleRequest stores the stamp of another node. GetPeerStamp then gives the response.
func (s *State) HandleRequest(request *pb.StampRequest) *State {
	if stored := s.GetPeerStamp(request.NodeId); stored != nil && !proto.Equal(stored, request.Expected) {
		return s
	}
	next := s.cloneRecord()
	if next.record.PeerStamps == nil {
		next.record.PeerStamps = map[uint64]*pb.Stamp{}
	}
	next.record.PeerStamps[request.NodeId] = request.Stamp
	return next
}

// GetPeerStamp returns the stamp that nodeID has stored here, or nil.
func (s *State) GetPeerStamp(nodeID uint64) *pb.Stamp { return s.record.PeerStamps[nodeID] }

// HandleResponse records that nodeID stores stamp. If stamp reveals a fork, no evidence holds for a
// replica that was last complete at its sequence or before. A process that has passed a fence after
// the fork has met a node that knew the fork, and so has a greater sequence.
func (s *State) HandleResponse(nodeID uint64, stamp *pb.Stamp) *State {
	next := *s
	isKnown := slices.ContainsFunc(s.record.Stamps, func(last *pb.Stamp) bool {
		return last.ProcessId == stamp.ProcessId && last.Sequence >= stamp.Sequence
	})
	if !isKnown {
		next = *s.cloneRecord()
		sequence := stamp.Sequence + 1
		next.getStamp().Sequence = max(next.getStamp().Sequence, sequence)
		next.record.MinSequence = max(next.record.MinSequence, sequence)
		for _, exclusion := range next.record.Exclusions {
			exclusion.MinSequence = max(exclusion.MinSequence, sequence)
		}
	}
	next.remoteStamps = maps.Clone(s.remoteStamps)
	next.remoteStamps[nodeID] = stamp
	return &next
}
