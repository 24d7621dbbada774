package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

const (
	// damageName is the metadata that keeps the alarm of a damaged replica across reopening and restarts.
	damageName = "damage"
	// The delay between the rounds of one repair doubles between these bounds.
	minRepairDelay, maxRepairDelay = 250 * time.Millisecond, time.Minute
	// maxUnconfirmedErrorCount read errors are tolerated although the replica then verifies. They were
	// transient, or came from a view that preceded a patch. The count ends unconfirmedErrorTicks after the last repair.
	maxUnconfirmedErrorCount = 3
	unconfirmedErrorTicks    = 60 * group.TicksPerSecond
	maxConcurrentRepairs     = 4
	// damagedTransferTicks separates the transfers of a leader whose peers may have the same damage.
	damagedTransferTicks = 20 * group.TicksPerSecond
)

// damageState is what the loop knows of a replica's unreadable data. The replica stays in service while
// it repairs its block files, and fails only the reads that reach the damage.
type damageState struct {
	// alarm is the value of the metadata damageName.
	alarm string
	// intervals holds the damage that the last verification found.
	intervals position.Set
	// readErr is nil, or a read error that no verification has followed yet.
	readErr               error
	unconfirmedErrorCount int
	isRepairing           bool
	// verifiedTick is when the last verification ended.
	verifiedTick uint64
	// transferTick is the first tick at which a refusal may transfer the leadership.
	transferTick uint64
	// storedState is nil, or the state that the store holds of a corrupt replica. A failed applier has a later, incomplete one.
	storedState *statemachine.State
}

// damageRepairer verifies replicas after read errors, and patches their block files. The loop owns it.
type damageRepairer struct {
	loop    *loop
	patcher *patcher
}

// handleReadError takes an error that is not temporary.
func (d damageRepairer) handleReadError(r *replica, cause error) {
	if !r.damage.isRepairing && d.loop.environment.Tick-r.damage.verifiedTick >= unconfirmedErrorTicks {
		r.damage.unconfirmedErrorCount = 0
	}
	r.damage.readErr = cause
	d.startRepair(r)
}

// resumeRepair treats the new replica r as damaged until it verifies, unless the stored alarm is empty.
func (d damageRepairer) resumeRepair(r *replica, alarm string) {
	if alarm != "" {
		d.setAlarm(r, alarm)
		d.startRepair(r)
	}
}

// inheritDamage follows a split, after which either side may hold the damage.
func (d damageRepairer) inheritDamage(right, left *replica) {
	if left.damage.isRepairing {
		right.damage.intervals = *left.damage.intervals.Clone()
		d.setAlarm(right, left.damage.alarm)
		d.startRepair(right)
	}
}

func (d damageRepairer) startRepair(r *replica) {
	if r.damage.isRepairing || !r.isPatchable() {
		return
	}
	r.damage.isRepairing = true
	patcher, executor := d.patcher, d.loop.executor
	executor.spawn(func() {
		for delay := minRepairDelay; patcher.runRound(r) && wakeup.Sleep(executor.ctx, delay) == nil; {
			delay = min(2*delay, maxRepairDelay)
		}
	})
}

// finishVerification takes the damage that was found after readErr, which may be nil. It reports whether the repair continues.
func (d damageRepairer) finishVerification(r *replica, found []storage.Damage, readErr error) (continues bool) {
	state := &r.damage
	if !r.isRunning() { // A corrupt replica keeps its alarm until it has reopened.
		return r.isPatchable() && slices.ContainsFunc(found, storage.Damage.IsPatchable)
	}
	state.intervals, state.verifiedTick = position.Set{}, d.loop.environment.Tick
	for _, damage := range found {
		state.intervals.Add(damage.Span.Interval)
	}
	if len(found) > 0 {
		if state.alarm == "" {
			d.loop.metrics.corruptReplicas.Inc()
		}
		state.unconfirmedErrorCount = 0
		d.setAlarm(r, fmt.Sprintf("the replica of partition %d cannot read %v, and repairs it from its peers: %v",
			r.group.PartitionID(), found[0].Span.Interval, found[0].Cause))
	} else if readErr != nil {
		state.unconfirmedErrorCount++
	}
	// Without a read error, a reopened replica keeps serving: it has already waited in vain for a snapshot.
	needsSnapshot := slices.ContainsFunc(found, func(damage storage.Damage) bool { return !damage.IsPatchable() })
	if readErr != nil && (needsSnapshot || state.unconfirmedErrorCount > maxUnconfirmedErrorCount) {
		d.loop.lifecycle.markCorrupt(r, readErr)
		return slices.ContainsFunc(found, storage.Damage.IsPatchable)
	}
	if len(found) == 0 {
		d.setAlarm(r, "")
	}
	state.isRepairing = len(found) > 0 || state.readErr != nil
	return state.isRepairing
}

// setAlarm raises and stores the alarm of r, or ends it if alarm is empty.
func (d damageRepairer) setAlarm(r *replica, alarm string) {
	if alarm == r.damage.alarm {
		return
	}
	d.loop.alarms.set(r.group.PartitionID(), causeCorruption, alarm)
	d.storeAlarm(r, alarm)
}

// storeAlarm sets the alarm with which the records of r are next opened.
func (d damageRepairer) storeAlarm(r *replica, alarm string) {
	isNew := r.damage.alarm == ""
	r.damage.alarm = alarm
	r.apply.afterCommit(func(statemachine.Committed) {
		if r.isReplaceable() {
			r.apply.applier.SetMetadata(damageName, []byte(alarm))
			r.apply.needsCommit = true
		}
	})
	if isNew { // The log does not hold the alarm. A failed flush stops the node by itself.
		r.apply.afterCommit(func(statemachine.Committed) { d.loop.executor.spawn(func() { _ = d.patcher.config.Engine.Flush() }) })
	}
	d.loop.runEffects(r)
}

// checkWrite refuses a write that would read a damaged interval when it applies, since that stops the replica.
func (d damageRepairer) checkWrite(r *replica, request *pb.WriteRequest) error {
	intervals := &r.damage.intervals
	if intervals.IsEmpty() {
		return nil
	}
	hasHolds := r.apply.applier.GetHolds() != nil // The write of a held key reads its version.
	readsDamage := slices.ContainsFunc(request.Mutations, func(mutation *pb.Mutation) bool {
		return (hasHolds || mutation.ReadsRecord()) && intervals.Contains(position.OfKey(mutation.Key))
	})
	if run := request.Run; readsDamage || (run != nil && (hasHolds || run.IfAbsent) && intervals.Overlaps(run.Interval())) {
		return d.refuse(r, "the write")
	}
	return nil
}

// checkSnapshot refuses a snapshot that would reach the damage.
func (d damageRepairer) checkSnapshot(r *replica) error {
	if r.damage.intervals.IsEmpty() {
		return nil
	}
	return d.refuse(r, "the snapshot")
}

// refuse returns the error of an operation that must read the damage of r. Another leader may be able to perform it.
func (d damageRepairer) refuse(r *replica, operation string) error {
	if tick := d.loop.environment.Tick; tick >= r.damage.transferTick && r.group.TransferLeadership(nil) {
		r.damage.transferTick = tick + damagedTransferTicks
		d.loop.runEffects(r)
	}
	return r.group.NewError(pb.Code_CODE_UNAVAILABLE, "%s must read damaged data: %s", operation, r.damage.alarm)
}
