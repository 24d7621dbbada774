package group

import (
	"github.com/telwick/telwick/internal/protocol/pb"
)

// evictionIntervalTicks separates the evictions that a leader proposes. One can leave the records of clients whose clocks are ahead.
const evictionIntervalTicks = 5 * TicksPerSecond

// ProposeEviction proposes an entry at which each replica evicts its expired deduplication records. It does
// nothing unless the group may do so now, so the caller repeats it.
func (g *Group) ProposeEviction() {
	environment := g.environment
	if !g.isEstablishedLeader() || environment.Tick < g.nextEvictionTick {
		return
	}
	g.nextEvictionTick = environment.Tick + evictionIntervalTicks
	_ = g.proposeControl(&pb.Command{Time: environment.Time, EvictsRequests: true})
}
