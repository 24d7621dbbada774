// Package logbuffer keeps a slow, blocked or failing log output from affecting the code that logs.
package logbuffer

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
)

// maxQueuedSize bounds the bytes that wait behind the write in progress.
const maxQueuedSize = 1 << 20

var newline = []byte{'\n'}

// Writer queues lines for an output. It drops and counts those that do not fit, or fail to be written.
type Writer struct {
	output            io.Writer
	wakeups           wakeup.Signal
	stopping, stopped chan struct{}
	droppedCount      atomic.Int64
	// hasPartialLine belongs to Run. It is set while the output ends inside a line.
	hasPartialLine bool

	mu     sync.Mutex
	queued []byte
}

// New returns a writer, for which the caller starts Run.
func New(output io.Writer) *Writer {
	return &Writer{output: output, wakeups: wakeup.NewSignal(), stopping: make(chan struct{}), stopped: make(chan struct{})}
}

// Write takes whole lines. It never blocks or fails.
func (w *Writer) Write(lines []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.queued)+len(lines) > maxQueuedSize {
		w.countDropped(lines)
	} else {
		w.queued = append(w.queued, lines...)
		w.wakeups.Notify()
	}
	return len(lines), nil
}

// GetDroppedCount returns the number of lines that have been dropped.
func (w *Writer) GetDroppedCount() int64 { return w.droppedCount.Load() }

func (w *Writer) countDropped(lines []byte) { w.droppedCount.Add(int64(bytes.Count(lines, newline))) }

// Run writes to the output until Stop. When the output works after lines were dropped, it passes
// their number to reportDropped, which may log.
func (w *Writer) Run(reportDropped func(count int64)) {
	defer close(w.stopped)
	var reportedCount int64
	for isStopping := false; !isStopping; {
		select {
		case <-w.wakeups:
		case <-w.stopping:
			isStopping = true
		}
		for w.writeQueued() {
			if count := w.GetDroppedCount() - reportedCount; count > 0 {
				reportedCount += count
				reportDropped(count)
			}
		}
	}
}

// writeQueued reports whether there were lines, and the output took all of them.
func (w *Writer) writeQueued() bool {
	w.mu.Lock()
	lines := w.queued
	w.queued = nil
	w.mu.Unlock()
	if len(lines) == 0 {
		return false
	}
	if w.hasPartialLine {
		_, err := w.output.Write(newline)
		w.hasPartialLine = err != nil
	}
	size, err := w.output.Write(lines)
	if size > 0 {
		w.hasPartialLine = !bytes.HasSuffix(lines[:size], newline)
	}
	w.countDropped(lines[size:])
	return err == nil
}

// Stop waits up to timeout for the queued lines to be written. It may be called once.
func (w *Writer) Stop(timeout time.Duration) {
	close(w.stopping)
	select {
	case <-w.stopped:
	case <-time.After(timeout):
	}
}
