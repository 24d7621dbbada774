package testhook

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// ReplicaStep is the state of a replica after one of its steps, and the output of that step. It is
// valid only during the call of Hooks.OnReplicaStep.
type ReplicaStep struct {
	PartitionID uint64
	Status      raft.BasicStatus
	// Log must be asked only for indexes and terms, which need no I/O.
	Log      raft.Storage
	IsFenced bool
	// IsLoad marks the step that has read the replica from the disk at the start of its node.
	IsLoad bool
	// IsRebuild marks the start of the replacement of a damaged replica, which may discard its log.
	IsRebuild bool
	// Messages are sent to other replicas, to the replica itself, or to its storage.
	Messages []*raftpb.Message
}

// ObservesReplicas reports whether OnReplicaStep is set.
func (h *Hooks) ObservesReplicas() bool { return h != nil && h.OnReplicaStep != nil }
