package wire

import (
	"context"
	"errors"
	"net"
	"runtime"
	"sync"
)

// A leader holds small writes until its next cycle, so waking a thread for each would be waste. A client sends them on a
// writer connection (see writer_client.go), whose input the event loop reads when the cycle starts. journal/decisions/writer-connections.md
// has the measurements.

const (
	// One pass reads up to maxPolledEventCount connections, and about maxPolledReadSize from each.
	maxPolledEventCount = 128
	maxPolledReadSize   = 64 << 10
)

// writerSet reads the writer connections of a server: on its own goroutine, and in Server.ReadWriters.
type writerSet struct {
	// readMu is held during a pass, and guards readers and hasMore.
	readMu  sync.Mutex
	readers map[int]*connReader
	hasMore bool

	mu sync.Mutex
	// poller is nil until the first connection, and after the server has closed.
	poller     *poller
	isDeferred bool
}

// DeferWriters decides whether the input of writer connections waits for ReadWriters. Otherwise it is handled when it arrives.
func (s *Server) DeferWriters(isDeferred bool) {
	w := &s.writers
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.poller != nil && w.isDeferred != isDeferred {
		w.poller.setWakeups(!isDeferred)
	}
	w.isDeferred = isDeferred
}

// ReadWriters handles a bounded part of the input of writer connections, on the caller's goroutine, and does not block.
// If hasMore, the caller should stop deferring them.
func (s *Server) ReadWriters() (hasMore bool) {
	w := &s.writers
	if !w.readMu.TryLock() {
		return false
	}
	defer w.readMu.Unlock()
	return w.readLocked()
}

func (w *writerSet) readLocked() (hasMore bool) {
	if len(w.readers) == 0 {
		return false
	}
	w.hasMore = false
	count := w.poller.visitReady(w.readConnLocked)
	return w.hasMore || count == maxPolledEventCount
}

func (w *writerSet) readConnLocked(fd int, hasEnded bool) {
	reader := w.readers[fd]
	s := reader.conn.socket
	detached := s.detached.Load()
	if detached.ctx.Err() != nil {
		return
	}
	s.startBurst(uintptr(fd), maxPolledReadSize)
	err := reader.consume()
	// A short read does not show that the end of the stream follows.
	if errors.Is(err, errWouldBlock) && (hasEnded || s.burst.remainingSize <= 0) {
		w.hasMore, err = true, w.poller.requeue(fd)
	}
	if err != nil && !errors.Is(err, errWouldBlock) {
		detached.end(err)
	}
}

func (w *writerSet) readAll() {
	for {
		w.readMu.Lock()
		hasMore := w.readLocked()
		w.readMu.Unlock()
		if !hasMore {
			return
		}
		runtime.Gosched()
	}
}

// startPoller reports false if the system has no poller.
func (s *Server) startPoller() bool {
	w := &s.writers
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.poller == nil {
		started, err := newPoller()
		if err != nil {
			return false
		}
		started.setWakeups(!w.isDeferred)
		w.poller = started
		context.AfterFunc(s.ctx, started.interrupt)
		s.goroutines.Go(func() { started.run(w.readAll) })
	}
	return true
}

// close must follow the end of every connection.
func (w *writerSet) close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.poller != nil {
		w.poller.close()
		w.poller = nil
	}
}

// readWriterFrames is Conn.ReadFrames for a writer connection, on which nothing has been written since the handshake.
func (s *Server) readWriterFrames(conn *Conn, handler FrameHandler) error {
	if conn.socket.raw == nil || !s.startPoller() {
		return conn.ReadFrames(handler)
	}
	return conn.runFrameMode(handler, func(reader *connReader) error {
		detached, err := conn.socket.detach()
		if err != nil {
			return conn.socket.poll(reader.consume)
		}
		defer detached.close()
		if conn.isClosed.Load() {
			detached.end(net.ErrClosed)
		}
		s.writers.add(detached, reader)
		<-detached.ctx.Done()
		s.writers.remove(detached)
		return context.Cause(detached.ctx)
	})
}

func (w *writerSet) add(detached *detachedSocket, reader *connReader) {
	w.readMu.Lock()
	defer w.readMu.Unlock()
	if err := w.poller.add(detached.fd); err != nil {
		detached.end(err)
	}
	if w.readers == nil {
		w.readers = map[int]*connReader{}
	}
	w.readers[detached.fd] = reader
	// The handshake may have buffered some input.
	w.readConnLocked(detached.fd, false)
}

func (w *writerSet) remove(detached *detachedSocket) {
	w.readMu.Lock()
	defer w.readMu.Unlock()
	w.poller.remove(detached.fd)
	delete(w.readers, detached.fd)
}
