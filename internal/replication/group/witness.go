package group

import (
	"time"

	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// A voter whose node has been up since some moment shows that not every disk of the partition was restored since. That
// does not hold for the time before the voter was added, so a promotion records how much of its node's uptime counts: as much as of the leader's.

// witnessBound is the Member.UptimeBound of an added replica, as that has answered this leader.
type witnessBound struct {
	value   uint64
	isKnown bool
	// requestTick is the first tick at which the leader asks again.
	requestTick uint64
}

// MeasureWitnessedTime returns for how long before now this replica rules out a restore of every disk of its partition.
func (g *Group) MeasureWitnessedTime(now time.Time) time.Duration {
	uptime := g.environment.Uptime
	return g.descriptor.FindMember(g.replicaID).LimitUptime(uptime.ID, now.Sub(uptime.StartTime))
}

// hasWitnessBound reports whether the leader can promote added, and otherwise asks that replica for its bound.
// A node of release 0.3.0 has none, and keeps those of other members as unknown fields.
func (g *Group) hasWitnessBound(added *pb.Member) bool {
	bound := g.move.witnessBounds[added.ReplicaId]
	if bound.isKnown || max(g.environment.FeatureLevel, g.environment.Directory.GetSupportedFeatureLevel(added.NodeId)) < feature.Level2 {
		return true
	}
	if g.environment.Tick >= bound.requestTick {
		g.move.setWitnessBound(added.ReplicaId, witnessBound{requestTick: g.environment.Tick + 1})
		request := &pb.ReplicaControl_WitnessedTime{WitnessedTime: int64(g.MeasureWitnessedTime(g.environment.RoundTime))}
		g.controls.send(added.NodeId, added.ReplicaId, &pb.ReplicaControl{Kind: request})
	}
	return false
}

// answerWitnessedTime sends the bound that limits this node's uptime to witnessedTime. A delay of the request only shortens that.
func (g *Group) answerWitnessedTime(received Received, witnessedTime time.Duration) {
	uptime := g.environment.Uptime
	bound := pb.ComputeUptimeBound(uptime.ID, g.environment.RoundTime.Sub(uptime.StartTime), witnessedTime)
	g.controls.send(received.FromNodeID, received.FromReplicaID, &pb.ReplicaControl{Kind: &pb.ReplicaControl_UptimeBound{UptimeBound: bound}})
}

func (g *Group) recordWitnessBound(replicaID, value uint64) {
	if g.isAddedLearner(replicaID) {
		g.move.setWitnessBound(replicaID, witnessBound{value: value, isKnown: true})
		g.advanceMove()
	}
}
