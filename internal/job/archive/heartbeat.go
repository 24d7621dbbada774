package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/base/chanlock"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/job/blob"
)

var heartbeatName = regexp.MustCompile(`^segment-(\d{4})\.alive-\w+$`)

func formatHeartbeatPrefix(index int) string {
	return fmt.Sprintf("%s%04d.alive-", segmentManifestPrefix, index)
}

// heartbeat shows that a process of a segment is alive, with an empty file that it keeps replacing by one of
// another name. A process that is killed leaves the last one behind. No safety property depends on it.
type heartbeat struct {
	store  blob.Store
	prefix string
	cancel context.CancelFunc
	loop   sync.WaitGroup

	mutex chanlock.Lock
	// name is that of the latest file.
	name string
	// obsoleteName, unless empty, is that of another file which the process may have created.
	obsoleteName string
}

// startHeartbeat returns once the first file exists. The caller must stop the result.
func startHeartbeat(ctx context.Context, store blob.Store, index int, interval time.Duration) (*heartbeat, error) {
	h := &heartbeat{store: store, mutex: chanlock.New(), prefix: formatHeartbeatPrefix(index)}
	// A cancelled request could still create its file.
	requestCtx := context.WithoutCancel(ctx)
	if err := h.replaceFile(requestCtx); err != nil {
		return nil, err
	}
	ctx, h.cancel = context.WithCancel(requestCtx)
	h.loop.Go(func() {
		for wakeup.Sleep(ctx, interval) == nil {
			_ = h.replaceFile(requestCtx) // The next one may succeed, and the export's own requests report an outage.
		}
		_ = errors.Join(h.deleteObsoleteFile(requestCtx), h.store.Delete(requestCtx, h.name)) // The other processes then report the segment as silent.
	})
	return h, nil
}

func (h *heartbeat) replaceFile(ctx context.Context) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err := h.deleteObsoleteFile(ctx); err != nil {
		return err
	}
	name := h.prefix + rand.Text()
	// The name is random, so it can exist only from an attempt of this request whose response was lost.
	if err := blob.WriteFile(ctx, h.store, name, nil); err != nil && !errors.Is(err, fs.ErrExist) {
		h.obsoleteName = name
		return err
	}
	h.name, h.obsoleteName = name, h.name
	return h.deleteObsoleteFile(ctx)
}

func (h *heartbeat) deleteObsoleteFile(ctx context.Context) error {
	if h.obsoleteName == "" {
		return nil
	}
	err := h.store.Delete(ctx, h.obsoleteName)
	if err == nil {
		h.obsoleteName = ""
	}
	return err
}

// deleteOthers deletes the heartbeats that the segment's earlier processes have left behind.
func (h *heartbeat) deleteOthers(ctx context.Context) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	listing, err := h.store.ListPrefix(ctx, h.prefix)
	if err != nil {
		return err
	}
	return deleteFiles(ctx, h.store, listing, func(name string) bool { return heartbeatName.MatchString(name) && name != h.name })
}

// stop shows that the process has left.
func (h *heartbeat) stop() {
	h.cancel()
	h.loop.Wait()
}
