package node

import (
	"time"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/storage"
)

const (
	// sizeRefreshTicks is how often a group that takes writes has its size estimated, at least.
	sizeRefreshTicks = 10 * ticksPerSecond
	// A group below minSettledSize is cheap to measure.
	minSettledSize = 4 << 20
)

// sizeTracker decides when a group's size is estimated, so that an idle group costs nothing.
type sizeTracker struct {
	size int64
	// writtenSize bounds the bytes of the records applied since estimateTick.
	writtenSize  int64
	estimateTick uint64
	isEstimated  bool
	isOutdated   bool
	isSplitting  bool
}

// needsEstimate lets writes hasten an estimate only if the group is small, or may be due for a split.
// An estimate after many overwrites reads every key.
func (t *sizeTracker) needsEstimate(tick uint64, splitSize int64) bool {
	isUrgent := t.writtenSize > t.size/16 && (t.size < minSettledSize || t.size+t.writtenSize > splitSize)
	return t.isOutdated || isUrgent || t.writtenSize > 0 && tick-t.estimateTick >= sizeRefreshTicks
}

// runSizeEstimates has its own goroutine, because a round can take minutes on an overloaded node,
// and the log must be reclaimed meanwhile.
func (n *Node) runSizeEstimates() {
	for wakeup.Sleep(n.ctx, time.Second) == nil {
		n.updateSizes()
	}
}

// updateSizes estimates the sizes that may have changed, and splits partitions that are too large.
func (n *Node) updateSizes() {
	for g, span := range queryLoop(n, n.takeSpansToEstimate) {
		n.config.Hooks.Reach(testhook.BeforeSizeEstimate)
		size, err := n.config.Engine.EstimateSize(span)
		n.post(func() {
			switch {
			case err != nil:
				g.markDamaged(err)
			case !g.isStopped && g.state.Span() == span:
				g.size.size, g.size.isEstimated = size, true
				g.splitIfTooLarge()
			}
		})
	}
}

func (n *Node) takeSpansToEstimate() map[*group]storage.Span {
	spans := map[*group]storage.Span{}
	for _, g := range n.groups.running {
		if g.size.needsEstimate(n.tick, n.config.Cluster.GetSplitSize()) {
			g.commitPendingBatch()
			spans[g] = g.state.Span()
			g.size.isOutdated, g.size.writtenSize, g.size.estimateTick = false, 0, n.tick
		} else {
			g.splitIfTooLarge()
		}
	}
	return spans
}

func (g *group) splitIfTooLarge() {
	if g.isLeader() && g.size.size > g.node.config.Cluster.GetSplitSize() {
		g.startSplit(nil)
	}
}
