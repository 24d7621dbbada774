package cuts

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/clusterclock"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// getCreationTimeMs returns the time of cut on the present clock, which orders the cuts and gives their ages.
func getCreationTimeMs(cut *pb.Cut) int64 { return cut.TimeMs + cut.ClockStepMs }

func (c *Coordinator) getTimeMsLocked() int64 { return c.clock.Now().UnixMilli() }

// updateClockLocked adopts the cluster's time. A step of that changes no cut's age or remaining TTL.
// It deletes the shared cuts, because their readers order them by time.
func (c *Coordinator) updateClockLocked() {
	clock, _ := c.config.Clock.Get()
	var stepMs int64
	if step := clock.Sub(c.clock); step.Abs() > clusterclock.MaxSkew {
		stepMs = step.Milliseconds()
		c.config.Logger.Warn("the median of the nodes' clocks has stepped", "step", step)
		for i, cut := range c.attempted {
			c.attempted[i] = shiftCut(cut, stepMs)
		}
	}
	c.clock = clock
	for id, cut := range c.cuts {
		shiftMs := stepMs
		// A time in the future shows a step that this controller has missed.
		if ageMs := c.getTimeMsLocked() - getCreationTimeMs(cut); ageMs-stepMs < -2*clusterclock.MaxSkew.Milliseconds() {
			shiftMs = ageMs
		}
		switch {
		case shiftMs == 0:
		case cut.IsShared:
			c.setLocked(id, nil)
		default:
			c.setLocked(id, shiftCut(cut, shiftMs))
		}
	}
}

func shiftCut(cut *pb.Cut, stepMs int64) *pb.Cut {
	cut = proto.CloneOf(cut)
	cut.ClockStepMs, cut.ExpiryTimeMs = cut.ClockStepMs+stepMs, cut.ExpiryTimeMs+stepMs
	return cut
}

// dateDecisionLocked returns the time of a new cut. A small correction of the clock does not put it before an older one.
func (c *Coordinator) dateDecisionLocked(decisionTime time.Time) (timeMs int64) {
	for _, cut := range c.listLocked() {
		timeMs = max(timeMs, getCreationTimeMs(cut)+1)
	}
	return max(timeMs, c.clock.FromLocal(decisionTime).UnixMilli())
}
