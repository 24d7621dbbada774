package writejob

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

const (
	// maxNamedKeyCount bounds the keys that a job remembers and prints.
	maxNamedKeyCount = 10_000
	// A set of cells stands for any number of keys. The order has 2^cellBits equal ones.
	cellBits = 12
)

// GetCell returns a small interval that contains every key with the hash of key.
func GetCell(key []byte) position.Interval {
	return position.Segment(position.HashKey(key)>>(64-cellBits), 1<<cellBits)
}

// HeldKeys collects the keys that a legal hold has kept a job from changing. It is safe for concurrent use.
type HeldKeys struct {
	mutex sync.Mutex
	named map[string]bool
	// unnamedCount counts the refusals of other keys.
	unnamedCount int64
	cells        position.Set
}

func (h *HeldKeys) add(key []byte) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.cells.Add(GetCell(key))
	switch {
	case h.named == nil:
		h.named = map[string]bool{string(key): true}
	case len(h.named) < maxNamedKeyCount || h.named[string(key)]:
		h.named[string(key)] = true
	default:
		h.unnamedCount++
	}
}

// MayBeIn reports false only if interval has none of the keys.
func (h *HeldKeys) MayBeIn(interval position.Interval) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.cells.Overlaps(interval)
}

// Take empties h. It returns nil if that has no key.
func (h *HeldKeys) Take() *HeldError {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.named == nil {
		return nil
	}
	refusal := &HeldError{Keys: slices.Sorted(maps.Keys(h.named)), unnamedCount: h.unnamedCount}
	h.named, h.unnamedCount, h.cells = nil, 0, position.Set{}
	return refusal
}

// HeldError names the keys of HeldKeys. It wraps kvclient.ErrHeld.
type HeldError struct {
	Keys         []string
	unnamedCount int64
}

func (e *HeldError) Unwrap() error { return kvclient.ErrHeld }

func (e *HeldError) Error() string { return e.describe("were") }

func (e *HeldError) describe(verb string) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d keys are under a legal hold, and %s neither overwritten nor deleted:", int64(len(e.Keys))+e.unnamedCount, verb)
	for _, key := range e.Keys {
		fmt.Fprintf(&text, "\n  %q", key)
	}
	if e.unnamedCount > 0 {
		fmt.Fprintf(&text, "\n  and %d more", e.unnamedCount)
	}
	return text.String()
}

// recordHeld counts the mutations that a hold has refused. A put of the stored value needs no write, so it is only skipped.
func (w *BatchWriter) recordHeld(ctx context.Context, mutations []kvclient.Mutation, failures []kvclient.Failure) error {
	return job.ProcessConcurrently(ctx, maxConcurrentGets, failures, func(ctx context.Context, failure kvclient.Failure) error {
		mutation := mutations[failure.Index]
		switch {
		case !errors.Is(failure.Err, kvclient.ErrHeld):
			return nil
		case mutation.Delete:
			w.deleted.Add(-1)
			w.Held.add(mutation.Key)
			return nil
		}
		w.written.Add(-1)
		stored, err := w.Cluster.Client.Get(ctx, mutation.Key)
		switch {
		case err == nil && bytes.Equal(stored.Value, mutation.Value):
			w.skipped.Add(1)
		case err == nil || errors.Is(err, kvclient.ErrNotFound):
			w.Held.add(mutation.Key)
		default:
			return err
		}
		return nil
	})
}

// listRunPuts returns the mutations that have the effect of run.
func listRunPuts(ctx context.Context, run *kvclient.Run) (puts []kvclient.Mutation, err error) {
	for cursor := job.NewBlockCursor(run.Encode()); ; {
		row, err := cursor.Next(ctx)
		if row == nil {
			return puts, err
		}
		puts = append(puts, kvclient.Mutation{Key: bytes.Clone(row.Key), Value: bytes.Clone(row.Value)})
	}
}
