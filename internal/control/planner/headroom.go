package planner

const (
	// headroomFraction is the part of a node's capacity that an enlargement or the repair of a large failure leaves as room for puts.
	headroomFraction = 0.1
	// A failure is widespread if it has at least minWidespreadCount nodes, and over 1/widespreadDivisor of all.
	minWidespreadCount = 3
	widespreadDivisor  = 10
)

// IsWidespread reports whether the failure of failedCount of nodeCount nodes is on the scale of a zone.
func IsWidespread(failedCount, nodeCount int) bool {
	return failedCount >= minWidespreadCount && failedCount*widespreadDivisor > nodeCount
}

// hasWidespreadLoss counts only the dead nodes that still have a replica, since the directory keeps every removed node.
func hasWidespreadLoss(nodesByID map[uint64]*node, retainedCount int) bool {
	lostCount := 0
	for _, n := range nodesByID {
		lostCount += toInt(n.IsDown && n.IsEvacuated && len(n.copysets) > 0)
	}
	return IsWidespread(lostCount, lostCount+retainedCount)
}

// lacksHeadroom reports whether `to` must not replace from, which may be nil. A partition that lacks one replica takes puts,
// and one with a replica on a full disk may not. So the target of an evacuation needs room, and one in an enlargement, or in the repair of
// a lost zone or of a widespread loss, needs headroomFraction beside it. The system partition needs no room.
func (m *model) lacksHeadroom(p *partition, from, to *node) bool {
	if p.isSystem || len(p.voters) < minVoterCount {
		return false
	}
	if from == nil || (from.IsDown && (m.hasWidespreadLoss || p.countVotersInZone(from, to.zone) > p.countVotersInZone(from, from.zone))) {
		return to.room-p.weight < float64(to.CapacityBytes)*headroomFraction
	}
	return from.IsEvacuated && !to.hasRoom(p)
}

// isRepairWithheld reports whether only a lack of room keeps p, for which there is no target, from replacing from.
func (m *model) isRepairWithheld(p *partition, from *node) bool {
	for _, n := range m.liveNodes {
		if !p.hasVoter(n) && !n.IsUnreported && (n.IsFull || m.lacksHeadroom(p, from, n)) {
			return true
		}
	}
	return false
}

func (m *model) countWithheldRepairs() (count int) {
	for _, p := range m.partitions {
		count += toInt(p.isWithheld && !p.isBusy)
	}
	return count
}
