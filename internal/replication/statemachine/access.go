package statemachine

import (
	"github.com/telwick/telwick/internal/protocol/pb"
)

// checkWriteAccess refuses a writer, as checkHolds refuses a key. Since both run when
// the entry applies, they bind every later leader, and a request that arrives after any delay.
func (s *State) checkWriteAccess(request *pb.WriteRequest) *pb.Error {
	// An import of release 0.3.0 fences its predecessor. Once the fence is evicted, the eviction floor takes its place.
	if _, isFenced := s.requests.findResult(requestID{request.ClientId, pb.FenceSequence}); isFenced {
		return pb.Errorf(pb.Code_CODE_PERMISSION_DENIED, "client %x is fenced, because another process has taken over its job", request.ClientId)
	}
	//exhaustive:enforce
	switch request.Kind() {
	case pb.WriteLockChange, pb.WriteFence:
		return s.locks.checkCapacity(request.LockChange)
	case pb.WriteMutations, pb.WriteRun, pb.WriteGrant, pb.WriteHoldChange:
	}
	switch {
	case s.descriptor.IsReadOnly:
		return pb.Errorf(pb.Code_CODE_PERMISSION_DENIED, "the cluster is read-only; `telwick cluster set read-only off` allows writes again")
	case request.LockGeneration != 0:
		return s.locks.checkHolder(request)
	}
	return s.locks.checkUnlocked(request)
}

// ApplyReadOnly starts a new epoch even if the mode stays, which tells the proposer that request is
// committed. It changes nothing if request is outdated.
func (s *State) ApplyReadOnly(request *pb.ReadOnlyRequest) {
	if request.Epoch == s.descriptor.Epoch {
		next := cloneWithNextEpoch(s.descriptor)
		next.IsReadOnly = request.IsReadOnly
		s.setDescriptor(next)
	}
}
