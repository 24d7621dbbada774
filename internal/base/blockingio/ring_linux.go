package blockingio

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The constants and structures of linux/io_uring.h that a ring uses.
const (
	opcodeWrite = 23
	// featureNativeWorkers is IORING_FEAT_NATIVE_WORKERS of Linux 5.12, which implies all else that a ring needs.
	featureNativeWorkers    = 1 << 9
	submissionEntriesOffset = 0x10000000
)

type ringParameters struct {
	_, completionCount uint32
	_                  [3]uint32
	features           uint32
	_                  [4]uint32
	submissionOffsets  struct {
		head, tail uint32
		_          [4]uint32
		array      uint32
		_          [3]uint32
	}
	completionOffsets struct {
		head, tail uint32
		_          [3]uint32
		entries    uint32
		_          [4]uint32
	}
}

type submission struct {
	opcode          uint8
	_               [3]uint8
	fd              int32
	offset, address uint64
	size, flags     uint32
	_               [4]uint64
}

type completion struct {
	_      uint64
	result int32
	_      uint32
}

// ring is an io_uring with one write in flight. Its system call is raw, so that it wakes no thread of the runtime.
type ring struct {
	isBusy atomic.Bool
	conn   syscall.RawConn
	// The kernel shares the memory of the next fields.
	submission                     *submission
	submissionHead, submissionTail *atomic.Uint32
	completionHead, completionTail *atomic.Uint32
	completions                    []completion
	// advance is advanceWrite, and the remaining fields are its state.
	advance     func(fd uintptr) (isDone bool)
	isSubmitted bool
	result      int32
}

// getRing returns the process's ring, or nil if the kernel or a seccomp profile refuses it.
var getRing = sync.OnceValue(func() *ring {
	r, _ := newRing()
	return r
})

// submitterThreadID is the thread that has submitted the write in flight, or 0.
var submitterThreadID atomic.Int64

func newRing() (*ring, error) {
	var parameters ringParameters
	fd, _, errno := syscall.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&parameters)), 0)
	if errno != 0 {
		return nil, errno
	}
	// The runtime polls only a descriptor that does not block.
	err := unix.SetNonblock(int(fd), true)
	file := os.NewFile(fd, "io_uring")
	if err != nil || parameters.features&featureNativeWorkers == 0 {
		return nil, errors.Join(errors.ErrUnsupported, file.Close())
	}
	// The array of submission indexes ends the queues. Its only element stays 0.
	queues, queuesErr := unix.Mmap(int(fd), 0, int(parameters.submissionOffsets.array)+4, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	entries, entriesErr := unix.Mmap(int(fd), submissionEntriesOffset, int(unsafe.Sizeof(submission{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err := errors.Join(queuesErr, entriesErr); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	getWord := func(offset uint32) *atomic.Uint32 { return (*atomic.Uint32)(unsafe.Pointer(&queues[offset])) }
	r := &ring{
		submission:     (*submission)(unsafe.Pointer(&entries[0])),
		submissionHead: getWord(parameters.submissionOffsets.head), submissionTail: getWord(parameters.submissionOffsets.tail),
		completionHead: getWord(parameters.completionOffsets.head), completionTail: getWord(parameters.completionOffsets.tail),
		completions: unsafe.Slice((*completion)(unsafe.Pointer(&queues[parameters.completionOffsets.entries])), parameters.completionCount),
	}
	r.advance = r.advanceWrite
	r.conn, err = file.SyscallConn()
	return r, err
}

// HasRing reports whether TryWriteDirect can succeed in this process.
func HasRing() bool { return getRing() != nil }

// TryWriteDirect writes data at offset of fd, which has O_DIRECT, and makes that range durable. No thread waits for the disk
// meanwhile. data must be on the heap. Unless isDone, the kernel could not start all of it without blocking, and the caller repeats
// the write in another way.
func TryWriteDirect(fd uintptr, data []byte, offset int64) (isDone bool, err error) {
	r := getRing()
	if r == nil || !r.isBusy.CompareAndSwap(false, true) {
		return false, nil
	}
	// Without RWF_NOWAIT, the kernel would pass a write that blocks to a thread that lacks the time slice of a SyncThread.
	*r.submission = submission{opcode: opcodeWrite, fd: int32(fd), offset: uint64(offset),
		address: uint64(uintptr(unsafe.Pointer(unsafe.SliceData(data)))), size: uint32(len(data)), flags: unix.RWF_DSYNC | unix.RWF_NOWAIT}
	r.isSubmitted = false
	if err := r.conn.Read(r.advance); err != nil {
		return true, err // The write may be in flight, so the ring stays busy.
	}
	runtime.KeepAlive(data)
	submitterThreadID.Store(0)
	result := int(r.result)
	r.isBusy.Store(false)
	switch errno := syscall.Errno(-result); {
	case result == len(data):
		ringWriteCount.Add(1)
		return true, nil
	case result >= 0, errno == syscall.EAGAIN, errno == syscall.EOPNOTSUPP, errno == syscall.EINTR, errno == syscall.ECANCELED:
		return false, nil
	default:
		return true, os.NewSyscallError("io_uring write", errno)
	}
}

// advanceWrite submits the write at its first call, and reports whether r.result is set.
func (r *ring) advanceWrite(fd uintptr) (isDone bool) {
	if !r.isSubmitted {
		r.isSubmitted = true
		tail := r.submissionTail.Add(1)
		submitterThreadID.Store(int64(unix.Gettid()))
		_, _, _ = syscall.RawSyscall6(unix.SYS_IO_URING_ENTER, fd, 1, 0, 0, 0, 0)
		if r.submissionHead.Load() != tail {
			r.submissionTail.Store(tail - 1)
			r.result = -int32(syscall.EAGAIN)
			return true
		}
	}
	head := r.completionHead.Load()
	if head == r.completionTail.Load() {
		return false
	}
	r.result = r.completions[head%uint32(len(r.completions))].result
	r.completionHead.Store(head + 1)
	return true
}

// isSubmitterThread reports whether the caller's thread must not wait for the disk. The kernel finishes a write of the
// ring on the thread that has submitted it, and cannot interrupt that wait to do so.
func isSubmitterThread() bool {
	threadID := submitterThreadID.Load()
	return threadID != 0 && threadID == int64(unix.Gettid())
}

// runOnOtherThread parks the caller's thread until run has returned.
func runOnOtherThread(run func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var group sync.WaitGroup
	group.Go(run)
	group.Wait()
}
