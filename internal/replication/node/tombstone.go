package node

import (
	"encoding/binary"
	"fmt"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// tombstoneName is the only metadata of a partition whose replica was removed. It holds the
// replica's ID. Without it, a former peer on an old disk would rebuild the replica from its own
// outdated state, and then pass its fence on that replica's answer.
const tombstoneName = "tombstone"

func encodeTombstone(replicaID uint64) map[string][]byte {
	return map[string][]byte{tombstoneName: binary.BigEndian.AppendUint64(nil, replicaID)}
}

func (n *Node) loadTombstone(partitionID uint64, encoded []byte) error {
	if len(encoded) != 8 {
		return fmt.Errorf("the tombstone of partition %d has %d bytes, expected 8", partitionID, len(encoded))
	}
	n.tombstones[partitionID] = binary.BigEndian.Uint64(encoded)
	return nil
}

// checkMembership refuses a snapshot whose descriptor names a replica of this node that has since
// been removed. The error carries the routes that show the sender to be outdated.
func (n *Node) checkMembership(descriptor *pb.Descriptor) error {
	replicaID := descriptor.FindMemberOnNode(n.config.NodeID).ReplicaId
	isRemoved := replicaID <= n.tombstones[descriptor.PartitionId]
	var newer []*pb.Route
	for _, route := range n.listKnownRoutes(descriptor) {
		if route.Partition.Epoch > descriptor.Epoch {
			newer, isRemoved = append(newer, route), isRemoved || route.Partition.FindMember(replicaID) == nil
		}
	}
	if !isRemoved {
		return nil
	}
	err := pb.Errorf(pb.Code_CODE_NOT_OWNER, "replica %d of partition %d was removed from node %d", replicaID, descriptor.PartitionId, n.config.NodeID)
	err.Routes = newer
	return err
}
