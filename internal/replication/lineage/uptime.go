package lineage

import (
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"
)

// idleSaveInterval is half of the longest time for which a copy of a running node's disk matches its marker.
const idleSaveInterval = 5 * time.Second

// Uptime is a period in which the machine has not rebooted, and the data directory has lost nothing.
// It outlasts restarts of the process. A restore of every disk ends that of every node.
type Uptime struct {
	// ID is random, and not 0.
	ID        uint64
	StartTime time.Time
}

// storedUptime is the part of a Marker that carries an Uptime to the next process.
type storedUptime struct {
	// isValid must be the first byte, which release 0.3.0 overwrites with 0 at each start.
	isValid bool
	// usesBootClock is false in a marker that is not in a file.
	usesBootClock bool
	id            uint64
	// startClock and openClock are results of readClock. openClock is from the last OpenMarker, or 0.
	startClock, openClock int64
}

// readClock returns nanoseconds that all holders of the marker can compare.
func (u *storedUptime) readClock() int64 {
	if !u.usesBootClock {
		return time.Now().UnixNano()
	}
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // It fails only for an unknown clock.
	return now.Nano()
}

func (u *storedUptime) recordOpen(usesBootClock bool) {
	u.usesBootClock = usesBootClock
	u.openClock = u.readClock()
}

// restartUnless starts a new period at the opening of the marker, unless the disk continues the stored one.
func (u *storedUptime) restartUnless(matchesDisk bool) {
	if matchesDisk && u.isValid {
		return
	}
	u.isValid = false
	if u.openClock == 0 {
		u.recordOpen(false)
	}
	u.id, u.startClock = max(rand.Uint64(), 1), u.openClock
	u.isValid = true
}

// GetUptime returns the period of this process. It must follow Open.
func (m *Marker) GetUptime() Uptime {
	duration := time.Duration(m.uptime.readClock() - m.uptime.startClock)
	return Uptime{ID: m.uptime.id, StartTime: time.Now().Add(-duration)}
}

// saveIfIdle changes the disk of a node whose log has not grown. Otherwise a restore without a reboot would
// give that node an equal disk, and its Uptime would hide the restore of the others.
func (m *Manager) saveIfIdle() {
	logPosition := m.config.Marker.logPosition.Load()
	if logPosition == m.idleLogPosition {
		_ = m.store.save(m.GetState().record) // The next interval repeats it.
	}
	m.idleLogPosition = logPosition
}
