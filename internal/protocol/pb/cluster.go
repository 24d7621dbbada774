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

// IsDispensable reports whether a lease need not count the node once it has no replicas: it is leaving, or may never return.
func (n *NodeRecord) IsDispensable() bool { return !n.IsActive() || (n.IsDown && !n.IsRecentlyDown) }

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

// NewLostError returns the error that tells a node that its identity was declared lost.
func NewLostError(nodeID uint64) *Error {
	err := Errorf(Code_CODE_PERMISSION_DENIED, "node %d was declared lost, and its identity is no longer accepted", nodeID)
	err.LostNodeId = nodeID
	return err
}

// MaxInitialPartitionCount bounds the partitions that a cluster starts with.
const MaxInitialPartitionCount = 100_000

// Validate returns an INVALID_ARGUMENT error unless a cluster can be founded as f describes.
func (f *BootstrapConfig) Validate() error {
	// maxReplicasPerInitialMember bounds the Raft groups, and so the memory, that a node starts with.
	const maxReplicasPerInitialMember = 10_000
	if f.ClusterId == "" || len(f.Nodes) < ReplicationFactor {
		return Errorf(Code_CODE_INVALID_ARGUMENT, "cluster %q has %d nodes; it needs an ID and at least %d nodes", f.ClusterId, len(f.Nodes), ReplicationFactor)
	}
	if limit := min(MaxInitialPartitionCount, len(f.Nodes)*maxReplicasPerInitialMember/ReplicationFactor); f.PartitionCount == 0 || int(f.PartitionCount) > limit {
		return Errorf(Code_CODE_INVALID_ARGUMENT, "the partition count is %d; with %d nodes it must be from 1 to %d", f.PartitionCount, len(f.Nodes), limit)
	}
	isUsed, lowestLevel := map[string]bool{}, f.ComputeFeatureLevels().GetActive()
	for i, node := range f.Nodes {
		if node.Id != uint64(i+1) {
			return Errorf(Code_CODE_INVALID_ARGUMENT, "initial member %d has the ID %d", i+1, node.Id)
		}
		if isUsed[node.Address] {
			return Errorf(Code_CODE_INVALID_ARGUMENT, "two nodes advertise the address %s; give each its own --advertise", node.Address)
		}
		isUsed[node.Address] = true
		if node.SupportedFeatureLevel > lowestLevel+1 {
			return Errorf(Code_CODE_INVALID_ARGUMENT, "the node at %s supports feature level %d, and another initial member only level %d; upgrade that member",
				node.Address, node.SupportedFeatureLevel, lowestLevel)
		}
	}
	return nil
}

// NewAnsweringError returns the refusal to declare a node lost that still answers.
func NewAnsweringError(nodeID uint64, address string) *Error {
	return Errorf(Code_CODE_FAILED_PRECONDITION, "node %d answers at %s; stop it first, or use `telwick node decommission`", nodeID, address)
}
