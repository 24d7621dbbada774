package node

import (
	"time"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/group"
)

const (
	// minPreloadSize takes 1 ms on a link of 1 Gbit/s.
	minPreloadSize = 128 << 10
	// After preloadTimeout the write is proposed, and the rest of its value travels in the entry.
	preloadTimeout = 250 * time.Millisecond
)

// receiveWrite queues write. If it has a large value, a follower gets that first, so that the other
// writes of the partition do not wait behind the transfer.
func (l *loop) receiveWrite(write *group.Write) {
	partitionID, value := write.Request.PartitionId, findLargestValue(write.Request)
	r := l.replicas.findRunning(partitionID)
	if int64(len(value)) < l.config.Hooks.GetSize(testhook.PreloadSize, minPreloadSize) || r == nil {
		l.queueWrite(write)
		return
	}
	ended, hasPreload := wakeup.NewSignal(), false
	for _, nodeID := range r.group.ListCaughtUpFollowers() {
		release := l.outbox.transport.Preload(nodeID, partitionID, value, ended.Notify)
		if release == nil {
			continue
		}
		reply := write.Reply
		hasPreload, write.Reply = true, func(response *pb.WriteResponse, err error) {
			release()
			reply(response, err)
		}
	}
	if !hasPreload {
		l.queueWrite(write)
		return
	}
	l.metrics.preloads.Inc()
	l.executor.spawn(func() {
		if err := ended.Wait(l.executor.ctx, preloadTimeout); err != nil {
			write.Reply(nil, errStopped)
			return
		}
		l.executor.post(func() { l.queueWrite(write) })
	})
}

func findLargestValue(request *pb.WriteRequest) []byte {
	largest := request.Run.GetBlocks()
	for _, mutation := range request.Mutations {
		if len(mutation.Value) > len(largest) {
			largest = mutation.Value
		}
	}
	return largest
}
