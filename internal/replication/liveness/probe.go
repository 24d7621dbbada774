package liveness

import "math/bits"

// A peer that leads busy partitions sends something in every tick, and its failure stops writes. So
// its silence is probed at once, and an unanswered probe starts elections long before a suspicion.
// Idle peers are never probed.
const (
	// A peer is busy if it has sent entries in minBusyTicks of the last 16 ticks.
	minBusyTicks = 4
	// probeStartTicks of silence include one whole tick.
	probeStartTicks      = 2
	minProbeTimeoutTicks = 2
)

type probeState struct {
	// entryHistory has a bit for each recent tick in which entries arrived. Bit 0 is the current tick.
	entryHistory    uint16
	isProbed        bool
	isUnresponsive  bool
	unansweredTicks uint64
}

// ProbeFunc makes sure that a probe is on its way to the node. It reports whether that is an earlier
// one, and how many ticks to allow for the recent delays of the network and of both nodes.
type ProbeFunc func(nodeID uint64) (isUnanswered bool, allowedTicks uint64)

// RecordEntries notes that the node has sent log entries.
func (t *Tracker) RecordEntries(nodeID uint64) { t.findOrAdd(nodeID).probe.entryHistory |= 1 }

// IsProbed reports whether the node was busy, and is now silent.
func (t *Tracker) IsProbed(nodeID uint64) bool {
	p := t.peers[nodeID]
	return p != nil && p.probe.isProbed
}

// ProbeSilentPeers must follow each Tick. It returns the peers that have become unresponsive.
func (t *Tracker) ProbeSilentPeers(probe ProbeFunc) (unresponsiveNodeIDs []uint64) {
	for nodeID, p := range t.peers {
		state := &p.probe
		wasProbed, isBusy := state.isProbed, bits.OnesCount16(state.entryHistory) >= minBusyTicks
		state.entryHistory <<= 1
		state.isProbed = isBusy && t.tick-p.receiveTick >= probeStartTicks && !p.isSuspected && !state.isUnresponsive
		if !state.isProbed {
			continue
		}
		isUnanswered, allowedTicks := probe(nodeID)
		if isUnanswered && wasProbed {
			state.unansweredTicks++
		} else {
			state.unansweredTicks = 0
		}
		if state.unansweredTicks >= minProbeTimeoutTicks+allowedTicks {
			state.isUnresponsive = true
			unresponsiveNodeIDs = append(unresponsiveNodeIDs, nodeID)
		}
	}
	return unresponsiveNodeIDs
}
