package kvclient

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

const (
	restoreMarkerTimeout = time.Second
	// maxMarkerKeyCount bounds the search for a key of an available partition.
	maxMarkerKeyCount = 1 << 16
)

// WriteRestoreMarker makes a restore of the partitions in unanswered show in another partition of interval.
//
// It sends that partition a delete whose condition cannot hold, which changes no record and advances the head. A
// restore that loses any earlier write loses this one too. It returns the new watermark, or false if no partition took the write.
func (c *Client) WriteRestoreMarker(ctx context.Context, interval position.Interval, unanswered []position.Interval) (watermark.Watermark, bool) {
	var key []byte
	if len(unanswered) > 0 {
		key = c.findAvailableKey(position.NewSet(unanswered...).Complement(interval))
	}
	if key == nil {
		return watermark.Watermark{}, false
	}
	ctx, cancel := context.WithTimeout(ctx, restoreMarkerTimeout)
	defer cancel()
	if err := c.Delete(ctx, key, IfVersion(math.MaxUint64)); !errors.Is(err, ErrConditionFailed) {
		return watermark.Watermark{}, false
	}
	w, _, err := c.queryPartition(ctx, position.OfKey(key), &pb.GetRequest{})
	w.Interval = w.Interval.Intersect(interval)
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
