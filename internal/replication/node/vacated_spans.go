package node

import (
	"slices"

	"github.com/telwick/telwick/internal/replication/fence"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/storage"
)

const maxVacatedSpans = 1024

// vacatedSpanList remembers the replicas that gave up a span, to a snapshot or by their removal,
// without applying the splits in it. The right side of such a split arrives by a snapshot, and
// inherits its fence as if the split had been replayed. Otherwise it would wait for every voter.
type vacatedSpanList []vacatedSpan

type vacatedSpan struct {
	span      storage.Span
	replicaID uint64
	fence     fence.Fence
}

func (l *vacatedSpanList) add(former *group.Group) {
	*l = (*l)[max(len(*l)+1-maxVacatedSpans, 0):]
	*l = append(*l, vacatedSpan{former.Span(), former.ReplicaID(), former.Fence()})
}

// findFence returns the fence that the replica of state on nodeID inherits, or nil.
func (l *vacatedSpanList) findFence(state *statemachine.State, nodeID uint64) *fence.Fence {
	replicaID := state.Descriptor().FindMemberOnNode(nodeID).ReplicaId
	for _, vacated := range slices.Backward(*l) {
		if vacated.replicaID == replicaID && spansOverlap(vacated.span, state.Span()) {
			return new(vacated.fence.Inherit(state.Descriptor()))
		}
	}
	return nil
}
