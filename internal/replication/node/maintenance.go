package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/replication/statemachine"
)

// pinnedRoundLimit is the number of flushes that must free nothing before entries are rewritten.
const pinnedRoundLimit = 5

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
	indexes, err := statemachine.ReadDurableIndexes(n.config.Engine)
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
