package diskmonitor

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/internal/base/durable"
)

// watchedFS reports the operations that write to the disk. Reads pass through unchanged.
type watchedFS struct {
	vfs.FS
	monitor *Monitor
}

func (fs watchedFS) Unwrap() vfs.FS { return fs.FS }

func (fs watchedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer fs.monitor.beginOperation().Add(-1)
	return fs.watchFile(fs.FS.Create(name, category))
}

func (fs watchedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	defer fs.monitor.beginOperation().Add(-1)
	return fs.watchFile(fs.FS.OpenReadWrite(name, category, options...))
}

func (fs watchedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer fs.monitor.beginOperation().Add(-1)
	return fs.watchFile(fs.FS.ReuseForWrite(oldName, newName, category))
}

func (fs watchedFS) OpenDir(name string) (vfs.File, error) {
	return fs.watchFile(fs.FS.OpenDir(name))
}

func (fs watchedFS) Rename(oldName, newName string) error {
	defer fs.monitor.beginOperation().Add(-1)
	return fs.FS.Rename(oldName, newName)
}

func (fs watchedFS) watchFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &watchedFile{File: file, monitor: fs.monitor}, nil
}

type watchedFile struct {
	vfs.File
	monitor *Monitor
	// writtenBytes counts the calls of Write and WriteAt.
	writtenBytes atomic.Int64
}

func (f *watchedFile) admitWrite(data []byte) error {
	f.monitor.writtenBytes.Add(float64(len(data)))
	size := int64(len(data))
	return f.monitor.space.admitWrite(size, f.writtenBytes.Add(size))
}

func (f *watchedFile) Write(data []byte) (int, error) {
	defer f.monitor.beginOperation().Add(-1)
	if err := f.admitWrite(data); err != nil {
		return 0, err
	}
	return f.File.Write(data)
}

func (f *watchedFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.monitor.beginOperation().Add(-1)
	if err := f.admitWrite(data); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

// WriteAtAndSync implements durable.SyncWriter.
func (f *watchedFile) WriteAtAndSync(data []byte, offset int64) error {
	f.monitor.writtenBytes.Add(float64(len(data)))
	_ = f.monitor.space.admitWrite(int64(len(data)), 0) // The log may use the last bytes.
	return f.timeSync(func() error { return durable.WriteAt(f.File, data, offset) })
}

func (f *watchedFile) Preallocate(offset, length int64) error {
	defer f.monitor.beginOperation().Add(-1)
	return f.File.Preallocate(offset, length)
}

func (f *watchedFile) SyncTo(length int64) (bool, error) {
	defer f.monitor.beginOperation().Add(-1)
	return f.File.SyncTo(length)
}

func (f *watchedFile) Sync() error     { return f.timeSync(f.File.Sync) }
func (f *watchedFile) SyncData() error { return f.timeSync(f.File.SyncData) }

func (f *watchedFile) timeSync(sync func() error) error {
	defer f.monitor.beginOperation().Add(-1)
	start := time.Now()
	err := sync()
	f.monitor.syncDuration.Observe(time.Since(start).Seconds())
	return err
}
