package simdisk

import (
	"io"
	"io/fs"
	"path"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// file is an open file or directory.
type file struct {
	disk       *Disk
	path       string
	isWritable bool
	offset     int64
	// node is nil after Close. Disk.mu guards it.
	node *inode
}

// withLock runs operation unless the file is closed.
func (f *file) withLock(operation func() error) error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if f.node == nil {
		return &fs.PathError{Op: "use", Path: f.path, Err: fs.ErrClosed}
	}
	return operation()
}

func (f *file) Close() error {
	return f.withLock(func() error {
		f.node = nil
		return nil
	})
}

func (f *file) Read(buffer []byte) (int, error) {
	count, err := f.ReadAt(buffer, f.offset)
	f.offset += int64(count)
	if count > 0 {
		return count, nil
	}
	return 0, err
}

func (f *file) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.withLock(func() error {
		if f.node.isDirectory() {
			return newPathError("read", f.path, syscall.EISDIR)
		}
		count = copy(buffer, f.node.cached[min(int(offset), len(f.node.cached)):])
		if count < len(buffer) {
			return io.EOF
		}
		return nil
	})
	return count, err
}

func (f *file) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.offset)
	f.offset += int64(count)
	return count, err
}

// WriteAt writes the prefix of data that fits on a disk that Fill has filled.
func (f *file) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.withLock(func() error {
		if !f.isWritable {
			return newPathError("write", f.path, syscall.EBADF)
		}
		count = len(data)
		if f.disk.foreignSize > 0 {
			count = min(count, max(0, len(f.node.cached)+int(f.disk.getFreeSizeLocked()-offset)))
		}
		if count > 0 {
			f.node.write(data[:count], int(offset))
		}
		if count < len(data) {
			return newPathError("write", f.path, syscall.ENOSPC)
		}
		return nil
	})
	return count, err
}

func (f *file) Sync() error {
	return f.withLock(func() error {
		d := f.disk
		if len(f.node.dirtyPages) > 0 && d.shouldFailSync != nil && d.shouldFailSync(f.path, len(f.node.dirtyPages)) {
			f.node.writeBack(func() bool { return d.random.IntN(4) == 0 })
			return newPathError("sync", f.path, syscall.EIO)
		}
		f.node.sync()
		return nil
	})
}

func (f *file) Stat() (info vfs.FileInfo, err error) {
	err = f.withLock(func() error {
		info = fileInfo{name: path.Base(f.path), size: int64(len(f.node.cached)), modTime: f.node.modTime, isDirectory: f.node.isDirectory()}
		return nil
	})
	return info, err
}

func (f *file) SyncData() error                         { return f.Sync() }
func (*file) SyncTo(int64) (isFullSync bool, err error) { return false, nil }
func (*file) Preallocate(_, _ int64) error              { return nil }
func (*file) Prefetch(_, _ int64) error                 { return nil }
func (*file) Fd() uintptr                               { return vfs.InvalidFd }

type fileInfo struct {
	name        string
	size        int64
	modTime     time.Time
	isDirectory bool
}

func (i fileInfo) Name() string         { return i.name }
func (i fileInfo) Size() int64          { return i.size }
func (i fileInfo) ModTime() time.Time   { return i.modTime }
func (i fileInfo) IsDir() bool          { return i.isDirectory }
func (fileInfo) Sys() any               { return nil }
func (fileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }

func (i fileInfo) Mode() fs.FileMode {
	if i.isDirectory {
		return fs.ModeDir | 0o700
	}
	return 0o600
}
