package durable

import (
	"errors"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// RemovalQueue holds the files whose removal has failed. Their paths must never be used again.
// The zero value is empty. It is safe for concurrent use.
type RemovalQueue struct {
	mutex sync.Mutex
	paths []string
}

// RemoveFile queues path if it cannot be removed. A missing file is no error.
func (q *RemovalQueue) RemoveFile(fs vfs.FS, path string) error {
	err := fs.Remove(path)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.paths = slices.DeleteFunc(q.paths, func(queued string) bool { return queued == path })
	if err == nil || errors.Is(err, os.ErrNotExist) {
		return nil
	}
	q.paths = append(q.paths, path)
	return err
}

// RetryRemovals tries each queued file once, and returns the last error.
func (q *RemovalQueue) RetryRemovals(fs vfs.FS) (lastErr error) {
	q.mutex.Lock()
	paths := slices.Clone(q.paths)
	q.mutex.Unlock()
	for _, path := range paths {
		if err := q.RemoveFile(fs, path); err != nil {
			lastErr = err
		}
	}
	return lastErr
}

// IsEmpty reports whether no file waits for a retry.
func (q *RemovalQueue) IsEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.paths) == 0
}
