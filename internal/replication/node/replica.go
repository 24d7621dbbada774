package node

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/raftlog"
	"github.com/telwick/telwick/internal/replication/splitpolicy"
	"github.com/telwick/telwick/internal/storage"
)

// replicaState is a stage of a replica's life. Only a running replica takes part in Raft or is read.
type replicaState string

const (
	stateCreated replicaState = "created"
	stateRunning replicaState = "running"
	// stateSuspended follows a temporary error while applying. The replica is reopened within seconds.
	stateSuspended replicaState = "suspended"
	// stateCorrupt follows any other error while applying, or damage that no patch repairs. The replica waits for a snapshot,
	// and is reopened if none comes. Meanwhile it takes and serves patches, since every peer may be corrupt too.
	stateCorrupt replicaState = "corrupt"
	// stateQuarantined is for data that is readable but wrong, so only a snapshot ends it. See also isContradicted.
	stateQuarantined replicaState = "quarantined"
	// stateReplacing lasts while a worker deletes or replaces the data of an intact replica.
	stateReplacing replicaState = "replacing"
	// stateRepairing lasts while a worker deletes, replaces or reopens a replica that is out of service.
	stateRepairing replicaState = "repairing"
	// stateClosed is final. A successor is another replica value.
	stateClosed replicaState = "closed"
)

var replicaTransitions = map[replicaState][]replicaState{
	stateCreated:     {stateRunning, stateQuarantined},
	stateRunning:     {stateSuspended, stateCorrupt, stateQuarantined, stateReplacing, stateClosed},
	stateSuspended:   {stateRepairing},
	stateCorrupt:     {stateRepairing},
	stateQuarantined: {stateRepairing},
	stateReplacing:   {stateClosed, stateCorrupt},
	stateRepairing:   {stateClosed, stateSuspended, stateCorrupt, stateQuarantined},
}

// replica is one partition's group, log and state machine on this node. The loop owns it.
type replica struct {
	group        *group.Group
	log          *raftlog.Group
	apply        applyState
	timer        tickTimer
	summary      replicaSummary
	startBarrier startBarrier
	recoveryAge  recoveryAge
	tableDemand  tableDemand
	damage       damageState

	// state changes only in setState, at stateTick.
	state            replicaState
	stateTick        uint64
	isDirty          bool
	hasIdleWork      bool
	isRunningEffects bool
	// outOfServiceReason is empty until the replica is corrupt or quarantined.
	outOfServiceReason string
	// reopenTick is when the replica replaced a corrupt one on the same data, or 0.
	reopenTick uint64
	// copyRetryTick is the first tick at which a snapshot is accepted after the data could not be quarantined.
	copyRetryTick uint64
	// comparison is the last one that let a move copy the replica.
	comparison sourceComparison
	// listedCheckTime is AppliedState.CheckTime at the last ListCheckedPartitions.
	listedCheckTime int64
	// nextSenderChangeTick is the first tick at which the recipient of a snapshot can make the replica transfer its leadership again.
	nextSenderChangeTick uint64

	size        splitpolicy.SizeTracker
	load        splitpolicy.LoadTracker
	isSplitting bool
	// splitRetryTick is the first tick at which an automatic split may start.
	splitRetryTick uint64
	// scannedRecordCount is updated outside the loop.
	scannedRecordCount atomic.Int64
	// hasLostWrites is true if the sender of a removal notice lacks a write of this replica, as after a restore of every former voter.
	hasLostWrites bool
}

// setState makes a transition. After one out of stateRunning, no reader opens a view of the replica.
func (r *replica) setState(next replicaState, tick uint64) {
	if !slices.Contains(replicaTransitions[r.state], next) {
		panic(fmt.Sprintf("the replica of partition %d cannot go from %s to %s", r.group.PartitionID(), r.state, next))
	}
	r.state, r.stateTick = next, tick
	if next != stateRunning {
		r.apply.applier.RestrictReads(storage.Span{})
	}
}

func (r *replica) isRunning() bool { return r.state == stateRunning }

// isPatchable reports whether the replica may take and serve patches. The readable records of a corrupt one are right.
func (r *replica) isPatchable() bool { return r.isRunning() || r.state == stateCorrupt }

// isOutOfService reports whether the replica has stopped, and no worker is changing its data.
func (r *replica) isOutOfService() bool {
	return r.state == stateSuspended || r.state == stateCorrupt || r.state == stateQuarantined
}

// hasPermanentDamage reports whether the data is wrong, or has failed again soon after it was reopened.
func (r *replica) hasPermanentDamage() bool {
	hasFailedAgain := r.state == stateCorrupt && r.reopenTick != 0 && r.stateTick-r.reopenTick < reopenTicks
	return r.state == stateQuarantined || hasFailedAgain
}

// isReplaceable reports whether a replacement or the deletion of the replica's data may begin.
func (r *replica) isReplaceable() bool { return r.isRunning() || r.isOutOfService() }

func (r *replica) buildReport() *pb.ReplicaReport {
	report := r.group.BuildReport()
	size, isEstimated := r.size.GetSize()
	report.Size, report.HasSize = uint64(size), isEstimated
	report.WritesPerSecond, report.ScannedRecordsPerSecond = r.load.GetWriteRate(), r.load.GetAverageScanRate()
	report.LockedBy = r.apply.applier.GetLockHolder()
	report.HoldCount = r.apply.applier.GetHolds().CountFrom(r.group.Span().Interval.Start)
	return report
}
