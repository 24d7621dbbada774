package node

import (
	"iter"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/telwick/telwick/internal/base/blockingio"
	"github.com/telwick/telwick/internal/base/experiment"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// owningWaiter is a prototype. With the option "own", the loop reads its peers, and submits and reaps the log's writes.
// With "thread" too, it has a thread and a processor of its own. "two" gives the process a second processor.
type owningWaiter struct {
	wakeup.Waiter
	isOwning, isWaiting, isNotified atomic.Bool
	hasThread, isSyncing            bool
	eventFD, timerFD                int
	eventValue                      uint64
	armedDeadline                   time.Time
	polled                          *os.File
	conn                            syscall.RawConn
	resume                          func() (isDone, ok bool)
	stop, endWait                   func()
	loop                            *loop
}

func wrapWaiter(inner wakeup.Waiter) wakeup.Waiter {
	if !experiment.IsActive() {
		return inner
	}
	w := &owningWaiter{Waiter: inner, eventValue: 1}
	w.endWait = func() { w.isWaiting.Store(false) }
	w.eventFD, _ = unix.Eventfd(0, unix.EFD_NONBLOCK)
	w.timerFD, _ = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK)
	for _, fd := range []int{w.eventFD, w.timerFD, blockingio.GetLoopRing()} {
		_ = unix.EpollCtl(wire.GetPeerPoller(), unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: -1})
	}
	_ = unix.SetNonblock(wire.GetPeerPoller(), true)
	return w
}

func (l *loop) advancePrototype() {
	w, ok := l.executor.loopWaiter.(*owningWaiter)
	if !ok {
		return
	}
	w.loop = l
	if w.isSyncing {
		w.startSync()
	}
	if l.syncs.isRunning {
		return
	}
	isOwning, hasThread, count := experiment.Has("own"), experiment.Has("thread"), 1
	for _, isAdded := range []bool{hasThread, experiment.Has("two")} {
		if isAdded {
			count++
		}
	}
	if isOwning != w.isOwning.Load() || hasThread != w.hasThread {
		w.setMode(isOwning, hasThread)
	}
	if count != runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(count)
	}
}

func (w *owningWaiter) setMode(isOwning, hasThread bool) {
	if w.stop != nil {
		w.stop()
		w.stop, blockingio.Suspend = nil, nil
	}
	if w.polled != nil {
		_, w.polled = w.polled.Close(), nil
	}
	if hasThread && !w.hasThread {
		runtime.LockOSThread()
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Runtime: uint64(100 * time.Microsecond)}, 0)
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1000, 0, 0, 0)
	} else if w.hasThread && !hasThread {
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{}, 0)
		runtime.UnlockOSThread()
	}
	w.hasThread = hasThread
	w.isOwning.Store(isOwning)
	if !isOwning {
		return
	}
	if !hasThread {
		fd, _ := unix.Dup(wire.GetPeerPoller())
		w.polled = os.NewFile(uintptr(fd), "epoll")
		w.conn, _ = w.polled.SyscallConn()
	}
	w.resume, w.stop = iter.Pull(func(yield func(isDone bool) bool) {
		blockingio.Suspend = func() { yield(false) }
		for c := w.loop.syncs; ; {
			_ = w.loop.config.Disk.TimeLogSync(func() (bool, error) {
				defer c.observe(time.Now())
				return true, c.log.Sync()
			})
			c.onSync(c.log.GetSyncedPosition())
			if !yield(true) {
				return
			}
		}
	})
}

func (w *owningWaiter) startSync() {
	isDone, _ := w.resume()
	w.isSyncing = !isDone
	if isDone {
		w.loop.executor.tryPost(w.loop.syncs.onFinish)
	}
}

func (w *owningWaiter) Notify() {
	if !w.isOwning.Load() {
		w.Waiter.Notify()
		return
	}
	w.isNotified.Store(true)
	if w.isWaiting.Swap(false) {
		_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(w.eventFD), uintptr(unsafe.Pointer(&w.eventValue)), 8)
	}
}

func (w *owningWaiter) Wait(deadline time.Time) {
	if !w.isOwning.Load() {
		w.Waiter.Wait(deadline)
		return
	}
	w.isNotified.Store(false)
	w.isWaiting.Store(true)
	timeout := time.Until(deadline)
	if len(w.loop.executor.events) > 0 {
		timeout = 0
	}
	if !w.hasThread && timeout > 0 {
		hasBlocked := false
		_ = w.conn.Read(func(uintptr) bool {
			if hasBlocked = !hasBlocked; !hasBlocked {
				return true
			}
			if !deadline.Equal(w.armedDeadline) {
				w.armedDeadline = deadline
				setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(timeout))}
				_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(w.timerFD), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
			}
			// With one processor, the runtime has taken no event since the last call of ReadPeers.
			return w.isNotified.Load()
		})
		timeout = 0
	}
	wire.ReadPeers(timeout, w.endWait)
}
