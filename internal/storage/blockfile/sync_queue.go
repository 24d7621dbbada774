package blockfile

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/internal/base/chanlock"
	"github.com/telwick/telwick/internal/base/wakeup"
)

// SyncQueue holds finished files that are readable and not yet durable. It is safe for concurrent use.
type SyncQueue struct {
	files *Set
	added wakeup.Signal
	// syncLock is held from taking handles until they are durable, and guards failure.
	syncLock chanlock.Lock
	failure  error

	mutex   sync.Mutex
	handles []vfs.File
	// count includes the files that are being synced.
	count atomic.Int32
}

// NewSyncQueue returns an empty queue for files of the set.
func (s *Set) NewSyncQueue() *SyncQueue {
	return &SyncQueue{files: s, added: wakeup.NewSignal(), syncLock: chanlock.New()}
}

func (q *SyncQueue) add(handle vfs.File) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.handles = append(q.handles, handle)
	q.count.Add(1)
	q.added.Notify()
}

// Added signals a new file. It has one consumer.
func (q *SyncQueue) Added() <-chan struct{} { return q.added }

// Len returns the number of files that are not durable.
func (q *SyncQueue) Len() int { return int(q.count.Load()) }

// Sync makes every file that was added before the call durable. An error is permanent.
func (q *SyncQueue) Sync() error {
	q.syncLock.Lock()
	defer q.syncLock.Unlock()
	q.mutex.Lock()
	handles := q.handles
	q.handles = nil
	q.mutex.Unlock()
	if len(handles) > 0 {
		q.failure = cmp.Or(q.failure, q.files.syncAndClose(handles...))
		q.count.Add(-int32(len(handles)))
	}
	if q.failure != nil {
		return fmt.Errorf("sync ingested files: %w", q.failure)
	}
	return nil
}
