package virtualcluster

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// OverwriteFiles replaces bytes at offset in each file of directory that is long enough.
func OverwriteFiles(t *testing.T, fs vfs.FS, directory string, offset int64) {
	names, err := fs.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		path := fs.PathJoin(directory, name)
		info, err := fs.Stat(path)
		require.NoError(t, err)
		if info.IsDir() {
			OverwriteFiles(t, fs, path, offset)
		} else if info.Size() > offset {
			file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = io.NewOffsetWriter(file, offset).Write(bytes.Repeat([]byte{0xa5}, 64))
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
	}
}

// StateCorruptions holds damage for which a node quarantines its whole state.
var StateCorruptions = map[string]func(*testing.T, vfs.FS){
	"log":              func(t *testing.T, fs vfs.FS) { OverwriteFiles(t, fs, "/data/v1/log", 100) },
	"log header":       func(t *testing.T, fs vfs.FS) { OverwriteFiles(t, fs, "/data/v1/log", 0) },
	"store":            func(t *testing.T, fs vfs.FS) { OverwriteFiles(t, fs, "/data/v1/store", 20) },
	"store headers":    func(t *testing.T, fs vfs.FS) { OverwriteFiles(t, fs, "/data/v1/store", 0) },
	"identity":         func(t *testing.T, fs vfs.FS) { OverwriteFiles(t, fs, "/data/v1/member", 0) },
	"missing log":      func(t *testing.T, fs vfs.FS) { require.NoError(t, fs.RemoveAll("/data/v1/log")) },
	"missing store":    func(t *testing.T, fs vfs.FS) { require.NoError(t, fs.RemoveAll("/data/v1/store")) },
	"missing identity": func(t *testing.T, fs vfs.FS) { require.NoError(t, fs.Remove("/data/v1/member/identity")) },
}

// Disk is an in-memory disk of 100 GiB whose faults a test switches on and off.
type Disk struct {
	vfs.FS
	// IsFull leaves less than the reserve, and HasNoSpace not one byte.
	IsFull, HasNoSpace, HasNoInodes atomic.Bool
	FailsWrites, IsStalled, IsSlow  atomic.Bool
	// SyncDelay holds a time.Duration.
	SyncDelay atomic.Int64
}

// NewDisk returns an empty disk without faults.
func NewDisk() *Disk {
	disk := &Disk{}
	disk.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		for operation.Kind == errorfs.OpFileSyncData && strings.Contains(operation.Path, "/log/") && disk.IsStalled.Load() {
			time.Sleep(100 * time.Millisecond)
		}
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && disk.FailsWrites.Load() {
			return errorfs.ErrInjected
		}
		if (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) && disk.HasNoSpace.Load() {
			return syscall.ENOSPC
		}
		if operation.Kind == errorfs.OpFileSyncData && disk.IsSlow.Load() {
			time.Sleep(80 * time.Millisecond)
		}
		if operation.Kind == errorfs.OpFileSyncData {
			time.Sleep(time.Duration(disk.SyncDelay.Load()))
		}
		return nil
	}))
	return disk
}

// GetDiskUsage implements vfs.FS.
func (d *Disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.HasNoSpace.Load() {
		return vfs.DiskUsage{TotalBytes: 100 << 30}, nil
	}
	if d.IsFull.Load() {
		return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 500 << 20}, nil
	}
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 50 << 30}, nil
}

// ListNames returns the files of directory whose names contain namePart.
func ListNames(t *testing.T, fs vfs.FS, directory, namePart string) (matching []string) {
	names, err := fs.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		if strings.Contains(name, namePart) {
			matching = append(matching, name)
		}
	}
	return matching
}

// CountInodes reports no free inode while HasNoInodes is set.
func (d *Disk) CountInodes() (totalCount, freeCount uint64) {
	if d.HasNoInodes.Load() {
		return 20_000, 0
	}
	return 20_000, 10_000
}

// CopyDisk returns a copy of the disk of a stopped node.
func (c *Cluster) CopyDisk(node *Node) *Disk {
	disk := NewDisk()
	_, err := vfs.Clone(node.Disk, disk, "/data", "/data")
	require.NoError(c, err)
	return disk
}

// FindFilesWith returns the paths at or under path whose files contain value.
func FindFilesWith(t *testing.T, fs vfs.FS, path string, value []byte) (paths []string) {
	info, err := fs.Stat(path)
	require.NoError(t, err)
	if info.IsDir() {
		for _, name := range ListNames(t, fs, path, "") {
			paths = append(paths, FindFilesWith(t, fs, fs.PathJoin(path, name), value)...)
		}
		return paths
	}
	file, err := fs.Open(path)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	if bytes.Contains(content, value) {
		return []string{path}
	}
	return nil
}
