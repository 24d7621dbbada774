package admission

import (
	"encoding/binary"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	longCoreYield          = time.Millisecond
	coreYieldBackoffFactor = 20
)

// yielder lets everything else on the node run between slices.
//
// runtime.Gosched alone is not enough: while any goroutine is runnable, the runtime polls the
// network only every 10 ms. Blocking on an event descriptor that is already readable makes it
// poll at once. Nor does the kernel always preempt a running thread for one that wakes from a sync.
type yielder struct {
	event  *os.File
	signal func(fd uintptr) bool
	read   func(func(fd uintptr) bool) error
	// isSignalled alternates: the first call of signal blocks, and the second returns.
	isSignalled   bool
	nextCoreYield time.Time
}

func newYielder() (*yielder, error) {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	y := &yielder{event: os.NewFile(uintptr(fd), "eventfd")}
	raw, err := y.event.SyscallConn()
	if err != nil {
		return nil, err
	}
	one := binary.NativeEndian.AppendUint64(nil, 1)
	y.read = raw.Read
	y.signal = func(fd uintptr) bool {
		if y.isSignalled = !y.isSignalled; !y.isSignalled {
			return true
		}
		// Every write is a new edge for the poller, so the counter is never read.
		_, err := unix.Write(int(fd), one)
		return err != nil
	}
	return y, nil
}

func (y *yielder) yield() {
	y.yieldCore()
	y.isSignalled = false
	_ = y.read(y.signal)
	runtime.Gosched()
}

// yieldCore lets other threads run. If one keeps the core for long, the core is shared with a busy
// process, to which yielding would give the foreground's time too, so it stops for a while.
func (y *yielder) yieldCore() {
	if start := time.Now(); start.After(y.nextCoreYield) {
		unix.RawSyscallNoError(unix.SYS_SCHED_YIELD, 0, 0, 0)
		if elapsed := time.Since(start); elapsed > longCoreYield {
			y.nextCoreYield = start.Add(min(coreYieldBackoffFactor*elapsed, time.Second))
		}
	}
}

func (y *yielder) close() { _ = y.event.Close() }
