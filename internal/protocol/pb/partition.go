// Package pb holds the internal messages that clients and nodes exchange and that nodes store.
package pb

import (
	"fmt"

	"github.com/telwick/telwick/position"
)

// SystemPartitionID identifies the partition that stores nodes, settings and the directory. It
// spans the whole order in a keyspace of its own and never splits.
const SystemPartitionID = 1

const (
	// ReplicationFactor is the number of voters of a new partition, and the default and least value of the setting replicas.
	ReplicationFactor = 3
	// MaxReplicationFactor is the other value of that setting.
	MaxReplicationFactor = 5
)

// NewDescriptor returns the first descriptor of a partition with one voter on each of nodeIDs.
func NewDescriptor(partitionID uint64, interval position.Interval, nodeIDs []uint64) *Descriptor {
	d := &Descriptor{PartitionId: partitionID, Start: interval.Start.Encode(), End: interval.End.Encode(), Epoch: 1, NextReplicaId: 1}
	for _, nodeID := range nodeIDs {
		d.Members = append(d.Members, &Member{ReplicaId: d.NextReplicaId, NodeId: nodeID})
		d.NextReplicaId++
	}
	return d
}

// DecodeInterval decodes the bounds of an interval.
func DecodeInterval(start, end []byte) (interval position.Interval, err error) {
	interval.Start, err = position.Decode(start)
	if err != nil {
		return position.Interval{}, fmt.Errorf("interval start: %w", err)
	}
	interval.End, err = position.Decode(end)
	if err != nil {
		return position.Interval{}, fmt.Errorf("interval end: %w", err)
	}
	return interval, nil
}

// Interval returns the positions that the partition owns. Malformed bounds own nothing.
func (d *Descriptor) Interval() position.Interval {
	interval, _ := DecodeInterval(d.GetStart(), d.GetEnd())
	return interval
}

// IsSystem reports whether d describes the system partition.
func (d *Descriptor) IsSystem() bool { return d.GetPartitionId() == SystemPartitionID }

// FindMember returns the member with replicaID, or nil.
func (d *Descriptor) FindMember(replicaID uint64) *Member {
	for _, member := range d.GetMembers() {
		if member.ReplicaId == replicaID {
			return member
		}
	}
	return nil
}

// HasReplica reports whether replicaID is a member on nodeID. Two histories of a partition can give one ID to different nodes.
func (d *Descriptor) HasReplica(replicaID, nodeID uint64) bool {
	member := d.FindMember(replicaID)
	return member != nil && member.NodeId == nodeID
}

// FindMemberOnNode returns the member on nodeID, or nil.
func (d *Descriptor) FindMemberOnNode(nodeID uint64) *Member {
	for _, member := range d.GetMembers() {
		if member.NodeId == nodeID {
			return member
		}
	}
	return nil
}

// ListVoters returns the members that vote in either half of the configuration.
func (d *Descriptor) ListVoters() []*Member {
	var voters []*Member
	for _, member := range d.GetMembers() {
		if member.Role != Role_ROLE_LEARNER {
			voters = append(voters, member)
		}
	}
	return voters
}

// Interval returns the interval of the run, which is empty if its bounds are malformed.
func (r *Run) Interval() position.Interval {
	interval, _ := DecodeInterval(r.Start, r.End)
	return interval
}

// Interval returns the interval of the span, which is empty if its bounds are malformed.
func (s *RetainedSpan) Interval() position.Interval {
	interval, _ := DecodeInterval(s.Start, s.End)
	return interval
}
