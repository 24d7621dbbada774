package progress

import (
	"io"
	"sync"
	"time"
)

// Tracker is an output for Start that also follows the meters of all phases. It is safe for concurrent use.
type Tracker struct {
	io.Writer

	mutex              sync.Mutex
	current            *Meter
	earlierRecordCount int64
}

func (t *Tracker) setMeter(meter *Meter) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, t.earlierRecordCount = t.getTotalsLocked()
	t.current = meter
}

// GetTotals returns the finished share of the current phase, and the number of records of all phases.
func (t *Tracker) GetTotals() (fraction float64, recordCount int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getTotalsLocked()
}

func (t *Tracker) getTotalsLocked() (fraction float64, recordCount int64) {
	if t.current != nil {
		fraction, recordCount = t.current.GetTotals()
	}
	return fraction, t.earlierRecordCount + recordCount
}

// GetLag returns the lag of the current phase, if that is from StartFollowing.
func (t *Tracker) GetLag() (lag time.Duration, isFollowing bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.current == nil {
		return 0, false
	}
	return t.current.getLag()
}

// IsStalled reports whether the current phase follows changes, is behind, and does not advance.
func (t *Tracker) IsStalled() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.current != nil && t.current.isStalled()
}
