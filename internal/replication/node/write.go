package node

import (
	"math"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/group"
)

const (
	defaultWriteMemory = 32 << 20
	// writeOverhead and mutationOverhead are the memory that a write takes beside its data.
	writeOverhead    = 512
	mutationOverhead = 128
)

// write admits a client's write, and passes it to the loop. It never blocks.
func (s *service) write(request *pb.WriteRequest, reply func(*pb.WriteResponse, error)) {
	if err := s.checkWrite(request); err != nil {
		reply(nil, err)
		return
	}
	size, startTime := computeWriteSize(request), time.Now()
	isBulk := request.IsBulk || int64(size) >= s.loop.config.Hooks.GetSize(testhook.BulkWriteSize, math.MaxInt64)
	write := &group.Write{Request: request, Size: size, Reply: func(response *pb.WriteResponse, err error) {
		s.pendingWriteSize.Add(-int64(size))
		if err != nil {
			s.loop.metrics.countError(err)
			reply(nil, s.loop.routes.addWriteRoutes(err, request))
			return
		}
		reply(response, nil)
		// A large write is slow because of its size, which says nothing about background work.
		s.observeWrite(request, !isBulk && request.Run == nil && size <= group.MaxCommandSize, time.Since(startTime))
	}}
	write.IsSequential, request.IsSequential, request.IsBulk = request.IsSequential, false, false
	memoryLimit, receive := s.loop.config.WriteMemory, (*loop).receiveWrite
	if isBulk {
		// Waiting bulk writes leave a quarter of the memory to the others.
		memoryLimit, receive = memoryLimit-memoryLimit/4, (*loop).queueBulkWrite
	}
	hasMemory := s.pendingWriteSize.Add(int64(size)) <= memoryLimit
	if !hasMemory || !s.loop.executor.tryPost(func() { receive(s.loop, write) }) {
		write.Reply(nil, s.newOverloadError("too many writes are pending"))
	}
}

func computeWriteSize(request *pb.WriteRequest) int {
	size := writeOverhead + len(request.Run.GetBlocks())
	for _, mutation := range request.Mutations {
		size += mutationOverhead + len(mutation.Key) + len(mutation.Value)
	}
	return size
}

func (s *service) checkWrite(request *pb.WriteRequest) error {
	switch {
	case request.PartitionId == pb.SystemPartitionID:
		return errSystemPartition
	case s.loop.executor.ctx.Err() != nil:
		return errStopped
	}
	if err := request.Validate(); err != nil || request.Run == nil {
		return err
	}
	return s.checkRun(request.Run)
}

func hasPuts(request *pb.WriteRequest) bool {
	return request.Run != nil || slices.ContainsFunc(request.Mutations, func(mutation *pb.Mutation) bool { return !mutation.Delete })
}

// checkRun decodes all of run before it enters the log, so that no replica has to.
func (s *service) checkRun(run *pb.Run) error {
	if s.loop.config.Engine.IsIngestionBacklogged() {
		return s.newOverloadError("earlier runs are not yet synced and merged")
	}
	decoder := s.blockDecoders.Get().(*block.Decoder)
	defer s.blockDecoders.Put(decoder)
	if err := decoder.CheckRun(run.Blocks, run.Interval(), int(run.RecordCount)); err != nil {
		return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "invalid run: %v", err)
	}
	return nil
}

// observeWrite runs on the loop.
func (s *service) observeWrite(request *pb.WriteRequest, isSmall bool, latency time.Duration) {
	s.loop.metrics.writeSeconds.Observe(latency.Seconds())
	s.loop.metrics.mutations.Add(float64(request.CountRecords()))
	if isSmall {
		s.loop.bulkWrites.controller.observeWrite(latency, time.Now())
		s.loop.batching.observeWrite(latency, len(request.Mutations))
	}
}

func (l *loop) queueBulkWrite(write *group.Write) {
	// A follower redirects the client at once.
	if r := l.replicas.findRunning(write.Request.PartitionId); r == nil || !r.group.IsLeader() {
		l.queueWrite(write)
		return
	}
	l.metrics.bulkWrites.Inc()
	l.bulkWrites.add(write, time.Now())
}

// admitBulkWrites returns when it must run again, or the zero time if the next event or tick suffices.
func (l *loop) admitBulkWrites() (dueTime time.Time) {
	if len(l.bulkWrites.waiting) == 0 {
		return time.Time{}
	}
	// The latency that is left under the target goes to the load.
	l.batching.interval = minSyncInterval
	now, backlog := time.Now(), l.config.Scheduler.GetBacklog()
	l.bulkWrites.failExpired(now, func() error { return group.NewOverloadError(l.config.NodeID, "too many batches are waiting") })
	for l.bulkWrites.getAdmissionTime(backlog, now).Equal(now) {
		l.receiveWrite(l.bulkWrites.admitFirst(backlog, now))
	}
	l.bulkWrites.controller.canGrow = len(l.bulkWrites.waiting) > 0 && backlog < admission.BacklogSlowsRepair
	return l.bulkWrites.getAdmissionTime(backlog, now)
}
