// Package lineage gathers the evidence that a node's disk has forgotten nothing.
//
// A restored or cloned disk looks like an ordinary restart, so each start is a gap: another process
// may have acknowledged votes and entries that the disk lacks. Three kinds of evidence close a gap.
//
//   - The boot marker lies outside the data directory, and lasts until the machine restarts. A disk
//     that matches it holds everything that the processes on this machine have acknowledged.
//   - Other nodes store the node's last stamp. A stamp that the disk does not know reveals a fork: a
//     process that ran from another copy of the disk.
//   - While an exclusion of a silent peer lasts, the node exchanges no Raft messages with that peer.
//     To end it, the node stores a new stamp on an end quorum of its witnesses. To rely on it after a
//     gap, it stores one on a proof quorum. The two intersect, so whichever comes second finds a fork.
//
// State holds this evidence (state.go, exclusion.go), planExclusions decides which exclusions should
// exist (plan.go), and Manager adds the disk, the network and the clock. Package fence decides, from
// a State, whose answers a restarted replica needs. journal/decisions/restart-protocol.md and
// journal/decisions/exclusion-witnesses.md have the argument.
package lineage

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// recentStampCount is the number of newest stamps that the record always keeps.
	recentStampCount = 64
	// maxFencedStampCount bounds the older stamps that it keeps for fenced replicas: about a day of restarts 5 s apart.
	maxFencedStampCount = 1 << 14
)

// State is the lineage of one process. It is immutable and does no I/O: each change returns a new
// State, or the receiver if nothing changes. The caller saves the record before it uses the result.
type State struct {
	nodeID        uint64
	startSequence uint64
	record        *pb.LineageRecord
	// exclusions is the decoded form of record.Exclusions.
	exclusions []exclusion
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
	// MinLogSequence is the smallest complete sequence above 0 in the log, or 0 if there is none.
	MinLogSequence uint64
	// MatchesMarker is true if Record and the log are as the last process on this machine left them,
	// and ContradictsMarker if they are not. Both are false if there is no marker, or that process ran without it.
	MatchesMarker, ContradictsMarker bool
}

// Start returns the state of the process with incarnation.
func Start(nodeID, incarnation uint64, disk Disk) *State {
	record, recordSequence := proto.CloneOf(disk.Record), uint64(0)
	if count := len(record.Stamps); count > 0 {
		recordSequence = record.Stamps[count-1].Sequence
	}
	sequence := max(recordSequence, disk.LogSequence) + 1
	record.Stamps = trimStamps(append(record.Stamps, &pb.Stamp{ProcessId: incarnation, Sequence: sequence}), disk.MinLogSequence)
	if !disk.MatchesMarker {
		record.MinSequence, record.ContinuityId = sequence, incarnation
	}
	if disk.ContradictsMarker || recordSequence < disk.LogSequence {
		record.OldDiskEndSequence = sequence
	}
	s := &State{nodeID: nodeID, startSequence: sequence, record: record, responses: map[uint64]*pb.StampResponse{}}
	var exclusions []exclusion
	for _, stored := range record.Exclusions {
		exclusions = append(exclusions, decodeExclusion(stored).restart(disk, sequence))
	}
	s.setExclusions(exclusions)
	return s
}

// trimStamps bounds stamps. A dropped stamp that a peer still stores counts as a fork, which harms only
// a replica that has been fenced ever since. So the first stamps from minCompleteSequence on remain.
func trimStamps(stamps []*pb.Stamp, minCompleteSequence uint64) []*pb.Stamp {
	recentIndex := max(len(stamps)-recentStampCount, 0)
	fencedIndex := slices.IndexFunc(stamps[:recentIndex], func(stamp *pb.Stamp) bool { return stamp.Sequence >= minCompleteSequence })
	if minCompleteSequence == 0 || fencedIndex < 0 {
		return stamps[recentIndex:]
	}
	return slices.Concat(stamps[fencedIndex:min(fencedIndex+maxFencedStampCount, recentIndex)], stamps[recentIndex:])
}

// GetRecord returns the durable part. A change that needs no save keeps the pointer.
func (s *State) GetRecord() *pb.LineageRecord { return s.record }

// String describes all of s. Two states with equal descriptions behave alike.
func (s *State) String() string {
	text := fmt.Appendf(nil, "node %d start %d lost %v", s.nodeID, s.startSequence, s.lostNodeIDs)
	text = fmt.Appendf(text, " min %d old disk end %d continuity %d stamps", s.record.MinSequence, s.record.OldDiskEndSequence, s.record.ContinuityId)
	for _, stamp := range s.record.Stamps {
		text = fmt.Appendf(text, " %d/%d", stamp.ProcessId, stamp.Sequence)
	}
	for _, nodeID := range slices.Sorted(maps.Keys(s.record.PeerStamps)) {
		stamp := s.record.PeerStamps[nodeID]
		text = fmt.Appendf(text, "; stamp of %d: %d/%d", nodeID, stamp.GetProcessId(), stamp.GetSequence())
	}
	for _, nodeID := range slices.Sorted(maps.Keys(s.responses)) {
		response := s.responses[nodeID]
		text = fmt.Appendf(text, "; response of %d: %d/%d %d", nodeID, response.Stored.GetProcessId(), response.Stored.GetSequence(), response.ContinuityId)
	}
	return string(fmt.Appendf(text, "; exclusions %+v", s.exclusions))
}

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

// IsOldSince reports whether there is evidence that the disk lacks what a replica acknowledged after it was
// complete at sequence. A replica with sequence 0 may never have been complete.
func (s *State) IsOldSince(sequence uint64) bool {
	return sequence < max(s.record.OldDiskEndSequence, 1)
}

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
	for _, e := range s.exclusions {
		requiredSequence = max(requiredSequence, e.endSequence)
	}
	if s.isConfirmedBy(nodeID, requiredSequence) {
		return nil
	}
	request := s.buildPoll()
	request.Expected = s.responses[nodeID].GetStored()
	return request
}

// buildPoll returns a request that replaces no stamp, so its recipient responds without a save.
func (s *State) buildPoll() *pb.StampRequest {
	return &pb.StampRequest{NodeId: s.nodeID, Stamp: s.getStamp(), ContinuityId: s.record.ContinuityId}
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
	if proto.Equal(response, s.responses[nodeID]) {
		return s
	}
	next, stamp := *s, response.GetStored()
	isKnown := slices.ContainsFunc(s.record.Stamps, func(last *pb.Stamp) bool {
		return last.ProcessId == stamp.GetProcessId() && last.Sequence >= stamp.GetSequence()
	})
	if !isKnown {
		next = *s.recordFork(stamp.GetSequence() + 1)
	}
	next.responses = maps.Clone(s.responses)
	next.responses[nodeID] = response
	return &next
}

// recordFork voids all evidence for the replicas that were last complete before sequence.
func (s *State) recordFork(sequence uint64) *State {
	next, exclusions := s.cloneRecord(), slices.Clone(s.exclusions)
	next.getStamp().Sequence = max(next.getStamp().Sequence, sequence)
	next.record.MinSequence = max(next.record.MinSequence, sequence)
	next.record.OldDiskEndSequence = max(next.record.OldDiskEndSequence, sequence)
	for index := range exclusions {
		exclusions[index].minSequence = max(exclusions[index].minSequence, sequence)
	}
	next.setExclusions(exclusions)
	return next
}
