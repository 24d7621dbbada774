package identity

import (
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// reservedFileCount is how many saves succeed if another program takes every inode that they free.
const reservedFileCount = 16

// inodeReserve keeps empty files, which become temporary files while the disk has no free inode. A node that cannot
// save admits no restarted peer. Each save frees the inode of the file that it replaces, which refills the reserve.
// It is safe for concurrent use.
type inodeReserve struct {
	fs        vfs.FS
	directory string
	isFull    atomic.Bool
}

func (r *inodeReserve) getPath(index int) string {
	return r.fs.PathJoin(r.directory, fmt.Sprint("reserved-", index))
}

// createFile creates or replaces path, which is in r.directory, so that one sync covers both names of a reserved file.
func (r *inodeReserve) createFile(path string) (vfs.File, error) {
	file, err := r.fs.Create(path, vfs.WriteCategoryUnspecified)
	for index := 0; errors.Is(err, syscall.ENOSPC) && index < reservedFileCount; index++ {
		if info, statErr := r.fs.Stat(r.getPath(index)); statErr != nil || info.Size() > 0 {
			continue
		}
		if reused, reuseErr := r.fs.ReuseForWrite(r.getPath(index), path, vfs.WriteCategoryUnspecified); reuseErr == nil {
			r.isFull.Store(false)
			return reused, nil
		}
	}
	return file, err
}

// refill creates the missing files. After a failure, the next call tries again.
func (r *inodeReserve) refill() {
	if r.isFull.Swap(true) {
		return
	}
	for index := range reservedFileCount {
		if _, err := r.fs.Stat(r.getPath(index)); !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		file, err := r.fs.Create(r.getPath(index), vfs.WriteCategoryUnspecified)
		if err != nil || file.Close() != nil {
			r.isFull.Store(false)
			return
		}
	}
}
