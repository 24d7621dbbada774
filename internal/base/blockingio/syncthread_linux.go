package blockingio

import (
	"encoding/binary"
	"errors"
	"math"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// stopRequest ends the thread. Every other request is a file descriptor plus one.
	stopRequest = math.MaxUint32 + 2
	// syncTimeSlice is the shortest that Linux grants. Since 6.12, a thread that wakes preempts
	// one with a longer slice.
	syncTimeSlice = 100 * time.Microsecond
)

// SyncThread writes and calls fdatasync on a thread that does nothing else, and that never needs a processor
// of the runtime.
//
// A sync sleeps twice, for the write and for the cache flush. An ordinary thread of the runtime
// has used up its share of a busy core, and would wait for a scheduler tick after each sleep. This
// one gets the core at once. Requests and results are the values of two event descriptors.
//
// The write is part of the request, because any system call that the runtime sees wakes its
// monitor thread, which then polls every 20 µs.
type SyncThread struct {
	write       pendingWrite
	requests    int
	results     *os.File
	resultsConn syscall.RawConn
	isBusy      atomic.Bool
	stopped     chan struct{}
}

// pendingWrite is what the thread writes before its next sync.
type pendingWrite struct {
	data   []byte
	offset int64
}

// StartSyncThread returns a thread, which the caller must stop.
func StartSyncThread() (*SyncThread, error) {
	requests, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	results, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("eventfd", err), unix.Close(requests))
	}
	t := &SyncThread{requests: requests, results: os.NewFile(uintptr(results), "eventfd"), stopped: make(chan struct{})}
	t.resultsConn, _ = t.results.SyscallConn() // It fails only for a nil file.
	go func() {
		defer close(t.stopped)
		runtime.LockOSThread()
		// Older kernels ignore the slice, and favour a thread that mostly sleeps anyway.
		if attributes, err := unix.SchedGetAttr(0, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
			attributes.Runtime = uint64(syncTimeSlice)
			_ = unix.SchedSetAttr(0, attributes, 0)
		}
		serveRequests(uintptr(requests), uintptr(results), &t.write)
	}()
	return t, nil
}

// serveRequests is one long system call as far as the runtime knows, so its stack must not grow.
//
//go:nosplit
//go:norace
func serveRequests(requests, results uintptr, write *pendingWrite) {
	var value uint64
	enterBlockingCall()
	for {
		_, _, errno := syscall.RawSyscall6(unix.SYS_READ, requests, uintptr(unsafe.Pointer(&value)), 8, 0, 0, 0)
		if errno == syscall.EINTR {
			continue
		}
		if errno != 0 || value == stopRequest {
			break
		}
		value = uint64(writeAndSync(uintptr(value-1), write)) + 1
		_, _, _ = syscall.RawSyscall6(unix.SYS_WRITE, results, uintptr(unsafe.Pointer(&value)), 8, 0, 0, 0)
	}
	exitCall()
}

//go:nosplit
//go:norace
func writeAndSync(fd uintptr, write *pendingWrite) syscall.Errno {
	for written := 0; written < len(write.data); {
		size, _, errno := syscall.RawSyscall6(unix.SYS_PWRITE64, fd, uintptr(unsafe.Pointer(&write.data[written])),
			uintptr(len(write.data)-written), uintptr(write.offset)+uintptr(written), 0, 0)
		switch {
		case errno == syscall.EINTR:
		case errno != 0:
			return errno
		case size == 0:
			return syscall.EIO
		default:
			written += int(size)
		}
	}
	for {
		if _, _, errno := syscall.RawSyscall6(unix.SYS_FDATASYNC, fd, 0, 0, 0, 0, 0); errno != syscall.EINTR {
			return errno
		}
	}
}

// transferEvent reads or writes an event descriptor that does not block.
func transferEvent(number, fd uintptr, value *uint64) syscall.Errno {
	_, _, errno := syscall.RawSyscall6(number, fd, uintptr(unsafe.Pointer(value)), 8, 0, 0, 0)
	return errno
}

// TryWriteAndSync writes data, which may be empty, at offset and syncs the data of fd, unless the
// thread is busy with another file.
func (t *SyncThread) TryWriteAndSync(fd uintptr, data []byte, offset int64) (isDone bool, err error) {
	if !t.isBusy.CompareAndSwap(false, true) {
		return false, nil
	}
	defer t.isBusy.Store(false)
	t.write = pendingWrite{data: data, offset: offset}
	value, isSent, errno := uint64(fd)+1, false, syscall.Errno(0)
	err = t.resultsConn.Read(func(results uintptr) bool {
		if !isSent {
			isSent, errno = true, transferEvent(unix.SYS_WRITE, uintptr(t.requests), &value)
			return errno != 0
		}
		errno = transferEvent(unix.SYS_READ, results, &value)
		return errno != syscall.EAGAIN
	})
	if err == nil && errno == 0 {
		t.write, errno = pendingWrite{}, syscall.Errno(value-1)
	}
	if errno != 0 {
		err = errno
	}
	return true, os.NewSyscallError("pwrite or fdatasync", err)
}

// Stop ends the thread. No TryWriteAndSync may be in progress.
func (t *SyncThread) Stop() error {
	if _, err := unix.Write(t.requests, binary.NativeEndian.AppendUint64(nil, stopRequest)); err != nil {
		return os.NewSyscallError("write", err)
	}
	<-t.stopped
	return errors.Join(unix.Close(t.requests), t.results.Close())
}
