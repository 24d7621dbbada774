package deltastore

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/internal/base/durable"
)

// failStopFS is the file system that Pebble sees.
//
// It keeps write errors of the manifest, the markers and the directory from Pebble, which would panic
// or retry them in a busy loop, even inside pebble.Open. Such an error fails the store instead. From
// then on nothing reaches the disk, so it stays as a crash would have left it.
//
// Pebble holds no lock while it creates, writes or reads a table, so those calls may wait.
type failStopFS struct {
	vfs.FS
	status      *status
	directory   *directory
	monitor     *monitor
	pacer       *pacer
	beforeFlush func() error
}

func isTablePath(path string) bool { return strings.HasSuffix(path, tableSuffix) }

// runUnlessFailed returns the store's failure, or else the result of change.
func (fs *failStopFS) runUnlessFailed(change func() error) error {
	if failure := fs.status.getFailure(); failure != nil {
		return failure
	}
	return change()
}

// runOrFailStore is runUnlessFailed, except that an error fails the store, and is not returned.
func (fs *failStopFS) runOrFailStore(change func() error) error {
	if err := fs.runUnlessFailed(change); err != nil {
		fs.status.fail(err)
	}
	return nil
}

func (fs *failStopFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if isTablePath(name) {
		return fs.createTable(name, category)
	}
	file := vfs.NewMemFile(nil)
	err := fs.runOrFailStore(func() error {
		created, err := fs.FS.Create(name, category)
		if err != nil {
			return err
		}
		file = fs.directory.wrapCreatedFile(name, created)
		if fs.PathBase(name) != firstManifestName {
			return nil
		}
		// Pebble lets the marker of a new database become durable before the manifest's name.
		return durable.SyncDirectory(fs.FS, fs.PathDir(name))
	})
	return failStopFile{file, fs}, err
}

func (fs *failStopFS) createTable(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.monitor.delayAfterError()
	if err := fs.beforeFlush(); err != nil {
		fs.status.fail(err)
	}
	if failure := fs.status.getFailure(); failure != nil {
		return nil, failure
	}
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return tableFile{file, fs, name}, nil
}

func (fs *failStopFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if !isTablePath(name) {
		return fs.FS.Open(name, options...)
	}
	fs.monitor.delayAfterError()
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, classifyTableError(name, err)
	}
	return tableFile{file, fs, name}, nil
}

func (fs *failStopFS) OpenDir(name string) (vfs.File, error) {
	file, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return failStopFile{file, fs}, nil
}

func (fs *failStopFS) Remove(name string) error {
	if isTablePath(name) {
		return fs.runUnlessFailed(func() error { return fs.directory.removals.RemoveFile(fs.FS, name) })
	}
	return fs.runUnlessFailed(func() error { return fs.FS.Remove(name) })
}

func (fs *failStopFS) Rename(oldName, newName string) error {
	return fs.runUnlessFailed(func() error { return fs.FS.Rename(oldName, newName) })
}

func (fs *failStopFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.Remove(oldName); err != nil {
		return nil, err
	}
	return fs.Create(newName, category)
}

type failStopFile struct {
	vfs.File
	fs *failStopFS
}

func (f failStopFile) Write(data []byte) (int, error) {
	return len(data), f.fs.runOrFailStore(func() error {
		_, err := f.File.Write(data)
		return err
	})
}

func (f failStopFile) Sync() error     { return f.fs.runOrFailStore(f.File.Sync) }
func (f failStopFile) SyncData() error { return f.fs.runOrFailStore(f.File.SyncData) }

type tableFile struct {
	vfs.File
	fs   *failStopFS
	path string
}

func (f tableFile) Write(data []byte) (int, error) {
	if failure := f.fs.status.getFailure(); failure != nil {
		return 0, failure
	}
	f.fs.pacer.paceTableWrite()
	return f.File.Write(data)
}

func (f tableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fs.monitor.delayAfterError()
	size, err := f.File.ReadAt(buffer, offset)
	return size, classifyTableError(f.path, err)
}
