package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/replica"
	"github.com/telwick/telwick/internal/storage"
)

const (
	// sizeRefreshTicks is how often a group that takes writes has its size estimated, at least.
	sizeRefreshTicks = 10 * ticksPerSecond
	// A group below minSettledSize is cheap to measure.
	minSettledSize = 4 << 20
	// pinnedRoundLimit is the number of flushes that must free nothing before entries are rewritten.
	pinnedRoundLimit = 5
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

// runMaintenance does the periodic work that reads or flushes storage, outside the loop.
func (n *Node) runMaintenance() {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	hasOrphanedLogs := true
	var pin logPin
	for second := 1; ; second++ {
		select {
		case <-n.ctx.Done():
			return
		case <-ticker.C:
		}
		if err := n.reclaimLog(&pin); err != nil {
			n.fail(fmt.Errorf("truncate the Raft log: %w", err))
			return
		}
		n.updateSizes()
		if second%loadWindowSeconds == 0 {
			n.post(n.endLoadWindow)
			hasOrphanedLogs = hasOrphanedLogs && !queryLoop(n, n.dropOrphanedLogs)
		}
	}
}

// logPin counts the rounds of maintenance for which the log has started at address.
type logPin struct {
	address    int64
	roundCount int
}

func (p *logPin) recordRound(address int64) (roundCount int) {
	if address != p.address {
		*p = logPin{address: address}
	}
	p.roundCount++
	return p.roundCount
}

// reclaimLog frees log space, and flushes storage only if what is already durable is not enough.
func (n *Node) reclaimLog(pin *logPin) error {
	if queryLoop(n, n.shouldKeepLog) || !queryLoop(n, n.config.Log.ReclaimApplied) {
		return nil
	}
	if err := n.updateDurableIndexes(); err != nil || !queryLoop(n, n.config.Log.ReclaimApplied) {
		return err
	}
	// An early flush would add a sublevel to the backlog, and can block commits behind a stalled flush.
	if n.config.Engine.IsBacklogged() {
		return nil
	}
	if err := n.config.Engine.Flush(); err != nil {
		return err
	}
	if err := n.updateDurableIndexes(); err != nil {
		return err
	}
	// A follower that is behind its storage releases the log by itself. Rewriting its entries would
	// take tens of MiB of memory and stop the loop, so that is left for a group that applies nothing.
	queryLoop(n, func() bool {
		return n.config.Log.ReclaimApplied() && pin.recordRound(n.config.Log.GetStartAddress()) >= pinnedRoundLimit && n.config.Log.Reclaim()
	})
	return nil
}

// shouldKeepLog reports whether a follower is catching up, and the log may grow meanwhile. At a high
// write rate, each snapshot would otherwise be older than the log when it is installed.
func (n *Node) shouldKeepLog() bool {
	return n.config.Log.CanPostponeReclaim() && !n.config.IsDiskFull() && slices.ContainsFunc(n.groups.listRunning(), (*group).hasFollowerCatchingUp)
}

func (n *Node) updateDurableIndexes() error {
	// The groups are listed first, so that no group gets the index of the one that it replaced.
	groups := queryLoop(n, n.groups.listRunning)
	indexes, err := replica.ReadDurableIndexes(n.config.Engine)
	if err != nil {
		return err
	}
	n.post(func() {
		for _, g := range groups {
			if index, ok := indexes[g.partitionID]; ok && !g.isStopped {
				g.log.SetDurableApplied(index)
			}
		}
	})
	return nil
}

// updateSizes estimates the sizes that may have changed, and splits partitions that are too large.
func (n *Node) updateSizes() {
	for g, span := range queryLoop(n, n.takeSpansToEstimate) {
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
