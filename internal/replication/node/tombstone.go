package node

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// tombstoneName is the only metadata of a partition whose replica was removed. It holds the
// replica's ID. Without it, a former peer on an old disk would rebuild the replica from its own
// outdated state, and then pass its fence on that replica's answer.
const tombstoneName = "tombstone"

// encodeTombstone appends newer, the descriptor that lacks the replica, unless that is nil. After the loss of
// a quorum, no other node may know it, and an outdated descriptor would count this node as a surviving voter.
func encodeTombstone(replicaID uint64, newer *pb.Descriptor) map[string][]byte {
	return map[string][]byte{tombstoneName: append(binary.BigEndian.AppendUint64(nil, replicaID), pb.Marshal(newer)...)}
}

// tombstoneSet holds, by partition, the ID of the last replica that was removed from this node.
type tombstoneSet map[uint64]uint64

// load returns the tombstone's descriptor, which may be empty.
func (s tombstoneSet) load(partitionID uint64, encoded []byte) (*pb.Descriptor, error) {
	if len(encoded) < 8 {
		return nil, fmt.Errorf("the tombstone of partition %d has %d bytes, expected at least 8", partitionID, len(encoded))
	}
	newer := &pb.Descriptor{}
	if err := proto.Unmarshal(encoded[8:], newer); err != nil {
		return nil, fmt.Errorf("decode the tombstone of partition %d: %w", partitionID, err)
	}
	s[partitionID] = binary.BigEndian.Uint64(encoded)
	return newer, nil
}

// checkMembership returns an error if descriptor names a replica on nodeID that a tombstone or one
// of knownRoutes shows to be removed. The error carries the routes that are newer than descriptor.
func (s tombstoneSet) checkMembership(descriptor *pb.Descriptor, nodeID uint64, knownRoutes []*pb.Route) error {
	replicaID := descriptor.FindMemberOnNode(nodeID).ReplicaId
	isRemoved := replicaID <= s[descriptor.PartitionId]
	var newer []*pb.Route
	for _, route := range knownRoutes {
		if route.Partition.Epoch > descriptor.Epoch {
			newer = append(newer, route)
			isRemoved = isRemoved || !route.Partition.HasReplica(replicaID, nodeID)
		}
	}
	if !isRemoved {
		return nil
	}
	err := pb.Errorf(pb.Code_CODE_NOT_OWNER, "replica %d of partition %d was removed from node %d", replicaID, descriptor.PartitionId, nodeID)
	err.Routes = newer
	return err
}
