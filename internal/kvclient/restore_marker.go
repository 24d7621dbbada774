package kvclient

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

const (
	// restoreMarkerTimeout covers a failover or a slow sync.
	restoreMarkerTimeout = 5 * time.Second
	// markerHedgeDelay is the wait for one partition before the next is tried as well.
	markerHedgeDelay = 250 * time.Millisecond
	// maxMarkerAttemptCount bounds the partitions that are tried for one marker.
	maxMarkerAttemptCount = 16
	// maxMarkerKeyCount bounds the search for a key of an available partition.
	maxMarkerKeyCount = 1 << 16
)

// WriteRestoreMarker makes a restore of the partitions in unanswered show in another partition of interval.
//
// It sends that partition a delete whose condition cannot hold, which changes no record and advances the head. A
// restore that loses any earlier write loses this one too. If the partition refuses or is slow, it tries another.
// It returns the new watermark, or false if no partition took the write.
func (c *Client) WriteRestoreMarker(ctx context.Context, interval position.Interval, unanswered []position.Interval) (marker watermark.Watermark, isWritten bool) {
	if len(unanswered) == 0 {
		return marker, false
	}
	ctx, cancel := context.WithTimeout(ctx, restoreMarkerTimeout)
	defer cancel()
	candidates := position.NewSet(unanswered...).Complement(interval)
	var attempts sync.WaitGroup
	var firstSuccess sync.Once
	for i := 0; i < maxMarkerAttemptCount && ctx.Err() == nil; i++ {
		key := c.findAvailableKey(candidates)
		if key == nil {
			break
		}
		_, bounds := c.table.LocateInterval(position.OfKey(key))
		candidates.Remove(bounds)
		finished := make(chan struct{})
		attempts.Go(func() {
			defer close(finished)
			if w, isAccepted := c.writeMarkerAtKey(ctx, key); isAccepted {
				w.Interval = w.Interval.Intersect(interval)
				firstSuccess.Do(func() { marker, isWritten = w, true })
				cancel()
			}
		})
		select {
		case <-finished:
		case <-time.After(markerHedgeDelay):
		}
	}
	attempts.Wait()
	return marker, isWritten
}

func (c *Client) writeMarkerAtKey(ctx context.Context, key []byte) (w watermark.Watermark, isAccepted bool) {
	if err := c.Delete(ctx, key, IfVersion(math.MaxUint64)); !errors.Is(err, ErrConditionFailed) {
		return w, false
	}
	w, _, err := c.queryPartition(ctx, position.OfKey(key), &pb.GetRequest{})
	return w, err == nil
}

// findAvailableKey returns a key in positions whose partition seems to have a quorum, or nil.
func (c *Client) findAvailableKey(positions *position.Set) (key []byte) {
	isAvailable := func(key []byte) bool {
		p := position.OfKey(key)
		return len(key) > 0 && positions.Contains(p) && !c.LacksQuorum(p)
	}
	for i := 0; i < maxMarkerKeyCount && !positions.IsEmpty(); i++ {
		key = fmt.Appendf(key[:0], "restore-marker-%x", rand.Uint64())
		if isAvailable(key) {
			return key
		}
	}
	// No random key has the hash of a tag, but the start of an interval inside a tag has the tag.
	for _, interval := range positions.Intervals() {
		for part := range c.divideByRoute(interval) {
			if key = []byte(part.Start.Key()); isAvailable(key) {
				return key
			}
		}
	}
	return nil
}
