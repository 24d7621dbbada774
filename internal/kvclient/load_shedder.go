package kvclient

import (
	"errors"
	"sync"
	"time"
)

const (
	// A partition keeps its limit for sheddingDuration after a failure, or after a timely success while the limit refuses calls.
	sheddingDuration = 2 * time.Second
	// A failure lowers the limit by 1. A timely success raises it by limitStep, and a late one lowers it by as much.
	limitStep = 0.125
	// These divide the time for which a call can wait. A success is timely within the first part, and has
	// met no queue within the second. While there is a limit, an admitted call waits only for the third.
	timelyDivisor, quickDivisor, sheddingWaitDivisor = 3, 8, 4
)

// loadShedder refuses calls at once while overload is ending similar calls to their partition. Each call that reaches an
// overloaded node costs it CPU time, even if the node refuses it. Until a call has failed, the shedder only counts.
type loadShedder struct {
	mu         sync.Mutex
	partitions map[uint64]partitionLoad
}

type partitionLoad struct {
	// callCount is the calls in progress. Until endTime, limit bounds it for calls that can wait for at most maxWait.
	callCount int
	limit     float64
	endTime   time.Time
	maxWait   time.Duration
	// The limit stays at or above minLimit until minLimitTime.
	minLimit     float64
	minLimitTime time.Time
	// isQuick suspends the limit. It holds from a quick success until the next result.
	isQuick bool
	// hasRefused is true if the limit has refused a call since the last timely success.
	hasRefused bool
}

// admitCall counts a call that starts at now until finishCall, unless it returns false. It may move deadline.lastSendTime forward.
func (s *loadShedder) admitCall(partitionID uint64, now time.Time, deadline *callDeadline) (isAdmitted bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	load, wait := s.partitions[partitionID], deadline.lastSendTime.Sub(now)
	if now.Before(load.endTime) && wait <= load.maxWait {
		if float64(load.callCount) >= load.limit && !load.isQuick {
			load.hasRefused = true
			s.partitions[partitionID] = load
			return false
		}
		deadline.lastSendTime = now.Add(wait / sheddingWaitDivisor)
	}
	load.callCount++
	s.partitions[partitionID] = load
	return true
}

// finishCall takes the result of a call that could wait for wait before admitCall.
func (s *loadShedder) finishCall(partitionID uint64, startTime time.Time, wait time.Duration, err error) {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	load := s.partitions[partitionID]
	switch isShedding := now.Before(load.endTime); {
	case err != nil && errors.Is(err, ErrOverloaded):
		if !isShedding {
			load = partitionLoad{callCount: load.callCount, limit: float64(load.callCount) / 2}
		}
		load.lowerLimit(now, wait, min(load.limit, float64(load.callCount))-1)
		load.maxWait = max(load.maxWait, 2*wait)
		load.endTime, load.isQuick = now.Add(sheddingDuration), false
	case isShedding && isAnswer(err):
		load.recordSuccess(now, now.Sub(startTime), wait)
	}
	load.callCount--
	if load.callCount == 0 && !now.Before(load.endTime) {
		delete(s.partitions, partitionID)
	} else {
		s.partitions[partitionID] = load
	}
}

// lowerLimit takes at most a third of the limit in half of wait, because one queue delays many calls together.
func (l *partitionLoad) lowerLimit(now time.Time, wait time.Duration, limit float64) {
	if !now.Before(l.minLimitTime) {
		l.minLimit, l.minLimitTime = max(l.limit*2/3, 1), now.Add(wait/2)
	}
	l.limit = max(limit, l.minLimit)
}

func (l *partitionLoad) recordSuccess(now time.Time, latency, wait time.Duration) {
	l.isQuick = latency < wait/quickDivisor
	if latency > wait/timelyDivisor {
		l.lowerLimit(now, wait, l.limit-limitStep)
		return
	}
	l.limit += limitStep
	if l.isQuick {
		l.limit = max(l.limit, float64(l.callCount))
	}
	if l.hasRefused {
		l.endTime, l.hasRefused = now.Add(sheddingDuration), false
	}
}

// isAnswer reports whether err is the result of a call that its partition has served.
func isAnswer(err error) bool {
	return err == nil || errors.Is(err, ErrNotFound) || errors.Is(err, ErrConditionFailed)
}
