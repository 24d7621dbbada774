package wakeup

import (
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// NewPolledWaiter returns a waiter that blocks in the runtime's network poller, for a goroutine that
// wakes a thousand times a second. A descriptor carries one of the two causes, and its read deadline the other.
func NewPolledWaiter() (Waiter, error) {
	if runtime.GOMAXPROCS(0) == 1 {
		fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			return nil, os.NewSyscallError("timerfd_create", err)
		}
		w := &timerWaiter{}
		w.initialize(fd, w.armTimer)
		return w, nil
	}
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	w := &eventWaiter{}
	w.initialize(fd, func(uintptr) bool { return true })
	return w, nil
}

// The states of a polledDescriptor.
const (
	stateRunning int32 = iota
	stateWaiting
	stateNotified
)

// polledDescriptor waits for a descriptor. Each expiration or write is a new edge for the poller, so
// the descriptor is never read. System calls are raw, because others wake the runtime's monitor thread.
type polledDescriptor struct {
	file  *os.File
	conn  syscall.RawConn
	state atomic.Int32
	// poll is the callback of conn.Read, which calls it before and after it blocks.
	poll       func(fd uintptr) (isDone bool)
	hasBlocked bool
}

// initialize takes over fd. prepare reports whether a wait has to block.
func (d *polledDescriptor) initialize(fd int, prepare func(fd uintptr) bool) {
	d.file = os.NewFile(uintptr(fd), "waiter")
	d.conn, _ = d.file.SyscallConn() // It fails only for a nil file.
	d.poll = func(fd uintptr) bool {
		d.hasBlocked = !d.hasBlocked && d.state.CompareAndSwap(stateRunning, stateWaiting) && prepare(fd)
		return !d.hasBlocked
	}
}

// waitForEdge reports false if the read deadline has passed.
func (d *polledDescriptor) waitForEdge() bool {
	d.hasBlocked = false
	err := d.conn.Read(d.poll)
	d.state.Store(stateRunning)
	return err == nil
}

func (d *polledDescriptor) markNotified() (wasWaiting bool) {
	return d.state.Swap(stateNotified) == stateWaiting
}

func (d *polledDescriptor) Close() { _ = d.file.Close() }

// timerWaiter is for one processor. The runtime's timers wake the poller twice, and up to 1 ms late.
type timerWaiter struct {
	polledDescriptor
	deadline, armedDeadline time.Time
}

func (w *timerWaiter) Notify() {
	wasWaiting := w.markNotified()
	if wasWaiting {
		_ = w.file.SetReadDeadline(time.Unix(1, 0))
	}
}

func (w *timerWaiter) Wait(deadline time.Time) {
	w.deadline = deadline
	hasEdge := w.waitForEdge()
	if !hasEdge {
		_ = w.file.SetReadDeadline(time.Time{})
	}
}

func (w *timerWaiter) armTimer(fd uintptr) (mustBlock bool) {
	if w.deadline.IsZero() {
		return true
	}
	delay := time.Until(w.deadline)
	if delay > 0 && !w.deadline.Equal(w.armedDeadline) {
		w.armedDeadline = w.deadline
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
		_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	}
	return delay > 0
}

// eventWaiter is for several processors, where a channel would wake another thread. The notifier's
// thread polls as soon as its goroutine blocks, and then runs the waiting one itself.
type eventWaiter struct {
	polledDescriptor
	deadline time.Time
}

func (w *eventWaiter) Notify() {
	wasWaiting := w.markNotified()
	if wasWaiting {
		_ = w.conn.Control(incrementEvent)
	}
}

func incrementEvent(fd uintptr) {
	increment := uint64(1)
	_, _, _ = syscall.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
}

func (w *eventWaiter) Wait(deadline time.Time) {
	if !deadline.Equal(w.deadline) {
		w.deadline = deadline
		_ = w.file.SetReadDeadline(deadline)
	}
	w.waitForEdge()
}
