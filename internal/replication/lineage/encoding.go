package lineage

import (
	"maps"
	"math"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// allNodes is the node ID of the exclusion that release 0.2.0 recorded at a clean stop. It is no
// evidence, and is ended like any other.
const allNodes = 0

func decodeExclusion(stored *pb.Exclusion) exclusion {
	witnesses := witnessSet{continuityIDs: maps.Clone(stored.Witnesses), proofCount: len(stored.Witnesses)/2 + 1}
	maps.DeleteFunc(witnesses.continuityIDs, func(_, continuityID uint64) bool { return continuityID == 0 })
	e := exclusion{nodeID: stored.NodeId, witnesses: witnesses, minSequence: stored.MinSequence, logPosition: stored.LogPosition}
	switch {
	case stored.EndSequence != 0:
		e.state, e.endSequence = stateEnding, stored.EndSequence
	case stored.LogPosition == 0:
		e.state = stateUnsealed
	case stored.IsProven:
		e.state = stateActive
	default:
		e.state = stateUnproven
	}
	return e
}

func encodeExclusions(exclusions []exclusion) (encoded []*pb.Exclusion) {
	for _, e := range exclusions {
		stored := &pb.Exclusion{
			NodeId: e.nodeID, Witnesses: maps.Clone(e.witnesses.continuityIDs), MinSequence: e.minSequence, LogPosition: e.logPosition,
			EndSequence: e.endSequence, IsProven: e.state != stateUnproven,
		}
		// chooseWitnesses exceeds a majority by at most this one entry.
		if len(stored.Witnesses)/2+1 < e.witnesses.proofCount {
			stored.Witnesses[e.nodeID] = 0
		}
		if e.state == stateEnding {
			stored.MinSequence = math.MaxUint64
		}
		encoded = append(encoded, stored)
	}
	return encoded
}
