package osfs

import (
	"encoding/binary"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/telwick/telwick/internal/base/experiment"
)

var prototypes [2]prototypeState
var wasBuffered bool

type prototypeState struct {
	file          *logFile
	fd            int
	buffer        []byte
	context       uintptr
	event         *os.File
	eventFD       int
	conn          syscall.RawConn
	request       [8]uint64
	requests      [1]uintptr
	result        [4]int64
	parameters    [30]uint32
	queues, entry []byte
}

func (f *logFile) WriteAt(p []byte, offset int64) (int, error) {
	if experiment.Has("raw") && len(p) == 32 {
		size, _, _ := syscall.RawSyscall6(unix.SYS_PWRITE64, f.Fd(), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), uintptr(offset), 0, 0)
		return int(size), nil
	}
	return f.file.WriteAt(p, offset)
}

func getRingWord(offset uint32) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&prototypes[1].queues[offset]))
}

func (f *logFile) tryPrototype(data []byte, offset int64) bool {
	isThreadMode, isAIOMode, isUringMode := experiment.Has("thread"), experiment.Has("aio"), experiment.Has("uring")
	if !(isThreadMode || isAIOMode || isUringMode) {
		wasBuffered = true
		return false
	}
	if len(data) == 0 || len(data)%4096 != 0 || offset%4096 != 0 || len(data) > 1<<20 {
		return false
	}
	p := &prototypes[0]
	if isUringMode {
		p = &prototypes[1]
	}
	if wasBuffered {
		wasBuffered = false
		_ = unix.Fadvise(int(f.Fd()), offset&^(2<<20-1), 2<<20, unix.FADV_DONTNEED)
	}
	if p.buffer == nil {
		p.buffer = make([]byte, 1<<20)
		p.eventFD, _ = unix.Eventfd(0, unix.EFD_NONBLOCK)
		if isUringMode {
			p.parameters[2] = 1 << 8
			fd, _, _ := syscall.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&p.parameters)), 0)
			p.eventFD = int(fd)
			_ = unix.SetNonblock(p.eventFD, true)
			p.queues, _ = unix.Mmap(p.eventFD, 0, 4096, 3, unix.MAP_SHARED)
			p.entry, _ = unix.Mmap(p.eventFD, 0x10000000, 64, 3, unix.MAP_SHARED)
		}
		_, _, _ = syscall.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&p.context)), 0)
		p.event = os.NewFile(uintptr(p.eventFD), "event")
		p.conn, _ = p.event.SyscallConn()
	}
	if p.file != f {
		if p.file != nil {
			_ = unix.Close(p.fd)
		}
		p.file = f
		p.fd, _ = unix.Open(fmt.Sprint("/proc/self/fd/", f.Fd()), unix.O_WRONLY|unix.O_DIRECT, 0)
		_ = unix.Fadvise(p.fd, 0, 0, unix.FADV_DONTNEED)
	}
	data = p.buffer[:copy(p.buffer, data)]
	if isThreadMode {
		isDone, err := f.thread.TryWriteAndSync(uintptr(p.fd), data, offset)
		return isDone && err == nil
	}
	isSubmitted, size := false, int64(-1)
	_ = p.conn.Read(func(uintptr) bool {
		switch {
		case !isSubmitted && isUringMode:
			isSubmitted = true
			p.entry[0] = 23
			binary.LittleEndian.PutUint32(p.entry[4:], uint32(p.fd))
			binary.LittleEndian.PutUint64(p.entry[8:], uint64(offset))
			binary.LittleEndian.PutUint64(p.entry[16:], uint64(uintptr(unsafe.Pointer(&data[0]))))
			binary.LittleEndian.PutUint32(p.entry[24:], uint32(len(data)))
			binary.LittleEndian.PutUint32(p.entry[28:], unix.RWF_DSYNC)
			getRingWord(p.parameters[11]).Add(1)
			_, _, errno := syscall.RawSyscall6(unix.SYS_IO_URING_ENTER, uintptr(p.eventFD), 1, 0, 0, 0, 0)
			return errno != 0
		case !isSubmitted:
			isSubmitted = true
			p.request = [8]uint64{0, (unix.RWF_DSYNC | unix.RWF_NOWAIT) << 32, 1 | uint64(p.fd)<<32, uint64(uintptr(unsafe.Pointer(&data[0]))), uint64(len(data)), uint64(offset), 0, 1 | uint64(p.eventFD)<<32}
			p.requests[0] = uintptr(unsafe.Pointer(&p.request))
			_, _, errno := syscall.RawSyscall(unix.SYS_IO_SUBMIT, p.context, 1, uintptr(unsafe.Pointer(&p.requests)))
			return errno != 0
		case isUringMode:
			head := getRingWord(p.parameters[20])
			if head.Load() == getRingWord(p.parameters[21]).Load() {
				return false
			}
			size = int64(int32(getRingWord(p.parameters[25] + 16*(head.Load()&getRingWord(p.parameters[22]).Load()) + 8).Load()))
			head.Add(1)
			return true
		}
		count, _, _ := syscall.RawSyscall6(unix.SYS_IO_GETEVENTS, p.context, 0, 1, uintptr(unsafe.Pointer(&p.result)), 0, 0)
		size = p.result[2]
		return count == 1
	})
	runtime.KeepAlive(data)
	if size != int64(len(data)) {
		fmt.Fprintln(os.Stderr, "prototype write failed", size)
		p.file = &logFile{}
	}
	return size == int64(len(data))
}
