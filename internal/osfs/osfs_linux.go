package osfs

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// The runtime exports these two for other packages, and promises to keep their signatures.

//go:linkname enterBlockingCall runtime.entersyscallblock
func enterBlockingCall()

//go:linkname exitCall runtime.exitsyscall
func exitCall()

// callBlocking makes a system call without a processor. The stack must not grow in between.
//
//go:nosplit
//go:norace
//go:uintptrescapes
func callBlocking(number, a1, a2, a3 uintptr) syscall.Errno {
	for {
		enterBlockingCall()
		_, _, errno := syscall.RawSyscall6(number, a1, a2, a3, 0, 0, 0)
		exitCall()
		if errno != syscall.EINTR {
			return errno
		}
	}
}

// New returns the file system.
func New() vfs.FS { return &fileSystem{FS: vfs.Default} }

type fileSystem struct {
	vfs.FS

	mu sync.Mutex
	// thread runs while logFileCount is positive.
	thread       *syncThread
	logFileCount int
}

func (fs *fileSystem) Unwrap() vfs.FS { return fs.FS }

func (fs *fileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return wrapFile(fs.FS.Create(name, category))
}

// OpenReadWrite is how the Raft log opens its files, so their syncs get the dedicated thread.
func (fs *fileSystem) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	inner, err := fs.FS.OpenReadWrite(name, category, options...)
	if err != nil {
		return nil, err
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.thread == nil {
		if fs.thread, err = startSyncThread(); err != nil {
			return nil, errors.Join(err, inner.Close())
		}
	}
	fs.logFileCount++
	return &logFile{file: file{inner}, fs: fs, thread: fs.thread}, nil
}

func (fs *fileSystem) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return wrapFile(fs.FS.ReuseForWrite(oldName, newName, category))
}

func (fs *fileSystem) OpenDir(name string) (vfs.File, error) { return wrapFile(fs.FS.OpenDir(name)) }

// Remove can take many milliseconds, to free the pages and blocks of a large file.
func (fs *fileSystem) Remove(name string) error {
	path, err := syscall.BytePtrFromString(name)
	workingDirectory := unix.AT_FDCWD
	if err == nil && callBlocking(unix.SYS_UNLINKAT, uintptr(workingDirectory), uintptr(unsafe.Pointer(path)), 0) == 0 {
		return nil
	}
	// This removes a directory, or returns the usual error.
	return fs.FS.Remove(name)
}

type file struct{ vfs.File }

func wrapFile(inner vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return file{inner}, nil
}

func (f file) Sync() error     { return f.sync(unix.SYS_FSYNC, "fsync") }
func (f file) SyncData() error { return f.sync(unix.SYS_FDATASYNC, "fdatasync") }

func (f file) sync(number uintptr, name string) error {
	defer runtime.KeepAlive(f.File)
	if errno := callBlocking(number, f.Fd(), 0, 0); errno != 0 {
		return os.NewSyscallError(name, errno)
	}
	return nil
}

type logFile struct {
	file
	fs     *fileSystem
	thread *syncThread
}

func (f *logFile) SyncData() error {
	defer runtime.KeepAlive(f.File)
	if isDone, err := f.thread.trySync(f.Fd()); isDone {
		return err
	}
	return f.file.SyncData()
}

func (f *logFile) Close() error {
	err := f.File.Close()
	if errors.Is(err, os.ErrClosed) {
		return err
	}
	return errors.Join(err, f.fs.releaseThread())
}

func (fs *fileSystem) releaseThread() error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.logFileCount--; fs.logFileCount > 0 {
		return nil
	}
	thread := fs.thread
	fs.thread = nil
	return thread.stop()
}
