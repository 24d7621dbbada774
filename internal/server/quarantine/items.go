package quarantine

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/internal/base/durable"
	"github.com/telwick/telwick/internal/base/limits"
)

// item is a quarantined state or replica. Its erasure first commits a remainder, which holds its lost writes.
type item interface {
	// getPath returns the path that an operator reads or deletes, and getRemainderPath that after the erasure.
	getPath() string
	getRemainderPath() string
	// getStem returns the prefix of the remainder's paths, which identifies the item.
	getStem() string
	// getTime returns when the data was quarantined.
	getTime() time.Time
	hasRemainder() bool
	open(ctx context.Context) (recordSource, error)
	removeOriginals() error
	removeRemainder() error
}

// listItems ignores the files whose names no node has chosen.
func (e *Eraser) listItems() ([]item, error) {
	states, err := e.listStates()
	if err != nil {
		return nil, err
	}
	replicas, err := e.listReplicas()
	return append(states, replicas...), err
}

// listNames returns the sorted entries of a directory, which may be absent.
func listNames(fs vfs.FS, directory string) ([]string, error) {
	names, err := fs.List(directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	slices.Sort(names)
	return names, err
}

// removePaths durably removes the files or directories at paths, which are in directory and may be absent.
func removePaths(fs vfs.FS, directory string, paths ...string) error {
	for _, path := range paths {
		if err := fs.RemoveAll(path); err != nil {
			return err
		}
	}
	return durable.SyncDirectory(fs, directory)
}

// checkFreeSpace returns an error if size more bytes in directory would take a part of the disk's reserve.
func checkFreeSpace(fs vfs.FS, directory string, size uint64) error {
	usage, err := fs.GetDiskUsage(directory)
	if reserve := limits.ComputeDiskReserve(usage.TotalBytes); err == nil && usage.AvailBytes < reserve+size {
		return fmt.Errorf("%w: %d more bytes are needed, and %d are free, of which %d are reserved", syscall.ENOSPC, size, usage.AvailBytes, reserve)
	}
	return nil
}
