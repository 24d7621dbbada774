package node

import (
	"time"

	"github.com/telwick/telwick/internal/replication/group"
)

const (
	// Entries that nothing waits for are synced lazySyncDelay after the previous sync, or once the log has maxLazySize to write.
	lazySyncDelay = 25 * time.Millisecond
	maxLazySize   = 256 << 10
	// A cycle's sync waits for a peer's append only if one has arrived in one of the last maxMissedCycles.
	maxMissedCycles = 8
)

// syncSchedule decides when the next sync of the log starts. The loop owns it.
type syncSchedule struct {
	// urgency is that of the most urgent request, if hasRequest.
	urgency       group.SyncUrgency
	hasRequest    bool
	lastStartTime time.Time

	// A cycle expects its peers' appends for peerDelay from the end of its first round, which is until peerDeadline.
	peerDelay    time.Duration
	peerDeadline time.Time
	// missedCount counts the cycles since one in which a sync was needed before its peerDeadline.
	missedCount int
}

func (s *syncSchedule) add(urgency group.SyncUrgency) {
	if !s.hasRequest || urgency < s.urgency {
		s.urgency, s.hasRequest = urgency, true
	}
	if urgency == group.SyncNow && s.missedCount > 0 && (s.peerDelay > 0 || time.Now().Before(s.peerDeadline)) {
		s.missedCount = 0
	}
}

func (s *syncSchedule) startCycle(peerDelay time.Duration) {
	s.peerDelay = peerDelay
	s.missedCount++
}

func (s *syncSchedule) finishRound(now time.Time) {
	if s.peerDelay > 0 {
		s.peerDeadline, s.peerDelay = now.Add(s.peerDelay), 0
	}
}

// getStartTime returns when to start the requested sync.
func (s *syncSchedule) getStartTime(now time.Time, unsyncedSize int64) time.Time {
	switch {
	case !s.hasRequest || s.urgency == group.SyncNow || unsyncedSize >= maxLazySize:
		return now
	case s.urgency == group.SyncLazily:
		return s.lastStartTime.Add(lazySyncDelay)
	case s.missedCount > 0 && s.missedCount <= maxMissedCycles:
		return s.peerDeadline
	}
	return now
}

// recordStart reports that a sync of all requests has started.
func (s *syncSchedule) recordStart(now time.Time) { s.hasRequest, s.lastStartTime = false, now }
