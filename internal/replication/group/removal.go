package group

import "github.com/telwick/telwick/internal/protocol/pb"

// A removed replica gives up its whole span. If its log holds a committed split, it is still a voter
// of the right side, and may be half of the quorum that holds those records. It therefore applies that
// split first. Only a removal notice says which entries are committed splits.

func (g *Group) sendRemovalNotice(nodeID, replicaID uint64) {
	notice := &pb.ReplicaControl{Kind: &pb.ReplicaControl_Removal{Removal: g.GetRoute()}, RemovalSplits: g.splits}
	if g.describeHistory != nil && !g.descriptor.IsSystem() {
		notice.RemovalBranches = g.describeHistory().Branches
	}
	g.controls.send(nodeID, replicaID, notice)
}

// RequestRemovalNotice sends a probe, which a replica that knows of this one's removal answers with a notice.
func (g *Group) RequestRemovalNotice(nodeID, replicaID uint64) {
	g.controls.sendFenceProbe(nodeID, replicaID, 0)
}

// HasUnappliedEntries reports whether the log continues after the applied entry.
func (g *Group) HasUnappliedEntries() bool { return g.log.getLastIndex() > g.appliedIndex }

// IsRemovedBy reports whether descriptor, which may be nil, shows the removal of the replica. One history never reuses a replica ID.
// Epochs do not order two histories that have made equally many changes, so there the replica that cannot pass its fence yields.
func (g *Group) IsRemovedBy(descriptor *pb.Descriptor) bool {
	if descriptor.GetEpoch() == g.descriptor.Epoch {
		return g.IsFenced() && isOnAnotherNode(descriptor, g.replicaID, g.environment.NodeID)
	}
	return descriptor.GetEpoch() > g.descriptor.Epoch && !g.IsMemberOf(descriptor)
}

// IsMemberOf reports whether descriptor has this replica.
func (g *Group) IsMemberOf(descriptor *pb.Descriptor) bool {
	return descriptor.HasReplica(g.replicaID, g.environment.NodeID)
}

// isOnAnotherNode reports whether descriptor has replicaID on another node than nodeID, which shows two histories.
func isOnAnotherNode(descriptor *pb.Descriptor, replicaID, nodeID uint64) bool {
	return descriptor.FindMember(replicaID) != nil && !descriptor.HasReplica(replicaID, nodeID)
}

// mayHoldSplitBefore reports whether the log may hold an unapplied split that precedes newer.
func (g *Group) mayHoldSplitBefore(newer *pb.Descriptor) bool {
	return g.HasUnappliedEntries() && newer.Interval() != g.descriptor.Interval()
}

// mayHoldLastCopy reports whether the replica has missed the steps before its removal by newer, or has another history.
// The directory outlasts a restore or a loss of the later voters, so only a removal notice shows that another replica has the records.
func (g *Group) mayHoldLastCopy(newer *pb.Descriptor) bool {
	return !newer.IsSystem() && (newer.Epoch > g.descriptor.Epoch+1 || isOnAnotherNode(newer, g.replicaID, g.environment.NodeID))
}

// MustApplyBeforeRemoval reports whether the replica may hold the last copy of committed writes that it has yet to apply, as after a restart.
// Its history lacks those writes, so the caller must ignore a removal notice. CheckMembership requests another.
func (g *Group) MustApplyBeforeRemoval(newer *pb.Descriptor) bool {
	return !g.isStopped && g.IsRemovedBy(newer) && g.mayHoldLastCopy(newer) && g.log.HardState().GetCommit() > g.appliedIndex
}

// ObserveDescriptor handles a committed descriptor of this partition from elsewhere. A newer one
// without this replica causes its Removal, or a request for a removal notice. One of an equal
// epoch is ignored, because it may be that of a lost history, and every start is fenced.
func (g *Group) ObserveDescriptor(descriptor *pb.Descriptor) {
	if descriptor.GetEpoch() > g.descriptor.Epoch {
		g.observeMemberDescriptor(descriptor)
	}
}

// observeMemberDescriptor is ObserveDescriptor for the applied descriptor of a member, which also counts at an equal epoch.
func (g *Group) observeMemberDescriptor(descriptor *pb.Descriptor) {
	if g.IsRemovedBy(descriptor) && (g.mayHoldSplitBefore(descriptor) || g.mayHoldLastCopy(descriptor)) {
		g.deferRemoval()
		for _, member := range descriptor.Members {
			if member.NodeId != g.environment.NodeID {
				g.RequestRemovalNotice(member.NodeId, member.ReplicaId)
			}
		}
		return
	}
	g.ObserveRemovalNotice(descriptor, nil)
}

// ObserveRemovalNotice is ObserveDescriptor with the splits that precede descriptor. If the group has
// yet to reach FindRequiredIndex, it does so, and a later CheckMembership causes the Removal.
func (g *Group) ObserveRemovalNotice(descriptor *pb.Descriptor, splits []*pb.SplitEntry) {
	switch requiredIndex := g.FindRequiredIndex(descriptor, splits); {
	case !g.IsRemovedBy(descriptor):
		if descriptor.Epoch > g.descriptor.Epoch {
			g.fence.ObserveDescriptor(descriptor)
		}
	case requiredIndex == 0:
		g.isStopped = true
		g.effects.addEvent(Removal{descriptor})
	case !g.isStopped: // A replica that is out of service applies the split after it is reopened.
		g.deferRemoval()
		g.CommitThrough(requiredIndex)
	}
}

func (g *Group) deferRemoval() {
	if !g.isStopped && !g.isRemovalDeferred {
		g.isRemovalDeferred = true
		g.restartRaft()
	}
}

// CheckMembership observes the descriptors in the Directory, for a group whose peers may all have
// moved away. It can cause a Removal.
func (g *Group) CheckMembership() {
	for _, route := range g.environment.Directory.ListKnownRoutes(g.descriptor) {
		g.ObserveDescriptor(route.Partition)
	}
}
