package simdisk

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func newPathError(operation, name string, cause syscall.Errno) error {
	return &fs.PathError{Op: operation, Path: name, Err: cause}
}

func splitPath(name string) []string {
	return strings.FieldsFunc(path.Clean("/"+name), func(character rune) bool { return character == '/' })
}

// findLocked returns the inode at name and its directory. Either is nil if it does not exist.
func (d *Disk) findLocked(name string) (parent, node *inode) {
	node = d.root
	for _, element := range splitPath(name) {
		if node == nil || !node.isDirectory() {
			return nil, nil
		}
		parent, node = node, node.getEntries()[element]
	}
	return parent, node
}

type openMode int

const (
	readOnly openMode = iota
	createIfAbsent
	replaceExisting
)

func (d *Disk) open(name string, mode openMode) (vfs.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	parent, node := d.findLocked(name)
	if parent != nil && (mode == replaceExisting || (mode == createIfAbsent && node == nil)) {
		node = newFile()
		parent.beginChange()[path.Base(name)] = node
	}
	if node == nil {
		return nil, newPathError("open", name, syscall.ENOENT)
	}
	return &file{disk: d, node: node, path: name, isWritable: mode != readOnly}, nil
}

// Create implements vfs.FS.
func (d *Disk) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	return d.open(name, replaceExisting)
}

// Open implements vfs.FS.
func (d *Disk) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	return d.open(name, readOnly)
}

// OpenReadWrite implements vfs.FS.
func (d *Disk) OpenReadWrite(name string, _ vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return d.open(name, createIfAbsent)
}

// OpenDir implements vfs.FS.
func (d *Disk) OpenDir(name string) (vfs.File, error) { return d.open(name, readOnly) }

// ReuseForWrite implements vfs.FS.
func (d *Disk) ReuseForWrite(oldName, newName string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return d.open(newName, createIfAbsent)
}

// Link implements vfs.FS.
func (d *Disk) Link(oldName, newName string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, node := d.findLocked(oldName)
	newParent, existing := d.findLocked(newName)
	switch {
	case node == nil || newParent == nil:
		return newPathError("link", oldName, syscall.ENOENT)
	case existing != nil:
		return newPathError("link", newName, syscall.EEXIST)
	}
	newParent.beginChange()[path.Base(newName)] = node
	return nil
}

// Rename implements vfs.FS. A rename between directories syncs both, which keeps it atomic.
func (d *Disk) Rename(oldName, newName string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	oldParent, node := d.findLocked(oldName)
	newParent, existing := d.findLocked(newName)
	switch {
	case node == nil || newParent == nil:
		return newPathError("rename", oldName, syscall.ENOENT)
	case existing != nil && len(existing.getEntries()) > 0:
		return newPathError("rename", newName, syscall.ENOTEMPTY)
	}
	delete(oldParent.beginChange(), path.Base(oldName))
	newParent.getEntries()[path.Base(newName)] = node
	if oldParent != newParent {
		oldParent.sync()
		newParent.sync()
	}
	return nil
}

// Remove implements vfs.FS.
func (d *Disk) Remove(name string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	parent, node := d.findLocked(name)
	switch {
	case node == nil:
		return newPathError("remove", name, syscall.ENOENT)
	case len(node.getEntries()) > 0:
		return newPathError("remove", name, syscall.ENOTEMPTY)
	}
	delete(parent.beginChange(), path.Base(name))
	return nil
}

// RemoveAll implements vfs.FS.
func (d *Disk) RemoveAll(name string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if parent, node := d.findLocked(name); node != nil {
		delete(parent.beginChange(), path.Base(name))
	}
	return nil
}

// MkdirAll implements vfs.FS.
func (d *Disk) MkdirAll(name string, _ fs.FileMode) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	node := d.root
	for _, element := range splitPath(name) {
		if node.getEntries()[element] == nil {
			node.beginChange()[element] = newDirectory()
		}
		node = node.getEntries()[element]
		if !node.isDirectory() {
			return newPathError("mkdir", name, syscall.ENOTDIR)
		}
	}
	return nil
}

// Lock implements vfs.FS.
func (d *Disk) Lock(name string) (io.Closer, error) {
	if _, err := d.open(name, createIfAbsent); err != nil {
		return nil, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.lockedPaths[name] {
		return nil, newPathError("lock", name, syscall.EAGAIN)
	}
	d.lockedPaths[name] = true
	return fileLock{d, name}, nil
}

type fileLock struct {
	disk *Disk
	path string
}

func (l fileLock) Close() error {
	l.disk.mu.Lock()
	defer l.disk.mu.Unlock()
	delete(l.disk.lockedPaths, l.path)
	return nil
}

// List implements vfs.FS.
func (d *Disk) List(name string) ([]string, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, node := d.findLocked(name)
	switch {
	case node == nil:
		return nil, newPathError("open", name, syscall.ENOENT)
	case !node.isDirectory():
		return nil, newPathError("open", name, syscall.ENOTDIR)
	}
	return slices.Collect(maps.Keys(node.getEntries())), nil
}

// Stat implements vfs.FS.
func (d *Disk) Stat(name string) (vfs.FileInfo, error) {
	handle, err := d.open(name, readOnly)
	if err != nil {
		return nil, err
	}
	info, err := handle.Stat()
	return info, errors.Join(err, handle.Close())
}

// GetDiskUsage implements vfs.FS.
func (d *Disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	freeSize := d.getFreeSizeLocked()
	return vfs.DiskUsage{TotalBytes: uint64(d.totalSize), AvailBytes: uint64(freeSize), UsedBytes: uint64(d.totalSize - freeSize)}, nil
}

// PathBase implements vfs.FS.
func (*Disk) PathBase(name string) string { return path.Base(name) }

// PathJoin implements vfs.FS.
func (*Disk) PathJoin(elements ...string) string { return path.Join(elements...) }

// PathDir implements vfs.FS.
func (*Disk) PathDir(name string) string { return path.Dir(name) }

// Unwrap implements vfs.FS.
func (*Disk) Unwrap() vfs.FS { return nil }
