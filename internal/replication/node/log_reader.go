package node

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/raftlog"
)

const (
	maxConcurrentLogReads = 4
	// Config.WriteMemory divided by logReadMemoryDivisor is the capacity of each logReadQueue.
	logReadMemoryDivisor = 4
	// minLogReadSize is the least that a read is charged, which bounds the number of reservations.
	minLogReadSize = 16 << 10
	// maxBackgroundSize bounds the bulk entries that one node has not acknowledged. Its loop may take them all in one round.
	maxBackgroundSize = 192 << 10
	// sendReservationTicks ends the reservation of entries that a follower does not acknowledge. They
	// have been lost, or are within the bound of the transport's queue.
	sendReservationTicks = group.TicksPerSecond
)

// logReader reads the log entries that are not cached or are for a follower that catches up, outside the loop. It bounds their memory for
// the node as a whole, from the read until they are applied or their follower has acknowledged them.
type logReader struct {
	executor   *executor
	scheduler  *admission.Scheduler
	runEffects func(*replica)
	// The queues are separate, so that a stalled store does not keep followers from catching up.
	sends, applies logReadQueue
	runningCount   int
	// backgroundTicks holds, by node, when the last background read for one of its voters started.
	backgroundTicks map[uint64]uint64
	// onIdle, if not nil, keeps reads from starting until it has been called.
	onIdle func()
}

type logReadQueue struct {
	// capacity bounds the sizes of reserved, which the last read may exceed.
	capacity          int64
	waiting, reserved []*logRead
}

type logRead struct {
	replica *replica
	request group.LogRead
	// followerNodeID is 0 unless the entries are sent.
	followerNodeID uint64
	// size and startTick are set at the start of the read, and lastIndex at its end.
	size                 int64
	startTick, lastIndex uint64
	// isRunning is true while the log is read. A background read is finished once the link has room for its entries.
	isRunning, isFinished bool
}

func newLogReader(executor *executor, scheduler *admission.Scheduler, capacity int64, runEffects func(*replica)) *logReader {
	return &logReader{
		executor: executor, scheduler: scheduler, runEffects: runEffects, sends: logReadQueue{capacity: capacity}, applies: logReadQueue{capacity: capacity},
		backgroundTicks: map[uint64]uint64{},
	}
}

func (r *logReader) add(replica *replica, request group.LogRead) {
	queue := &r.applies
	// The system partition does not wait for the store's admission, so it must not queue behind others that do.
	if request.Purpose == group.ReadToSend || replica.group.PartitionID() == pb.SystemPartitionID {
		queue = &r.sends
	}
	follower := replica.group.Descriptor().FindMember(request.FollowerID)
	queue.waiting = append(queue.waiting, &logRead{replica: replica, request: request, followerNodeID: follower.GetNodeId()})
}

// startWaiting starts the reads that the limits permit, in order of arrival.
func (r *logReader) startWaiting(tick uint64) {
	r.startFromQueue(&r.sends, tick)
	r.startFromQueue(&r.applies, tick)
}

func (r *logReader) startFromQueue(queue *logReadQueue, tick uint64) {
	if len(queue.waiting) == 0 || r.onIdle != nil {
		return
	}
	queue.reserved = slices.DeleteFunc(queue.reserved, func(read *logRead) bool { return !read.isInUse(tick) })
	for read := queue.takeNext(); read != nil; read = queue.takeNext() {
		if read.replica.isRunning() {
			r.startRead(read, tick)
			queue.reserved = append(queue.reserved, read)
		}
	}
}

// takeNext removes and returns the first waiting read that may start, or nil. Background reads come last. They, and any
// one node, get only half of the capacity, so that a slow follower does not delay the catch-up of others.
func (q *logReadQueue) takeNext() *logRead {
	reservedSize, backgroundSize, runningCount, nodeSizes := int64(0), int64(0), 0, map[uint64]int64{}
	for _, read := range q.reserved {
		reservedSize += read.size
		nodeSizes[read.followerNodeID] += read.size
		if read.request.IsBackground {
			backgroundSize += read.size
		}
		if read.isRunning {
			runningCount++
		}
	}
	if reservedSize >= q.capacity || runningCount >= maxConcurrentLogReads {
		return nil
	}
	index := slices.IndexFunc(q.waiting, func(read *logRead) bool {
		return !read.request.IsBackground && (read.followerNodeID == 0 || nodeSizes[read.followerNodeID] < q.capacity/2)
	})
	if index < 0 && backgroundSize < q.capacity/2 {
		index = slices.IndexFunc(q.waiting, func(read *logRead) bool {
			return read.request.IsBackground && nodeSizes[read.followerNodeID] < min(maxBackgroundSize, q.capacity/2)
		})
	}
	if index < 0 {
		return nil
	}
	read := q.waiting[index]
	q.waiting = slices.Delete(q.waiting, index, index+1)
	return read
}

func (read *logRead) isInUse(tick uint64) bool {
	isExpired := read.request.Purpose == group.ReadToSend && tick-read.startTick >= sendReservationTicks
	return !read.isFinished || (!isExpired && read.replica.group.IsLogReadInUse(read.request, read.lastIndex))
}

func (r *logReader) startRead(read *logRead, tick uint64) {
	request := read.request
	if request.IsBackground {
		request.MaxSize = min(request.MaxSize, uint64(r.scheduler.GetSendStepSize()))
		if read.replica.group.Descriptor().FindMember(request.FollowerID).GetRole() != pb.Role_ROLE_LEARNER {
			r.backgroundTicks[read.followerNodeID] = tick
		}
	}
	prepared := read.replica.log.PrepareRead(request.Low, request.High, request.MaxSize)
	read.size, read.startTick, read.isRunning = max(prepared.GetMemorySize(), minLogReadSize), tick, true
	r.runningCount++
	r.executor.spawn(func() {
		entries, err := prepared.Run()
		failure, isInArchive := errors.AsType[*raftlog.ArchiveError](err)
		if err != nil && !isInArchive {
			r.executor.fail(fmt.Errorf("read the Raft log: %w", err))
			return
		}
		r.executor.post(func(l *loop) {
			if isInArchive {
				l.config.Logger.Warn("archived log entries are discarded; a follower that needs them gets a snapshot", "error", err)
				l.config.Log.DiscardUnreadable(failure)
			}
			read.isRunning = false
			if !request.IsBackground {
				r.finishRead(read, entries)
			}
			r.endRead()
		})
		if request.IsBackground && r.scheduler.WaitToSend(r.executor.ctx, admission.ClassRepair, int(prepared.GetSize())) == nil {
			r.executor.post(func(*loop) { r.finishRead(read, entries) })
		}
	})
}

func (r *logReader) finishRead(read *logRead, entries []*raftpb.Entry) {
	read.isFinished, read.lastIndex = true, read.request.Low+uint64(len(entries))-1
	read.replica.group.FinishLogRead(read.request, entries)
	r.runEffects(read.replica)
}

func (r *logReader) endRead() {
	r.runningCount--
	if r.onIdle != nil {
		r.runWhenIdle(r.onIdle)
	}
}

// runWhenIdle calls run once no read is in progress, so that it may reclaim the log. It has one
// caller at a time.
func (r *logReader) runWhenIdle(run func()) {
	r.onIdle = run
	if r.runningCount == 0 {
		r.onIdle = nil
		run()
	}
}
