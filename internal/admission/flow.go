package admission

import (
	"context"
	"io"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
)

// Connection carries the bulk data of a Flow.
type Connection interface {
	// IsLoopback reports whether both ends are on one host, so that no link lies in between.
	IsLoopback() bool
	// IsToNode reports whether the other end is a node, whose inbound link carries writes too.
	IsToNode() bool
	// GetUnacknowledgedSize returns the written bytes that the other host has not acknowledged. It does not block.
	GetUnacknowledgedSize() (size int, isKnown bool)
	// HasUnsentBytes reports whether TCP holds written bytes back, as for a slow client. It does not block.
	HasUnsentBytes() bool
}

// Flow passes the bulk data of one connection through the node's send window. It belongs to one goroutine at a time,
// which writes each admitted step at once, and then calls RecordWrite.
type Flow struct {
	link       *link
	connection Connection
	isLoopback bool
	request    sendRequest

	// The remaining fields are guarded by link.mu.

	// window is nil unless the recipient is a node.
	window *recipientWindow
	// isWriting is set from the admission of a step until RecordWrite.
	isWriting   bool
	writtenSize int64
	// acknowledgedSize was read at pollTime.
	acknowledgedSize int64
	pollTime         time.Time
}

// NewFlow returns the flow of connection. It needs no cleanup.
func (s *Scheduler) NewFlow(connection Connection) *Flow {
	f := &Flow{link: s.link, connection: connection, isLoopback: connection.IsLoopback()}
	f.request = sendRequest{flow: f, signal: wakeup.NewSignal()}
	if _, isKnown := connection.GetUnacknowledgedSize(); isKnown && connection.IsToNode() {
		f.window = &recipientWindow{sendWindow: sendWindow{rate: minRate}}
	}
	return f
}

// Acquire waits until the flow may send a part of size bytes, and returns that part.
func (f *Flow) Acquire(ctx context.Context, class Class, size int) (admittedSize int, err error) {
	if f.isLoopback || size == 0 {
		return min(size, MaxSendStepSize), nil
	}
	err = f.link.waitForAdmission(ctx, f.resetRequest(class, size))
	return f.request.admittedSize, err
}

// TryAcquire is Acquire if that would not wait, and otherwise reports false.
func (f *Flow) TryAcquire(class Class, size int) (admittedSize int, isAdmitted bool) {
	if f.isLoopback || size == 0 {
		return min(size, MaxSendStepSize), true
	}
	isAdmitted = f.link.tryAdmit(f.resetRequest(class, size))
	return f.request.admittedSize, isAdmitted
}

func (f *Flow) resetRequest(class Class, size int) *sendRequest {
	f.request.class, f.request.size, f.request.admittedSize = class, size, 0
	return &f.request
}

// RecordWrite reports that the connection has accepted size bytes.
func (f *Flow) RecordWrite(size int) {
	if f.isLoopback {
		return
	}
	l := f.link
	l.mu.Lock()
	defer l.mu.Unlock()
	f.writtenSize, f.isWriting = f.writtenSize+int64(size), false
	if l.window.shouldPing(time.Now(), false) {
		l.requestProofLocked()
	}
}

// getAcknowledgedSize asks the connection once for each value of now. The framing of TLS makes the result slightly too low.
func (f *Flow) getAcknowledgedSize(now time.Time) int64 {
	if !now.Equal(f.pollTime) {
		f.pollTime = now
		if size, isKnown := f.connection.GetUnacknowledgedSize(); isKnown {
			f.acknowledgedSize = max(f.acknowledgedSize, f.writtenSize-int64(size))
		}
	}
	return f.acknowledgedSize
}

// limitStepSize returns the part of size bytes that the recipient's link can take now.
func (f *Flow) limitStepSize(now time.Time, size int) int {
	if f.window == nil {
		return size
	}
	admissibleSize := f.window.checkAdmissibleSize(now, f, &f.link.window)
	f.window.isLimiting = f.window.isLimiting || admissibleSize < size
	return min(size, admissibleSize)
}

type flowWriter struct {
	ctx    context.Context
	flow   *Flow
	class  Class
	writer io.Writer
}

// NewWriter returns a writer that passes bulk data to writer in admitted steps. writer must write to the flow's
// connection without buffering. Do not use the result inside a slice.
func (f *Flow) NewWriter(ctx context.Context, class Class, writer io.Writer) io.Writer {
	return &flowWriter{ctx: ctx, flow: f, class: class, writer: writer}
}

func (w *flowWriter) Write(data []byte) (size int, err error) {
	for size < len(data) && err == nil {
		var stepSize int
		stepSize, err = w.flow.Acquire(w.ctx, w.class, len(data)-size)
		if err == nil {
			stepSize, err = w.writer.Write(data[size : size+stepSize])
			w.flow.RecordWrite(stepSize)
			size += stepSize
		}
	}
	return size, err
}
