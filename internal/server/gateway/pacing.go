package gateway

import (
	"context"
	"sync/atomic"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// maxUnsentSize bounds the burst that leaves without the send window when a slow client resumes reading.
const maxUnsentSize = 64 << 10

// bulkState puts the pages of a connection through the node's send window. It counts bytes, because
// gRPC writes the responses of all calls from one goroutine, after their handlers have returned.
type bulkState struct {
	scheduler atomic.Pointer[admission.Scheduler]
	// class is the admission.Class of the last page.
	class atomic.Uint32
	// unadmittedSize is the part of the connection's pages that the scheduler has not admitted.
	unadmittedSize atomic.Int64
	isMarked       atomic.Bool
	// isWaitingToSend is set while the writer waits for the scheduler.
	isWaitingToSend atomic.Bool

	// flow belongs to the writer. It is one of flowScheduler, which a node replaces when it reopens its data.
	flow          *admission.Flow
	flowScheduler *admission.Scheduler
	// hasSendState is set if TCP reports the progress of a write that has not returned.
	hasSendState bool
}

func (c *countedConn) isLoopback() bool { return wire.IsLoopback(wire.GetSocket(c.Conn)) }

// paceNextBytes precedes the writing of a page of size bytes.
func (c *countedConn) paceNextBytes(scheduler *admission.Scheduler, class admission.Class, size int) {
	if c.isLoopback() {
		return
	}
	c.setBulk(true)
	c.bulk.scheduler.Store(scheduler)
	c.bulk.class.Store(uint32(class))
	c.bulk.unadmittedSize.Add(int64(size))
}

func (c *countedConn) setBulk(isBulk bool) {
	if c.bulk.isMarked.CompareAndSwap(!isBulk, isBulk) {
		wire.SetBulk(wire.GetSocket(c.Conn), isBulk)
	}
}

func (c *countedConn) writePaced(data []byte) (size int, err error) {
	for size < len(data) && err == nil {
		stepSize, isBulk := len(data)-size, c.bulk.unadmittedSize.Load() > 0
		if isBulk {
			stepSize = c.admitStep(stepSize)
		}
		stepSize, err = c.Conn.Write(data[size : size+stepSize])
		if isBulk {
			c.bulk.flow.RecordWrite(stepSize)
		}
		c.transferredSize.Add(int64(stepSize))
		size += stepSize
	}
	return size, err
}

// admitStep returns the part of size bytes that may be written now.
func (c *countedConn) admitStep(size int) int {
	b := &c.bulk
	b.isWaitingToSend.Store(true)
	defer b.isWaitingToSend.Store(false)
	scheduler := b.scheduler.Load()
	if scheduler != b.flowScheduler {
		socket := wire.GetSocket(c.Conn)
		queue := wire.NewSendQueue(socket)
		queue.LimitUnsentBytes(maxUnsentSize)
		b.flow, b.flowScheduler, b.hasSendState = scheduler.NewFlow(queue), scheduler, getSendState(socket).isKnown
	}
	if !b.hasSendState {
		size = min(size, minTransferRate) // A transferMeter sees progress only between writes.
	}
	class := admission.Class(b.class.Load())
	scheduler.YieldInClass(class)
	// It fails only when the node stops or reopens its data, which ends all pacing.
	if admittedSize, err := b.flow.Acquire(context.Background(), class, size); err == nil {
		size = admittedSize
	}
	b.unadmittedSize.Add(-min(int64(size), b.unadmittedSize.Load()))
	return size
}
