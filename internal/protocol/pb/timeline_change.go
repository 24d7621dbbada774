package pb

import (
	"fmt"
	"strings"
)

// ErrNothingToRecover is the refusal of a recovery that would change nothing.
var ErrNothingToRecover = Errorf(Code_CODE_FAILED_PRECONDITION, "every partition serves or has a quorum that is about to, so nothing changed")

// Check returns why the recovery that p describes must not follow request, or nil.
func (p *RecoveryPreview) Check(request *RecoveryRequest) error {
	if len(p.Plan.GetIntervals()) == 0 && p.CanPresentNodesServe {
		return ErrNothingToRecover
	}
	if p.CanAbsentNodesServe && !request.CreatesCluster {
		return Errorf(Code_CODE_INVALID_ARGUMENT, "the absent nodes %v could still renew their leases and serve, because they are half or more of the nodes that leases count, "+
			"or the %d present ones are one other zone; nothing changed. Start more nodes, or pass --new-cluster-id to continue as another cluster",
			p.AbsentNodeIds, len(p.PresentNodeIds))
	}
	abandoned := p.Plan.ListAbandoned()
	if len(abandoned) == 0 || request.AbandonsIntervals {
		return nil
	}
	const maxListedCount = 20
	var bounds []string
	for _, interval := range abandoned[:min(len(abandoned), maxListedCount)] {
		bounds = append(bounds, fmt.Sprintf("from %s to %s", interval.Start.Token(), interval.End.Token()))
	}
	return Errorf(Code_CODE_FAILED_PRECONDITION, "no node that answers has a replica of %d intervals, and nothing changed: %s. "+
		"--dry-run lists all of them. Start a node that has one, or pass --abandon-intervals to give their records up", len(abandoned), strings.Join(bounds, ", "))
}
