package pb

// IsRemoved reports whether the node was decommissioned or lost.
func (n *NodeRecord) IsRemoved() bool {
	return n.GetMembership() == Membership_MEMBERSHIP_DECOMMISSIONED || n.IsLost()
}

// IsLost reports whether the node's disk never returns.
func (n *NodeRecord) IsLost() bool { return n.GetMembership() == Membership_MEMBERSHIP_LOST }

// IsActive reports whether the node may receive replicas.
func (n *NodeRecord) IsActive() bool {
	return n != nil && n.Membership == Membership_MEMBERSHIP_ACTIVE
}

// ListVoterNodeIDs returns the nodes of the members that ListVoters returns.
func (d *Descriptor) ListVoterNodeIDs() []uint64 {
	nodeIDs := make([]uint64, 0, len(d.GetMembers()))
	for _, member := range d.GetMembers() {
		if member.Role != Role_ROLE_LEARNER {
			nodeIDs = append(nodeIDs, member.NodeId)
		}
	}
	return nodeIDs
}
