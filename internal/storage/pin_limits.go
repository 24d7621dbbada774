package storage

import (
	"time"

	"github.com/telwick/telwick/internal/storage/compaction"
)

// limitPins closes the pins that are too old, and the oldest ones while they hold space that writes need. It
// returns the disk's space with the bytes of the remaining pins as free, since a rewrite would only add to them.
func (m *maintainer) limitPins() compaction.DiskSpace {
	maxAge := m.options.GetMaxPinAge()
	hasClosed := m.pins.closeSelected(func(p *Pin) bool { return time.Since(p.openTime) >= maxAge })
	for {
		obsoleteBytes, space := m.pins.measure(), m.options.measureSpace()
		if obsoleteBytes == 0 {
			m.obsoleteTablesTime = time.Now()
		}
		// Under writes, the next flush comes soon enough.
		isFlushDue := hasClosed || m.purger.hasFinalPurge() || space.IsLow() || time.Since(m.obsoleteTablesTime) >= m.getMaxRetiredAge()
		if obsoleteBytes > 0 && isFlushDue && m.pins.hasClosedPin.Load() {
			m.deltas.LogFailure("removing the tables of pins failed", m.table.flushAndReleaseFiles())
			m.obsoleteTablesTime, space = time.Now(), m.options.measureSpace()
			m.pins.measure()
		}
		heldBytes := m.pins.heldBytes.Load()
		if heldBytes == 0 || space.HasRoomForPins(heldBytes) || !m.pins.closeOldestGroup() {
			return space.AddFreeBytes(heldBytes)
		}
		m.pins.evictions.Inc()
		m.options.Logger.Warn("closed the oldest pins, because the disk is nearly full", "pinned_bytes", heldBytes)
		m.deltas.LogFailure("removing the files of pins failed", m.files.RemoveUnreferenced())
	}
}

func (m *maintainer) getMaxRetiredAge() time.Duration {
	return min(maxRetiredAge, m.options.GetPurgeAfter()/12)
}
