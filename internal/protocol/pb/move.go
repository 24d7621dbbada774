package pb

// IsAdded reports whether the move, which may be nil, adds the replica.
func (m *Move) IsAdded(replicaID uint64) bool {
	return replicaID != 0 && (replicaID == m.GetAddedReplicaId() || replicaID == m.GetSecondAddedReplicaId())
}

// IsRemoved reports whether the move, which may be nil, removes the replica.
func (m *Move) IsRemoved(replicaID uint64) bool {
	return replicaID != 0 && (replicaID == m.GetRemovedReplicaId() || replicaID == m.GetSecondRemovedReplicaId())
}

// ListAddedMembers returns the members that the move in progress adds.
func (d *Descriptor) ListAddedMembers() (added []*Member) {
	for _, member := range d.Members {
		if d.Move.IsAdded(member.ReplicaId) {
			added = append(added, member)
		}
	}
	return added
}

// GetMoveNodeIDs returns the nodes that the move in progress adds and removes. Either may be 0.
func (d *Descriptor) GetMoveNodeIDs() (addedNodeID, removedNodeID uint64) {
	return d.FindMember(d.GetMove().GetAddedReplicaId()).GetNodeId(), d.FindMember(d.GetMove().GetRemovedReplicaId()).GetNodeId()
}

// GetSecondMoveNodeIDs is GetMoveNodeIDs for the second replica of the move.
func (d *Descriptor) GetSecondMoveNodeIDs() (addedNodeID, removedNodeID uint64) {
	return d.FindMember(d.GetMove().GetSecondAddedReplicaId()).GetNodeId(), d.FindMember(d.GetMove().GetSecondRemovedReplicaId()).GetNodeId()
}
