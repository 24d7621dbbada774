package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/minio/minlz"
	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/storage/deltastore"
	"github.com/telwick/telwick/position"
)

// An incremental snapshot updates the receiver's outdated records of the whole span, its base. It has only update frames
// (see snapshot_resume.go), of the kind frameIncrement: the list is compressed with MinLZ, and the digest covers the keys,
// versions and values of all the sender's records in the frame's interval. The receiver stages the changes and deletion markers
// as one delta, reads the base through that delta, and compares the digest. So a wrong base fails the transfer, whatever its history.
const (
	// A changed record costs the receiver several times more as a row than in a block. So a snapshot is whole if its
	// changes exceed minIncrementLimit bytes and 1/incrementLimitDivisor of the records, or its base is larger by that much.
	minIncrementLimit, incrementLimitDivisor = 1 << 20, 3
	// sampledWork is read from the start of each segment.
	sampledWork = 128 << 10
)

// ErrBaseDiffers reports that the base of a snapshot is not an earlier state of the sender's records.
var ErrBaseDiffers = errors.New("the updated records differ from those of the sender")

var errSampleFull = errors.New("the sample is complete")

// ShouldSendIncrement estimates whether few of the view's records have a version from sinceVersion on. It reads no value.
func (v *View) ShouldSendIncrement(ctx context.Context, sinceVersion uint64) (bool, error) {
	var changedSize float64
	for _, s := range v.segments {
		var work, changedWork int64
		c := v.openCursor(s.span.Interval.Intersect(v.span.Interval))
		c.keepsEncoded = true
		err := c.walk(ctx, walker{class: admission.ClassRepair, visit: func(row *block.Row) error {
			if row.Version >= sinceVersion {
				changedWork += computeRowWork(row)
			}
			if work += computeRowWork(row); work >= sampledWork {
				return errSampleFull
			}
			return nil
		}})
		if err != nil && !errors.Is(err, errSampleFull) {
			return false, err
		}
		changedSize += float64(estimateStoredSize([]*segment{s}, v.span.Interval)) * float64(changedWork) / float64(max(work, 1))
	}
	return isSmallChange(int64(changedSize), v.EstimateStoredSize()), nil
}

func isSmallChange(changedSize, storedSize int64) bool {
	return changedSize <= max(minIncrementLimit, storedSize/incrementLimitDivisor)
}

// WriteIncrementalSnapshot is WriteSnapshot for a receiver whose records of the span reflect the writes before sinceVersion.
func (v *View) WriteIncrementalSnapshot(ctx context.Context, w io.Writer, sinceVersion uint64) error {
	sender := snapshotSender{view: v, writer: w, frame: make([]byte, frameHeaderSize)}
	if err := sender.sendUpdates(ctx, frameIncrement, v.span.Interval.End, sinceVersion); err != nil {
		return fmt.Errorf("write incremental snapshot of %v: %w", v.span, err)
	}
	return nil
}

// addToContentDigest takes a live row with its value.
func addToContentDigest(digest uint64, row *block.Row) uint64 {
	return xxh3.HashSeed(row.Value, addToDigest(digest, row))
}

func compressList(list []byte) []byte {
	compressed, _ := minlz.Encode(nil, list, minlz.LevelSuperFastSIMD) // It fails only for an input larger than any frame.
	return compressed
}

func decompressList(compressed []byte) ([]byte, error) {
	if size, err := minlz.DecodedLen(compressed); err != nil || size > maxFrameSize {
		return nil, errors.Join(fmt.Errorf("%w: the list of an update frame is invalid, or has over %d bytes", ErrCorrupt, maxFrameSize), err)
	}
	return minlz.Decode(nil, compressed)
}

// OfferBase lets the next ReceiveSnapshot take an incremental snapshot of about storedSize bytes of records, unless it would delete
// too many. If it does take one, the records of the span must not change between this call and Replace.
func (s *Staged) OfferBase(storedSize int64) (isOffered bool) {
	s.hasBase = isSmallChange(estimateStoredSize(s.area.table.listSegments(s.span), s.span.Interval)-storedSize, storedSize)
	return s.hasBase
}

// IsIncremental reports whether the last ReceiveSnapshot has found an incremental snapshot.
func (s *Staged) IsIncremental() bool { return s.increment != nil }

// increment is the staged delta of an incremental snapshot.
type increment struct {
	// parts covers the span with the statistics of that delta, by the segments of the base. It holds no reference to their files.
	parts []*segment
	// emptyGeneration has no rows, and follows the delta's.
	emptyGeneration deltastore.Generation
}

func (s *Staged) startIncrement() {
	s.increment = &increment{emptyGeneration: s.area.table.deltas.NewGeneration()}
	for _, base := range s.area.table.listSegments(s.span) {
		span := Span{Keyspace: s.span.Keyspace, Interval: base.span.Interval.Intersect(s.span.Interval)}
		s.increment.parts = append(s.increment.parts, &segment{span: span, file: base.file, active: &delta{generation: s.generation}})
	}
}

// addTo returns segments with the delta as a sealed one, and with activeGeneration, which follows it, wherever it has rows.
// A delta of a later generation has only rows outside the span, of another partition.
func (i *increment) addTo(segments []*segment, activeGeneration deltastore.Generation) []*segment {
	updated := slices.Clone(segments)
	for index, s := range segments {
		first, limit := findOverlap(i.parts, s.span.Interval)
		var shares []*segment
		for _, part := range i.parts[first:limit] {
			shares = append(shares, &segment{active: part.active.scale(part.computeShare(part.span.Interval.Intersect(s.span.Interval)))})
		}
		added := shares[0].active
		if len(shares) > 1 {
			added = joinDeltas(shares)
		}
		if added.changedBytes.Load() == 0 {
			continue
		}
		next := s.seal(activeGeneration)
		laterCount := 0
		for laterCount < len(next.sealed) && next.sealed[laterCount].generation > added.generation {
			laterCount++
		}
		next.sealed = slices.Insert(slices.Clone(next.sealed), laterCount, added)
		updated[index] = next
	}
	return updated
}

// applyIncrement stages and verifies the list of one frame.
func (r *snapshotReceiver) applyIncrement(ctx context.Context, interval position.Interval, compressed []byte, expectedDigest uint64) error {
	span, increment := Span{Keyspace: r.remaining.Keyspace, Interval: interval}, r.staged.increment
	list, err := decompressList(compressed)
	if err != nil {
		return err
	}
	base, err := r.records.openView(span)
	if err != nil {
		return err
	}
	merger, err := r.mergeList(ctx, base, interval, list, increment.parts)
	if err != nil {
		return err
	}
	updated, err := r.records.openView(span)
	if err != nil {
		return err
	}
	updated.segments = increment.addTo(updated.segments, increment.emptyGeneration)
	var digest uint64
	c := updated.openCursor(interval)
	c.keepsEncoded = true
	err = c.walk(ctx, walker{class: admission.ClassRepair, visit: c.visitRecords(func(row *block.Row) error {
		digest = addToContentDigest(digest, row)
		return nil
	})})
	if err := errors.Join(err, updated.Close()); err != nil {
		return err
	}
	if len(merger.list) > 0 || digest != expectedDigest {
		return fmt.Errorf("%w in %v", ErrBaseDiffers, interval)
	}
	return nil
}

// installIncrementLocked commits writes together with the delta of staged. The caller holds the commit lock.
func (t *segmentTable) installIncrementLocked(writes *deltastore.Batch, cleared Span, staged *Staged) error {
	if cleared != staged.span {
		return fmt.Errorf("an incremental snapshot of %v cannot clear more", staged.span)
	}
	base := t.findSegments(cleared)
	writes.UnmarkStaged(staged.generation)
	err := t.replaceSegments(writes, base, staged.increment.addTo(base, t.deltas.NewGeneration()))
	staged.isConsumed = err == nil
	return err
}
