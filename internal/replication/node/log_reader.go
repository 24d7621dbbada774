package node

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/group"
)

const (
	maxConcurrentLogReads = 4
	// Config.WriteMemory divided by logReadMemoryDivisor is the capacity of each logReadQueue.
	logReadMemoryDivisor = 4
	// minLogReadSize is the least that a read is charged, which bounds the number of reservations.
	minLogReadSize = 16 << 10
	// sendReservationTicks ends the reservation of entries that a follower does not acknowledge. They
	// have been lost, or are within the bound of the transport's queue.
	sendReservationTicks = group.TicksPerSecond
)

// logReader reads the log entries that are not cached, outside the loop. It bounds their memory for
// the node as a whole, from the read until they are applied or their follower has acknowledged them.
type logReader struct {
	executor   *executor
	runEffects func(*replica)
	// The queues are separate, so that a stalled store does not keep followers from catching up.
	sends, applies logReadQueue
	runningCount   int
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
	isFinished           bool
}

func newLogReader(executor *executor, capacity int64, runEffects func(*replica)) *logReader {
	return &logReader{executor: executor, runEffects: runEffects, sends: logReadQueue{capacity: capacity}, applies: logReadQueue{capacity: capacity}}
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

// takeNext removes and returns the first waiting read that may start, or nil. One node gets only
// half of the capacity, so that a slow follower does not delay the catch-up of others.
func (q *logReadQueue) takeNext() *logRead {
	reservedSize, runningCount, nodeSizes := int64(0), 0, map[uint64]int64{}
	for _, read := range q.reserved {
		reservedSize += read.size
		nodeSizes[read.followerNodeID] += read.size
		if !read.isFinished {
			runningCount++
		}
	}
	if reservedSize >= q.capacity || runningCount >= maxConcurrentLogReads {
		return nil
	}
	for i, read := range q.waiting {
		if read.followerNodeID == 0 || nodeSizes[read.followerNodeID] < q.capacity/2 {
			q.waiting = slices.Delete(q.waiting, i, i+1)
			return read
		}
	}
	return nil
}

func (read *logRead) isInUse(tick uint64) bool {
	isExpired := read.request.Purpose == group.ReadToSend && tick-read.startTick >= sendReservationTicks
	return !read.isFinished || (!isExpired && read.replica.group.IsLogReadInUse(read.request, read.lastIndex))
}

func (r *logReader) startRead(read *logRead, tick uint64) {
	prepared := read.replica.log.PrepareRead(read.request.Low, read.request.High, read.request.MaxSize)
	read.size, read.startTick = max(prepared.GetMemorySize(), minLogReadSize), tick
	r.runningCount++
	r.executor.spawn(func() {
		entries, err := prepared.Run()
		if err != nil {
			r.executor.fail(fmt.Errorf("read the Raft log: %w", err))
			return
		}
		r.executor.post(func(*loop) { r.finishRead(read, entries) })
	})
}

func (r *logReader) finishRead(read *logRead, entries []*raftpb.Entry) {
	read.isFinished, read.lastIndex = true, read.request.Low+uint64(len(entries))-1
	read.replica.group.FinishLogRead(read.request, entries)
	r.runEffects(read.replica)
	r.endRead()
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
