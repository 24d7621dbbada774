package writepolicy

import (
	"maps"
	"time"
)

const (
	minDemotion, maxDemotion = 20 * time.Millisecond, 5 * time.Second
	// A node that is late again within relapseDuration of the end of its demotion gets twice as long a one.
	relapseDuration = 50 * time.Millisecond
)

// LateFollowers holds the nodes that a node's leaders do not rely on, because a write or a read has waited too long for them.
// One slow sync demotes a node briefly, and a slow disk, link or process for all but one cycle in maxDemotion.
type LateFollowers struct{ demotions map[uint64]demotion }

type demotion struct {
	endTime  time.Time
	duration time.Duration
}

// Add demotes the node, and reports false if it is demoted already.
func (f *LateFollowers) Add(now time.Time, nodeID uint64) (isAdded bool) {
	if f.Contains(now, nodeID) {
		return false
	}
	if f.demotions == nil {
		f.demotions = map[uint64]demotion{}
	}
	maps.DeleteFunc(f.demotions, func(_ uint64, d demotion) bool { return now.Sub(d.endTime) >= relapseDuration })
	duration := min(max(2*f.demotions[nodeID].duration, minDemotion), maxDemotion)
	f.demotions[nodeID] = demotion{now.Add(duration), duration}
	return true
}

// Contains reports whether the node is demoted.
func (f *LateFollowers) Contains(now time.Time, nodeID uint64) bool {
	return now.Before(f.demotions[nodeID].endTime)
}
