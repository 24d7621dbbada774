package osfs

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/telwick/telwick/internal/base/blockingio"
)

const (
	// directAlignment divides the offset, the size and the address of a direct write.
	directAlignment = 4096
	// maxDirectSize bounds the buffer of direct writes. Thread switches are a small part of a larger write's cost.
	maxDirectSize = 256 << 10
	// maxRingPause is the longest time since the start of the previous write after which the ring is used. A submission
	// updates the file's timestamp, and would hold its processor while that waits for the journal of a stalled disk.
	maxRingPause = 50 * time.Millisecond
	// A write of over maxFrequentRingSize that starts within minRingGap of the previous one's end is a sign of a saturated node. The
	// kernel thread that finishes a write of the ring would wait for its core, whereas a SyncThread preempts.
	minRingGap          = time.Millisecond
	maxFrequentRingSize = 8 << 10
	// directWriteTimeout bounds waitForDirectWrites.
	directWriteTimeout = time.Minute
)

// blockDeviceDirectory links each MAJOR:MINOR to its device. Tests replace it.
var blockDeviceDirectory = "/sys/dev/block"

// logFile is a file from OpenReadWrite. journal/decisions/direct-log.md compares its ways of writing.
type logFile struct {
	file
	fs       *fileSystem
	thread   *blockingio.SyncThread
	category vfs.DiskWriteCategory
	// direct is a second descriptor, with O_DIRECT. It is nil unless this is directWriter.file.
	direct atomic.Pointer[os.File]
}

// WriteAtAndSync implements durable.SyncWriter.
func (f *logFile) WriteAtAndSync(data []byte, offset int64) error {
	f.pacer.countLogWrite(len(data))
	defer runtime.KeepAlive(f.File)
	if isDone, err := f.fs.direct.tryWrite(f, data, offset); isDone {
		return err
	}
	if isDone, err := f.thread.TryWriteAndSync(f.Fd(), data, offset); isDone {
		return err
	}
	if _, err := f.File.WriteAt(data, offset); err != nil {
		return err
	}
	return f.SyncData()
}

func (f *logFile) Close() error {
	f.closeDirect()
	err := f.File.Close()
	if errors.Is(err, os.ErrClosed) {
		return err
	}
	return errors.Join(err, f.fs.releaseThread())
}

// openDirect leaves f.direct nil except on the file systems that overwrite a block in place, and without a thread.
func (f *logFile) openDirect() {
	var status unix.Statfs_t
	if unix.Fstatfs(int(f.Fd()), &status) != nil || (status.Type != unix.EXT4_SUPER_MAGIC && status.Type != unix.XFS_SUPER_MAGIC) || !blockingio.HasRing() {
		return
	}
	var fileStatus unix.Stat_t
	if unix.Fstat(int(f.Fd()), &fileStatus) != nil || mayBeStacked(fileStatus.Dev) {
		return
	}
	// The file may have been renamed.
	direct, err := os.OpenFile(fmt.Sprint("/proc/self/fd/", f.Fd()), os.O_WRONLY|unix.O_DIRECT, 0)
	if err != nil {
		return
	}
	f.direct.Store(direct)
	if unix.Flock(int(direct.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil { // See waitForDirectWrites.
		f.closeDirect()
		return
	}
	// A direct write would have to block to evict a cached page.
	_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
}

// mayBeStacked reports whether a block device may pass its writes to others. Linux's RAID 1 and 10 ignore a mirror's refusal
// of a write with RWF_NOWAIT, which the ring uses, so an acknowledged batch could reach only one mirror.
func mayBeStacked(device uint64) bool {
	path := fmt.Sprintf("%s/%d:%d", blockDeviceDirectory, unix.Major(device), unix.Minor(device))
	if _, err := os.Stat(path + "/partition"); err == nil {
		path += "/.." // The kernel resolves the link first.
	}
	lowerDevices, err := os.ReadDir(path + "/slaves")
	return err != nil || len(lowerDevices) > 0
}

// waitForDirectWrites waits for the lock of another direct descriptor of the file. A write of the ring keeps that lock
// after its process was killed, and could otherwise reach the disk after a newer batch at the same offset.
func waitForDirectWrites(fd uintptr) error {
	for deadline := time.Now().Add(directWriteTimeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if err := unix.Flock(int(fd), unix.LOCK_SH|unix.LOCK_NB); !errors.Is(err, unix.EWOULDBLOCK) {
			_ = unix.Flock(int(fd), unix.LOCK_UN) // A file system without locks gets no direct writes.
			return nil
		}
	}
	return fmt.Errorf("a write of another process has not finished within %v", directWriteTimeout)
}

func (f *logFile) closeDirect() {
	if direct := f.direct.Swap(nil); direct != nil {
		_ = direct.Close() // Every write has reported its own result.
	}
}

// directWriter writes whole blocks of the newest log file past the page cache.
type directWriter struct {
	// isBusy guards the other fields.
	isBusy atomic.Bool
	file   *logFile
	buffer []byte
	// startTime and endTime are those of the previous write.
	startTime, endTime time.Time
}

// tryWrite is WriteAtAndSync. Unless isDone, the caller repeats the write through the page cache.
func (w *directWriter) tryWrite(f *logFile, data []byte, offset int64) (isDone bool, err error) {
	isAligned := len(data) > 0 && len(data)%directAlignment == 0 && offset%directAlignment == 0
	if !isAligned || f.category != LogWrite || !w.isBusy.CompareAndSwap(false, true) {
		return false, nil
	}
	defer w.isBusy.Store(false)
	if w.file != f {
		if w.file != nil {
			w.file.closeDirect()
		}
		w.file = f
		f.openDirect()
	}
	direct := f.direct.Load()
	if direct == nil || len(data) > maxDirectSize {
		return false, nil
	}
	defer runtime.KeepAlive(direct)
	if w.buffer == nil {
		buffer := make([]byte, maxDirectSize+directAlignment)
		w.buffer = buffer[-uintptr(unsafe.Pointer(&buffer[0]))%directAlignment:]
	}
	data = w.buffer[:copy(w.buffer, data)]
	now := time.Now()
	defer func() { w.startTime, w.endTime = now, time.Now() }()
	if now.Sub(w.startTime) < maxRingPause && (now.Sub(w.endTime) >= minRingGap || len(data) <= maxFrequentRingSize) {
		isDone, err = blockingio.TryWriteDirect(direct.Fd(), data, offset)
	}
	if !isDone {
		// A write through the page cache would leave a page that stops the next use of the ring.
		isDone, err = f.thread.TryWriteAndSync(direct.Fd(), data, offset)
	}
	if errors.Is(err, syscall.EINVAL) { // The disk has larger blocks.
		f.closeDirect()
		return false, nil
	}
	return isDone, err
}
