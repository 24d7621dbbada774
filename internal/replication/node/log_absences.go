package node

import (
	"slices"

	"github.com/telwick/telwick/internal/replication/group"
)

// maxReturnTicks covers the transfer of the longest log.
const maxReturnTicks = 120 * group.TicksPerSecond

// absence is a period in which a member of a local replica's partition is silent. Every replica keeps its log from the start of
// that period, since any may lead when the node returns. Only a leader knows when the node has caught up,
// so the others keep the log for as long again.
type absence struct {
	nodeID uint64
	// address is the log's start at startTick. The log from there holds what the node may have missed before it was suspected.
	address int64
	// returnTick is 0 until the node returns.
	startTick, returnTick uint64
}

// absenceTracker lists the absences for which the log is kept. The loop owns it.
type absenceTracker struct{ absences []absence }

// update returns the addresses of the current absences.
func (t *absenceTracker) update(l *loop) (addresses []int64) {
	tick := l.environment.Tick
	t.absences = slices.DeleteFunc(t.absences, func(a absence) bool {
		hasEnded := a.returnTick != 0 && tick-a.returnTick > min(a.returnTick-a.startTick, maxReturnTicks)
		return hasEnded || l.replicas.memberCounts[a.nodeID] == 0 || l.config.Cluster.IsLost(a.nodeID)
	})
	for nodeID := range l.replicas.memberCounts {
		index := slices.IndexFunc(t.absences, func(a absence) bool { return a.nodeID == nodeID && a.returnTick == 0 })
		switch isSuspected := l.peers.IsSuspected(nodeID); {
		case isSuspected && index < 0 && !l.config.Cluster.IsLost(nodeID):
			t.absences = append(t.absences, absence{nodeID: nodeID, address: l.config.Log.GetStartAddress(), startTick: tick})
		case !isSuspected && index >= 0:
			t.absences[index].returnTick = tick
		}
	}
	for _, a := range t.absences {
		addresses = append(addresses, a.address)
	}
	return addresses
}
