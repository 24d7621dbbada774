package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/job/blob"
)

var heartbeatName = regexp.MustCompile(`^segment-(\d{4})\.alive-\w+$`)

func formatHeartbeatPrefix(index int) string {
	return fmt.Sprintf("%s%04d.alive-", segmentManifestPrefix, index)
}

// Heartbeat shows that a process of a segment is alive, with an empty file that it keeps replacing by one of
// another name. A process that is killed leaves the last one behind. No safety property depends on it.
type Heartbeat struct {
	store  blob.Store
	prefix string
	cancel context.CancelFunc
	loop   sync.WaitGroup

	mutex sync.Mutex
	// name is that of the latest file.
	name string
	// obsoleteName, unless empty, is that of another file which the process may have created.
	obsoleteName string
}

// StartHeartbeat returns once the first file exists. The caller must Stop the result.
func (s *Segmented) StartHeartbeat(ctx context.Context, index int, interval time.Duration) (*Heartbeat, error) {
	h := &Heartbeat{store: s.store, prefix: formatHeartbeatPrefix(index)}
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

func (h *Heartbeat) replaceFile(ctx context.Context) error {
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

func (h *Heartbeat) deleteObsoleteFile(ctx context.Context) error {
	if h.obsoleteName == "" {
		return nil
	}
	err := h.store.Delete(ctx, h.obsoleteName)
	if err == nil {
		h.obsoleteName = ""
	}
	return err
}

// DeleteOthers deletes the heartbeats that the segment's earlier processes have left behind.
func (h *Heartbeat) DeleteOthers(ctx context.Context) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	listing, err := h.store.ListPrefix(ctx, h.prefix)
	if err != nil {
		return err
	}
	return deleteFiles(ctx, h.store, listing, func(name string) bool { return heartbeatName.MatchString(name) && name != h.name })
}

// Stop shows that the process has left.
func (h *Heartbeat) Stop() {
	h.cancel()
	h.loop.Wait()
}

// Status is the state of a segmented export.
type Status struct {
	// IsFinished reports that the manifest exists. The other fields are then meaningless.
	IsFinished bool
	// CatchUpID is empty until the catch-ups may begin.
	CatchUpID string
	// Segments is by index.
	Segments []SegmentStatus
}

// SegmentStatus is the state of one segment.
type SegmentStatus struct {
	HasFinishedPass, HasFinishedCatchUp bool
	// Heartbeat changes while a process of the segment runs. It is empty if none has started, or all have left.
	Heartbeat string
}

// ReadStatus makes at most three listings, whatever the size of the export.
func (s *Segmented) ReadStatus(ctx context.Context) (*Status, error) {
	listing, err := s.store.ListPrefix(ctx, segmentManifestPrefix)
	if err != nil {
		return nil, err
	}
	status := &Status{Segments: make([]SegmentStatus, s.header.SegmentCount)}
	var catchUpIDs []string
	for _, name := range slices.Sorted(maps.Keys(listing)) {
		index, isHeartbeat := parseNumber(heartbeatName, name)
		if isHeartbeat && index < len(status.Segments) {
			status.Segments[index].Heartbeat += name
		}
		if match := barrierName.FindStringSubmatch(name); match != nil {
			catchUpIDs = append(catchUpIDs, match[1])
		}
	}
	var catchUps map[string]int64
	if len(catchUpIDs) == 1 {
		status.CatchUpID = catchUpIDs[0]
		catchUps, err = newCatchUpStore(s.store, status.CatchUpID).ListPrefix(ctx, segmentManifestPrefix)
		if err != nil {
			return nil, err
		}
	}
	for index, name := range s.listManifestNames() {
		_, status.Segments[index].HasFinishedPass = listing[name]
		_, status.Segments[index].HasFinishedCatchUp = catchUps[name]
	}
	// This comes last, because the writer of the manifest deletes the other files afterwards.
	status.IsFinished, err = hasFile(ctx, s.store, ManifestName)
	return status, err
}
