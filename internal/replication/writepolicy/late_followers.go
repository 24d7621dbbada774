package writepolicy

import (
	"slices"
	"time"
)

const (
	minDemotion, maxDemotion = 20 * time.Millisecond, 5 * time.Second
	// A late answer doubles a node's next demotion, and a timely one multiplies it by demotionDecay. So it grows if over a quarter are late.
	demotionDecay = 0.8
)

// LateFollowers holds the nodes that a node's leaders do not rely on, because a write or a read has waited too long for them.
// One slow sync demotes a node briefly, and a slow disk, link or process for all but one cycle in maxDemotion.
type LateFollowers struct{ demotions []demotion }

type demotion struct {
	nodeID uint64
	// endTime is that of the demotion, or of the last timely answer since.
	endTime      time.Time
	nextDuration time.Duration
	// isForWrite is true if a write was late, so that a read's answer proves nothing.
	isForWrite bool
}

func (f *LateFollowers) findIndex(nodeID uint64) int {
	return slices.IndexFunc(f.demotions, func(d demotion) bool { return d.nodeID == nodeID })
}

// Add demotes the node, and reports false if it is demoted already.
func (f *LateFollowers) Add(now time.Time, nodeID uint64, isWrite bool) (isAdded bool) {
	index := f.findIndex(nodeID)
	if index < 0 {
		index, f.demotions = len(f.demotions), append(f.demotions, demotion{nodeID: nodeID, nextDuration: minDemotion})
	}
	d := &f.demotions[index]
	if now.Before(d.endTime) {
		return false
	}
	d.endTime, d.nextDuration, d.isForWrite = now.Add(d.nextDuration), min(2*d.nextDuration, maxDemotion), isWrite
	return true
}

// ObserveAnswer takes a timely answer of the node to a request from startTime. Concurrent requests count once.
func (f *LateFollowers) ObserveAnswer(startTime, now time.Time, nodeID uint64, isWrite bool) {
	index := f.findIndex(nodeID)
	if index < 0 || startTime.Before(f.demotions[index].endTime) || (f.demotions[index].isForWrite && !isWrite) {
		return
	}
	d := &f.demotions[index]
	d.endTime, d.nextDuration = now, scale(d.nextDuration, demotionDecay)
	if d.nextDuration <= minDemotion {
		f.demotions = slices.Delete(f.demotions, index, index+1)
	}
}

// IsEmpty reports whether ObserveAnswer has no effect.
func (f *LateFollowers) IsEmpty() bool { return len(f.demotions) == 0 }

// AppendDemoted appends the nodes that are demoted at now.
func (f *LateFollowers) AppendDemoted(nodeIDs []uint64, now time.Time) []uint64 {
	for _, d := range f.demotions {
		if now.Before(d.endTime) {
			nodeIDs = append(nodeIDs, d.nodeID)
		}
	}
	return nodeIDs
}
