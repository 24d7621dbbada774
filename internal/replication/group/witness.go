package group

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// A majority of voters whose nodes have been up since some moment has every write that was acknowledged by then. A voter lacked those
// before it was added, so a promotion records since when it counts: since a majority of the earlier voters does, even if its node started later.

// witnessSurveyTicks bounds how long a promotion waits for the answers of a majority. A voter without one counts as no witness.
const witnessSurveyTicks = TicksPerSecond

// witnessSurvey holds the answers of the voters to this leader.
type witnessSurvey struct {
	// startTimes is by replica ID, and nil until the first probe. Each voter has been a witness since that time, or longer.
	startTimes map[uint64]time.Time
	// probeTick is the first tick at which the leader asks again.
	probeTick, deadlineTick uint64
}

// witnessBound is the Member.UptimeBound of an added replica, as that has answered this leader.
type witnessBound struct {
	value   uint64
	isKnown bool
	// requestTick is the first tick at which the leader asks again.
	requestTick uint64
}

// MeasureWitnessedTime returns for how long before now this replica has been a witness.
func (g *Group) MeasureWitnessedTime(now time.Time) time.Duration {
	uptime := g.environment.Uptime
	return g.descriptor.FindMember(g.replicaID).LimitUptime(uptime.ID, now.Sub(uptime.StartTime))
}

// MeasureIntactTime returns for how long before now this replica alone rules out a loss of writes. A majority that
// is restored beside a voter without their writes must elect a leader, so that time starts with the present one.
func (g *Group) MeasureIntactTime(now time.Time) time.Duration {
	if g.leaderID == raft.None {
		return 0
	}
	return min(g.MeasureWitnessedTime(now), now.Sub(g.leaderChangeTime))
}

// hasWitnessBound reports whether the leader can promote added, and otherwise asks that replica for its bound.
// A node of release 0.3.0 has none, and keeps those of other members as unknown fields.
func (g *Group) hasWitnessBound(added *pb.Member) bool {
	bound := g.move.witnessBounds[added.ReplicaId]
	if bound.isKnown || max(g.environment.FeatureLevel, g.environment.Directory.GetSupportedFeatureLevel(added.NodeId)) < feature.Level2 {
		return true
	}
	if witnessedTime, isKnown := g.measureInheritedTime(); isKnown && g.environment.Tick >= bound.requestTick {
		g.move.setWitnessBound(added.ReplicaId, witnessBound{requestTick: g.environment.Tick + 1})
		request := &pb.ReplicaControl_WitnessedTime{WitnessedTime: int64(witnessedTime)}
		g.controls.send(added.NodeId, added.ReplicaId, &pb.ReplicaControl{Kind: request})
	}
	return false
}

// probeWitnesses asks the voters that have not answered, once a tick. A voter of release 0.4.0 would not answer.
func (g *Group) probeWitnesses() {
	tick, survey := g.environment.Tick, &g.move.witnessSurvey
	if g.environment.FeatureLevel < feature.Level3 || tick < survey.probeTick {
		return
	}
	if survey.startTimes == nil {
		now := g.environment.RoundTime
		*survey = witnessSurvey{startTimes: map[uint64]time.Time{g.replicaID: now.Add(-g.MeasureWitnessedTime(now))}, deadlineTick: tick + witnessSurveyTicks}
	}
	survey.probeTick = tick + 1
	for _, voter := range g.descriptor.ListVoters() {
		if _, hasAnswered := survey.startTimes[voter.ReplicaId]; !hasAnswered && !g.isSilent(voter) {
			g.controls.send(voter.NodeId, voter.ReplicaId, &pb.ReplicaControl{Kind: &pb.ReplicaControl_WitnessProbe{WitnessProbe: &pb.Empty{}}})
		}
	}
}

// measureInheritedTime returns for how long a majority of the voters have been witnesses, by their answers so far. Without a survey, that of the leader stands in.
func (g *Group) measureInheritedTime() (witnessedTime time.Duration, isKnown bool) {
	now, survey := g.environment.RoundTime, g.move.witnessSurvey
	if survey.startTimes == nil {
		return g.MeasureWitnessedTime(now), true
	}
	witnessedTime = g.descriptor.MeasureMajorityTime(func(voter *pb.Member) time.Duration { return now.Sub(cmp.Or(survey.startTimes[voter.ReplicaId], now)) })
	return witnessedTime, len(survey.startTimes) > len(g.descriptor.ListVoters())/2 || g.environment.Tick >= survey.deadlineTick
}

func (g *Group) answerWitnessProbe(received Received) {
	answer := &pb.ReplicaControl_WitnessAnswer{WitnessAnswer: int64(g.MeasureWitnessedTime(g.environment.RoundTime))}
	g.controls.send(received.FromNodeID, received.FromReplicaID, &pb.ReplicaControl{Kind: answer})
}

func (g *Group) recordWitnessAnswer(replicaID uint64, witnessedTime time.Duration) {
	if startTimes := g.move.witnessSurvey.startTimes; startTimes != nil {
		startTimes[replicaID] = g.environment.RoundTime.Add(-witnessedTime)
		g.advanceMove()
	}
}

// answerWitnessedTime sends the bound that makes this replica a witness for witnessedTime. A delay of the request only shortens that.
func (g *Group) answerWitnessedTime(received Received, witnessedTime time.Duration) {
	uptime := g.environment.Uptime
	duration := g.environment.RoundTime.Sub(uptime.StartTime)
	if g.environment.FeatureLevel < feature.Level3 { // The leader has made no survey.
		witnessedTime = min(witnessedTime, duration)
	}
	bound := pb.ComputeUptimeBound(uptime.ID, duration, witnessedTime)
	g.controls.send(received.FromNodeID, received.FromReplicaID, &pb.ReplicaControl{Kind: &pb.ReplicaControl_UptimeBound{UptimeBound: bound}})
}

func (g *Group) recordWitnessBound(replicaID, value uint64) {
	if g.isAddedLearner(replicaID) {
		g.move.setWitnessBound(replicaID, witnessBound{value: value, isKnown: true})
		g.advanceMove()
	}
}
