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
//     takes one on more than half. Whichever comes second therefore finds a fork. A witness counts
//     only while its own marker closes its gaps, so restoring its disk hides nothing.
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
	// responses holds the last response of each other node.
	responses map[uint64]*pb.StampResponse
	// lostNodeIDs holds the arguments of AssumeLost.
	lostNodeIDs []uint64
}

// Disk is what a starting process finds.
type Disk struct {
	// Record is empty if the directory has none.
	Record *pb.LineageRecord
	// LogPosition is the end of the Raft log.
	LogPosition uint64
	// LogSequence is the largest complete sequence in the log. Record may be older than the log.
	LogSequence uint64
	// MatchesMarker is true if Record and the log are as the last process on this machine left them.
	MatchesMarker bool
}

// Start returns the state of a new process.
func Start(nodeID, processID uint64, disk Disk) *State {
	record, sequence := proto.CloneOf(disk.Record), disk.LogSequence+1
	if count := len(record.Stamps); count > 0 {
		sequence = max(sequence, record.Stamps[count-1].Sequence+1)
		record.Stamps = record.Stamps[max(count+1-maxProcessCount, 0):]
	}
	record.Stamps = append(record.Stamps, &pb.Stamp{ProcessId: processID, Sequence: sequence})
	if !disk.MatchesMarker {
		record.MinSequence, record.ContinuityId = sequence, processID
	}
	for _, exclusion := range record.Exclusions {
		coversGap := exclusion.EndSequence == 0 && exclusion.LogPosition != 0 && exclusion.LogPosition <= disk.LogPosition
		switch {
		case disk.MatchesMarker:
		case coversGap:
			exclusion.IsProven = false
		default:
			exclusion.MinSequence, exclusion.LogPosition, exclusion.IsProven = sequence, disk.LogPosition, true
		}
		if exclusion.NodeId == AllNodes && exclusion.EndSequence == 0 {
			exclusion.EndSequence = sequence
		}
	}
	return &State{nodeID: nodeID, record: record, startSequence: sequence, responses: map[uint64]*pb.StampResponse{}}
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
	stamp := s.responses[nodeID].GetStored()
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
	return &pb.StampRequest{NodeId: s.nodeID, Expected: s.responses[nodeID].GetStored(), Stamp: s.getStamp(), ContinuityId: s.record.ContinuityId}
}

// ForgetResponse makes nodeID need a request again.
func (s *State) ForgetResponse(nodeID uint64) *State {
	if s.responses[nodeID] == nil {
		return s
	}
	next := *s
	next.responses = maps.Clone(s.responses)
	delete(next.responses, nodeID)
	return &next
}

// HandleRequest stores the stamp of another node. BuildResponse then gives the response.
func (s *State) HandleRequest(request *pb.StampRequest) *State {
	next := s
	// After a gap, the sender may have forgotten this node's stamp.
	if s.responses[request.NodeId].GetContinuityId() != request.ContinuityId {
		next = s.ForgetResponse(request.NodeId)
	}
	if stored := s.record.PeerStamps[request.NodeId]; stored != nil && !proto.Equal(stored, request.Expected) {
		return next
	}
	next = next.cloneRecord()
	if next.record.PeerStamps == nil {
		next.record.PeerStamps = map[uint64]*pb.Stamp{}
	}
	next.record.PeerStamps[request.NodeId] = request.Stamp
	return next
}

// BuildResponse returns the response to a request of nodeID.
func (s *State) BuildResponse(nodeID uint64) *pb.StampResponse {
	return &pb.StampResponse{Stored: s.record.PeerStamps[nodeID], ContinuityId: s.record.ContinuityId}
}

// HasPeerStamp reports whether nodeID has ever stored a stamp here.
func (s *State) HasPeerStamp(nodeID uint64) bool { return s.record.PeerStamps[nodeID] != nil }

// GetAnswerStamp returns the stamp for an answer to a probe from nodeID. It is empty until each node
// stores the other's stamp, so a restored disk has regained the stamps when it passes its fence.
func (s *State) GetAnswerStamp(nodeID uint64) *pb.Stamp {
	if !s.HasPeerStamp(nodeID) || !s.isConfirmedBy(nodeID, 0) {
		return &pb.Stamp{}
	}
	return s.record.PeerStamps[nodeID]
}

// HandleResponse records the response of nodeID. If it reveals a fork, no evidence holds for a
// replica that was last complete at its sequence or before. A process that has passed a fence after
// the fork has met a node that knew the fork, and so has a greater sequence.
func (s *State) HandleResponse(nodeID uint64, response *pb.StampResponse) *State {
	next, stamp := *s, response.GetStored()
	isKnown := slices.ContainsFunc(s.record.Stamps, func(last *pb.Stamp) bool {
		return last.ProcessId == stamp.GetProcessId() && last.Sequence >= stamp.GetSequence()
	})
	if !isKnown {
		next = *s.cloneRecord()
		sequence := stamp.GetSequence() + 1
		next.getStamp().Sequence = max(next.getStamp().Sequence, sequence)
		next.record.MinSequence = max(next.record.MinSequence, sequence)
		for _, exclusion := range next.record.Exclusions {
			exclusion.MinSequence = max(exclusion.MinSequence, sequence)
		}
	}
	next.responses = maps.Clone(s.responses)
	next.responses[nodeID] = response
	return &next
}
