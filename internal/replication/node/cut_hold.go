package node

import (
	"context"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
)

const (
	// maxCutHold covers a preparation that waits for a silent node, and the pause. The controller ends a hold as soon as it can.
	maxCutHold          = 2 * time.Second
	cutHoldPollInterval = 10 * time.Millisecond
)

// cutHold delays the splits, moves and planned transfers of a node's partitions from the preparation of a cut to the end of
// its pause. Each of those fails an attempt, and a large cluster that rebalances has some at every moment. It is thread-safe.
type cutHold struct {
	mutex sync.Mutex
	// No hold starts before nextTime, so attempts that keep failing leave repairs half of the time.
	endTime, nextTime time.Time
}

func (h *cutHold) start(duration time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if now := time.Now(); !now.Before(h.nextTime) {
		h.endTime, h.nextTime = now.Add(duration), now.Add(2*duration)
	}
}

func (h *cutHold) end() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if unused := time.Until(h.endTime); unused > 0 {
		h.endTime, h.nextTime = time.Time{}, h.nextTime.Add(-2*unused)
	}
}

func (h *cutHold) isActive() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return !h.endTime.IsZero() && time.Now().Before(h.endTime)
}

// wait also returns when ctx ends.
func (h *cutHold) wait(ctx context.Context) {
	for h.isActive() {
		if wakeup.Sleep(ctx, cutHoldPollInterval) != nil {
			return
		}
	}
}
