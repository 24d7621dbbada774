// Package pins holds a node's replicas as they were at cuts, for as long as the controller's leases last.
//
// Pins are in memory, and belong to no replica: they outlast its splits and its removal, and end with the process.
package pins

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/position"
)

const (
	// sweepInterval is the longest time for which a pin outlasts its leases. It serves no page meanwhile.
	sweepInterval = time.Second
	// A node with any number of replicas admits this many pins for each. The cuts of exports need one, and one that
	// a failed export has left. A continuous backup needs a cut and the next one, for its fast and its slow segments.
	minOwnPinsPerReplica    = 2
	minSharedPinsPerReplica = 4
)

// Table is safe for concurrent use. Only Add, Drop and Run wait for the store.
type Table struct {
	maxPinCount int
	sweepSignal wakeup.Signal

	mutex sync.Mutex
	// update is the source of leases, or nil.
	update *pb.CutLeases
	// leases is keyed by cut ID, and pins by pause ID.
	leases map[uint64]lease
	pins   map[uint64][]pin
	// replicaCount is that of the last call of HasRoom.
	replicaCount int
}

type lease struct {
	pauseID    uint64
	isShared   bool
	expiryTime time.Time
	unreleased *position.Set
}

type pin struct {
	*statemachine.Pin
	interval position.Interval
}

// NewTable returns a table that opens maxPinCount pins for shared cuts, and as many for the others, so that neither
// kind displaces the other. Each limit rises to the minimum for the node's replicas.
func NewTable(maxPinCount int) *Table {
	return &Table{maxPinCount: maxPinCount, sweepSignal: wakeup.NewSignal(), pins: map[uint64][]pin{}}
}

// SetLeases replaces the leases, unless the table has later ones.
func (t *Table) SetLeases(update *pb.CutLeases) {
	leases, now := map[uint64]lease{}, time.Now()
	for _, cut := range update.GetCuts() {
		leases[cut.Id] = lease{cut.PauseId, cut.IsShared, now.Add(time.Duration(cut.ExpiryTimeMs-update.TimeMs) * time.Millisecond), cut.ComputeUnreleased()}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if update.Follows(t.update) {
		t.update, t.leases = update, leases
		t.sweepSignal.Notify()
	}
}

// DescribeLeases returns the IDs and times of the cuts that have been made and have not expired.
func (t *Table) DescribeLeases() *pb.CutLeases {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	description := &pb.CutLeases{ControllerVersion: t.update.GetControllerVersion(), Sequence: t.update.GetSequence()}
	for _, cut := range t.update.GetCuts() {
		if cut.TimeMs != 0 && time.Now().Before(t.leases[cut.Id].expiryTime) {
			description.Cuts = append(description.Cuts, &pb.Cut{Id: cut.Id, TimeMs: cut.TimeMs, ExpiryTimeMs: cut.ExpiryTimeMs})
		}
	}
	return description
}

// HasRoom reports whether a node with replicaCount replicas admits pinCount more pins of one kind.
func (t *Table) HasRoom(pinCount int, isShared bool, replicaCount int) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.replicaCount = replicaCount
	return t.hasRoomLocked(pinCount, isShared)
}

// hasRoomLocked does not count the pins without a lease, which the sweep is closing.
func (t *Table) hasRoomLocked(pinCount int, isShared bool) bool {
	isCounted := map[uint64]bool{}
	for _, l := range t.leases {
		if l.isShared == isShared && !isCounted[l.pauseID] {
			pinCount, isCounted[l.pauseID] = pinCount+len(t.pins[l.pauseID]), true
		}
	}
	pinsPerReplica := minOwnPinsPerReplica
	if isShared {
		pinsPerReplica = minSharedPinsPerReplica
	}
	return pinCount <= max(t.maxPinCount, pinsPerReplica*t.replicaCount)
}

// Add pins the replica of applier, which has just applied the entry of pauseID. It does nothing if no lease
// names that pause, as when a restarted or lagging replica applies the entry of a cut that has ended.
func (t *Table) Add(pauseID uint64, applier *statemachine.Applier) error {
	isShared, hasRoom := t.checkPause(pauseID)
	if !hasRoom || t.findNeeded(pauseID).IsEmpty() {
		return nil
	}
	opened, err := applier.OpenPin(pauseID)
	if err != nil {
		return err
	}
	if isShared { // Any replica may serve the changes since this cut, whichever serves the cut itself.
		opened.Recent.MarkFollowed()
	}
	interval, _ := pb.DecodeInterval(opened.Watermark.Start, opened.Watermark.End) // The descriptor's bounds are valid.
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pins[pauseID] = append(t.pins[pauseID], pin{opened, interval})
	return nil
}

// checkPause returns the kind of a pause's cuts, and whether the table admits another pin of that kind.
func (t *Table) checkPause(pauseID uint64) (isShared, hasRoom bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isShared = slices.ContainsFunc(t.update.GetCuts(), func(cut *pb.Cut) bool { return cut.PauseId == pauseID && cut.IsShared })
	return isShared, t.hasRoomLocked(1, isShared)
}

// findNeeded returns the positions that the current leases need of a pause.
func (t *Table) findNeeded(pauseID uint64) *position.Set {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var intervals []position.Interval
	for _, l := range t.leases {
		if l.pauseID == pauseID && time.Now().Before(l.expiryTime) {
			intervals = append(intervals, l.unreleased.Intervals()...)
		}
	}
	return position.NewSet(intervals...)
}

// findLease reports false for a cut that is unknown or has expired.
func (t *Table) findLease(cutID uint64) (lease, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	l := t.leases[cutID]
	return l, time.Now().Before(l.expiryTime)
}

// listPins returns a slice that nobody changes.
func (t *Table) listPins(pauseID uint64) []pin {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.pins[pauseID]
}

// CountPins returns the number of replicas that are pinned for a pause.
func (t *Table) CountPins(pauseID uint64) int { return len(t.listPins(pauseID)) }

// ListPauseIDs returns the pauses that have pins, in order.
func (t *Table) ListPauseIDs() []uint64 { return slices.Sorted(maps.Keys(t.listPinsByPause())) }

// Find returns the pin of a cut whose replica owned p, or nil. The pin may have been closed.
func (t *Table) Find(cutID uint64, p position.Position) *statemachine.Pin {
	if l, isValid := t.findLease(cutID); isValid && l.unreleased.Contains(p) {
		// A replica that has applied the entry again has the later pin.
		for _, candidate := range slices.Backward(t.listPins(l.pauseID)) {
			if candidate.interval.Contains(p) {
				return candidate.Pin
			}
		}
	}
	return nil
}

// ListPinned returns the positions that the pins of a pause hold.
func (t *Table) ListPinned(pauseID uint64) *position.Set {
	var intervals []position.Interval
	for _, p := range t.listPins(pauseID) {
		intervals = append(intervals, p.Records.ListIntervals()...)
	}
	return position.NewSet(intervals...)
}

// ListServed returns the positions for which Find returns an open pin.
func (t *Table) ListServed(cutID uint64) *position.Set {
	l, isValid := t.findLease(cutID)
	if !isValid {
		return &position.Set{}
	}
	served := t.ListPinned(l.pauseID)
	for _, interval := range l.unreleased.Complement(position.All()).Intervals() {
		served.Remove(interval)
	}
	return served
}

// Drop closes the pins that overlap interval. The next sweep forgets them.
func (t *Table) Drop(interval position.Interval) {
	for _, pins := range t.listPinsByPause() {
		for _, p := range pins {
			if p.interval.Overlaps(interval) {
				p.Records.Close()
			}
		}
	}
}

func (t *Table) listPinsByPause() map[uint64][]pin {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Clone(t.pins)
}

// Run releases what no lease needs until ctx ends. The engine closes the remaining pins.
func (t *Table) Run(ctx context.Context) {
	for t.sweepSignal.Wait(ctx, sweepInterval) == nil {
		for pauseID, pins := range t.listPinsByPause() {
			needed, closed := t.findNeeded(pauseID), map[*statemachine.Pin]bool{}
			for _, p := range pins {
				if isOpen := p.Records.Retain(needed); !isOpen {
					closed[p.Pin] = true
				}
			}
			if len(closed) > 0 {
				t.forget(pauseID, closed)
			}
		}
	}
}

func (t *Table) forget(pauseID uint64, closed map[*statemachine.Pin]bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	remaining := slices.DeleteFunc(slices.Clone(t.pins[pauseID]), func(p pin) bool { return closed[p.Pin] })
	if t.pins[pauseID] = remaining; len(remaining) == 0 {
		delete(t.pins, pauseID)
	}
}
