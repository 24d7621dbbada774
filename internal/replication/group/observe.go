package group

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/base/testhook"
)

// ReportLoad shows a simulation what the replica holds at the start of its node.
func (g *Group) ReportLoad() {
	if g.environment.Hooks.ObservesReplicas() {
		g.reportState(testhook.ReplicaStep{IsLoad: true})
	}
}

// ReportRebuild tells a simulation that the stopped replica is about to be replaced.
func (g *Group) ReportRebuild() {
	if g.environment.Hooks.ObservesReplicas() {
		g.reportState(testhook.ReplicaStep{IsRebuild: true})
	}
}

// reportStep shows a simulation the messages that Raft has released.
func (g *Group) reportStep(messages []*raftpb.Message) {
	if g.environment.Hooks.ObservesReplicas() {
		g.reportState(testhook.ReplicaStep{Messages: messages})
	}
}

func (g *Group) reportState(step testhook.ReplicaStep) {
	step.PartitionID, step.Status, step.Log, step.IsFenced = g.partitionID, g.raft.BasicStatus(), &g.log, g.IsRecovering()
	g.environment.Hooks.OnReplicaStep(step)
}
