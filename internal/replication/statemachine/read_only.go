package statemachine

import "github.com/telwick/telwick/internal/protocol/pb"

// ApplyReadOnly starts a new epoch even if the mode stays, which tells the proposer that request is
// committed. It changes nothing if request is outdated.
func (s *State) ApplyReadOnly(request *pb.ReadOnlyRequest) {
	if request.Epoch == s.descriptor.Epoch {
		next := cloneWithNextEpoch(s.descriptor)
		next.IsReadOnly = request.IsReadOnly
		s.setDescriptor(next)
	}
}

func newReadOnlyError() *pb.Error {
	return pb.Errorf(pb.Code_CODE_PERMISSION_DENIED, "the cluster is read-only; `telwick cluster set read-only off` allows writes again")
}
