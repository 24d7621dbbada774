package gateway

import (
	"context"
	"sync/atomic"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const maxTLSRecordSize = 17 << 10

// bulkState puts the pages of a connection under the node's send limit. It counts bytes, because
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
	// admittedSize is the part that it has admitted and that is unwritten. It belongs to the writer.
	admittedSize int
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
	bulk := &c.bulk
	for size < len(data) && err == nil {
		// This leaves a TLS record in one piece.
		for bulk.admittedSize < min(len(data)-size, maxTLSRecordSize) && bulk.unadmittedSize.Load() > 0 {
			bulk.admitStep()
		}
		stepSize := len(data) - size
		if bulk.unadmittedSize.Load() > 0 {
			stepSize = min(stepSize, bulk.admittedSize)
		}
		stepSize, err = c.Conn.Write(data[size : size+stepSize])
		c.transferredSize.Add(int64(stepSize))
		size, bulk.admittedSize = size+stepSize, max(bulk.admittedSize-stepSize, 0)
	}
	return size, err
}

func (b *bulkState) admitStep() {
	b.isWaitingToSend.Store(true)
	defer b.isWaitingToSend.Store(false)
	scheduler := b.scheduler.Load()
	size := min(int(b.unadmittedSize.Load()), scheduler.GetSendStepSize())
	scheduler.YieldIfDue()
	// It fails only when the node stops or reopens its data, which ends all pacing.
	_ = scheduler.WaitToSend(context.Background(), admission.Class(b.class.Load()), size)
	b.unadmittedSize.Add(int64(-size))
	b.admittedSize += size
}
