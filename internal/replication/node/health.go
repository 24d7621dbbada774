package node

import (
	"maps"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/transport"
)

const (
	// A second is busy if its log syncs take busySyncDuration on average, or the store limits writes.
	busySyncDuration = 10 * time.Millisecond
	// A second is slow if they take slowSyncDuration, or groups wait for the throttle most of the time.
	slowSyncDuration = 25 * time.Millisecond
	// minSlowSecondCount consecutive slow seconds make a node slow.
	minSlowSecondCount = 3
	// A node stays busy for busyTicks afterwards, and slow for slowTicks, which bounds how often
	// leaderships can move between two nodes.
	busyTicks = 5 * group.TicksPerSecond
	slowTicks = 30 * group.TicksPerSecond
	// backlogBusyTicks replaces busyTicks after a backlog. Those of an overloaded cluster come and go
	// with long compactions, and a node between two of them has no capacity to spare.
	backlogBusyTicks = 300 * group.TicksPerSecond
	// peerHealthTicks is how long a peer's notice holds. Peers repeat it every second.
	peerHealthTicks = 3 * group.TicksPerSecond
)

// healthTracker decides whether this node is too slow to lead. Leaderships move only from a slow
// node to a healthy one, so a cluster that is overloaded as a whole keeps its leaders.
type healthTracker struct {
	nodeID uint64
	// notices holds each peer's last notice.
	notices                      map[uint64]healthNotice
	current                      healthSample
	slowSecondCount              int
	busyUntilTick, slowUntilTick uint64
}

// healthSample covers one second of the clock, because a loop that lacks CPU misses ticks.
type healthSample struct {
	startTime time.Time
	// syncTime includes the wait for the loop, so it also shows a lack of CPU.
	syncTime                                      time.Duration
	syncCount                                     int
	tickCount, limitedTickCount, waitingTickCount int
}

func (s *healthSample) recordSync(duration time.Duration) {
	s.syncTime, s.syncCount = s.syncTime+duration, s.syncCount+1
}

func (t *healthTracker) finishSecond(tick uint64) {
	sample := t.current
	t.current = healthSample{startTime: time.Now()}
	meanSyncDuration := sample.syncTime / time.Duration(max(sample.syncCount, 1))
	if sample.limitedTickCount > 0 {
		t.busyUntilTick = tick + backlogBusyTicks
	} else if meanSyncDuration >= busySyncDuration {
		t.busyUntilTick = max(t.busyUntilTick, tick+busyTicks)
	}
	if meanSyncDuration < slowSyncDuration && sample.waitingTickCount <= sample.tickCount/2 {
		t.slowSecondCount = 0
		return
	}
	t.slowSecondCount++
	if t.slowSecondCount >= minSlowSecondCount {
		t.slowUntilTick = tick + slowTicks
	}
}

type healthNotice struct {
	health    pb.NodeHealth
	untilTick uint64
}

func newHealthTracker(nodeID uint64) healthTracker {
	return healthTracker{nodeID: nodeID, notices: map[uint64]healthNotice{}}
}

func (t *healthTracker) recordNotice(nodeID uint64, health pb.NodeHealth, tick uint64) {
	t.notices[nodeID] = healthNotice{health, tick + peerHealthTicks}
}

// getHealth returns the health of this node or of a peer.
func (t *healthTracker) getHealth(nodeID, tick uint64) pb.NodeHealth {
	switch notice := t.notices[nodeID]; {
	case tick < notice.untilTick:
		return notice.health
	case nodeID == t.nodeID && tick < t.slowUntilTick:
		return pb.NodeHealth_NODE_HEALTH_SLOW
	case nodeID == t.nodeID && tick < t.busyUntilTick:
		return pb.NodeHealth_NODE_HEALTH_BUSY
	}
	return pb.NodeHealth_NODE_HEALTH_NORMAL
}

// isMuchSlower reports whether leaderships belong on otherNodeID and not on nodeID.
func (t *healthTracker) isMuchSlower(nodeID, otherNodeID, tick uint64) bool {
	return t.getHealth(nodeID, tick) == pb.NodeHealth_NODE_HEALTH_SLOW && t.getHealth(otherNodeID, tick) == pb.NodeHealth_NODE_HEALTH_NORMAL
}

func (l *loop) tickHealth() {
	sample, tick := &l.health.current, l.environment.Tick
	sample.tickCount++
	if l.throttle.isLimiting() {
		sample.limitedTickCount++
		if l.throttle.hasWaiting() {
			sample.waitingTickCount++
			l.metrics.throttledSeconds.Add(group.TickInterval.Seconds())
		}
	}
	if time.Since(sample.startTime) > time.Second-group.TickInterval/2 {
		l.health.finishSecond(tick)
		maps.DeleteFunc(l.health.notices, func(_ uint64, notice healthNotice) bool { return notice.untilTick <= tick })
		l.actOnHealth(l.health.getHealth(l.config.NodeID, tick))
	}
}

// actOnHealth tells the neighbours, and transfers the leaderships of a slow node to healthy ones.
func (l *loop) actOnHealth(health pb.NodeHealth) {
	l.metrics.health.Set(float64(health))
	if health == pb.NodeHealth_NODE_HEALTH_NORMAL {
		return
	}
	envelope := transport.Envelope{Control: pb.Marshal(&pb.ReplicaControl{Kind: &pb.ReplicaControl_Health{Health: health}})}
	for nodeID := range l.peers.Neighbors {
		l.outbox.send(group.Message{Envelope: envelope, NodeID: nodeID, Flush: group.FlushLazily})
	}
	if health != pb.NodeHealth_NODE_HEALTH_SLOW {
		return
	}
	l.updateGroups(func(g *group.Group) {
		if g.Descriptor().Move == nil {
			g.TransferLeadership(func(nodeID uint64) bool { return l.health.isMuchSlower(l.config.NodeID, nodeID, l.environment.Tick) })
		}
	})
}
