package node

import (
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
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
	busyTicks = 5 * ticksPerSecond
	slowTicks = 30 * ticksPerSecond
	// backlogBusyTicks replaces busyTicks after a backlog. Those of an overloaded cluster come and go
	// with long compactions, and a node between two of them has no capacity to spare.
	backlogBusyTicks = 300 * ticksPerSecond
	// peerHealthTicks is how long a peer's notice holds. Peers repeat it every second.
	peerHealthTicks = 3 * ticksPerSecond
)

// healthTracker decides whether this node is too slow to lead. Leaderships move only from a slow
// node to a healthy one, so a cluster that is overloaded as a whole keeps its leaders.
type healthTracker struct {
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
	} else if t.slowSecondCount++; t.slowSecondCount >= minSlowSecondCount {
		t.slowUntilTick = tick + slowTicks
	}
}

// getHealth returns the health of this node or of a peer.
func (n *Node) getHealth(nodeID uint64) pb.NodeHealth {
	switch p := n.peers.byID[nodeID]; {
	case p != nil && n.tick < p.healthUntilTick:
		return p.health
	case nodeID == n.config.NodeID && n.tick < n.health.slowUntilTick:
		return pb.NodeHealth_NODE_HEALTH_SLOW
	case nodeID == n.config.NodeID && n.tick < n.health.busyUntilTick:
		return pb.NodeHealth_NODE_HEALTH_BUSY
	}
	return pb.NodeHealth_NODE_HEALTH_NORMAL
}

// isMuchSlower reports whether leaderships belong on otherNodeID and not on nodeID.
func (n *Node) isMuchSlower(nodeID, otherNodeID uint64) bool {
	return n.getHealth(nodeID) == pb.NodeHealth_NODE_HEALTH_SLOW && n.getHealth(otherNodeID) == pb.NodeHealth_NODE_HEALTH_NORMAL
}

func (n *Node) tickHealth() {
	n.health.current.tickCount++
	if n.throttle.isLimiting() {
		n.health.current.limitedTickCount++
		if len(n.throttle.proposals.waiting)+len(n.throttle.applies.waiting) > 0 {
			n.health.current.waitingTickCount++
			n.metrics.throttledSeconds.Add(tickInterval.Seconds())
		}
	}
	if time.Since(n.health.current.startTime) > time.Second-tickInterval/2 {
		n.health.finishSecond(n.tick)
		n.announceHealth()
		n.handOverIfSlow()
	}
}

func (n *Node) announceHealth() {
	health := n.getHealth(n.config.NodeID)
	n.metrics.health.Set(float64(health))
	if health == pb.NodeHealth_NODE_HEALTH_NORMAL {
		return
	}
	envelope := transport.Envelope{Control: pb.Marshal(&pb.ReplicaControl{Kind: &pb.ReplicaControl_Health{Health: health}})}
	for _, p := range n.peers.byID {
		if p.isShared {
			n.sendEnvelope(p.id, envelope, withNextFlush)
		}
	}
}

func (n *Node) recordPeerHealth(nodeID uint64, health pb.NodeHealth) {
	p := n.getPeer(nodeID)
	p.health, p.healthUntilTick = health, n.tick+peerHealthTicks
}

// handOverIfSlow transfers the leaderships of a slow node to healthy ones.
func (n *Node) handOverIfSlow() {
	if n.getHealth(n.config.NodeID) != pb.NodeHealth_NODE_HEALTH_SLOW {
		return
	}
	for _, g := range n.groups.running {
		if g.isLeader() && g.state.Descriptor().Move == nil {
			g.transferToAny(func(voter *pb.Member) bool { return n.isMuchSlower(n.config.NodeID, voter.NodeId) })
		}
	}
}
