package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/telwick/telwick/position"
)

// The table lists the segments of each keyspace in order. They cover the keyspace exactly. It is
// stored in Pebble, so that it changes atomically with the deltas and the metadata.

// errSegmentChanged reports that another operation replaced a segment first.
var errSegmentChanged = errors.New("segment has been replaced")

// storedSegment is the start of a segment's value in Pebble. Its sealed deltas follow, and then the
// encoded end of its span.
type storedSegment struct {
	ActiveGeneration uint64
	FileBytes        int64
	// File.Number is 0 without a file.
	File        fileSummary
	IsFrozen    bool
	SealedCount uint16
}

type storedDelta struct {
	Generation               uint64
	ChangedBytes, AddedBytes int64
}

func encodeSegmentKey(span Span) []byte {
	return span.Interval.Start.AppendEncoded([]byte{prefixSegment, byte(span.Keyspace)})
}

func (s *segment) encode() ([]byte, error) {
	stored := storedSegment{ActiveGeneration: s.active.generation, FileBytes: s.fileBytes, IsFrozen: s.isFrozen, SealedCount: uint16(len(s.sealed))}
	if s.file != nil {
		stored.File = s.file.fileSummary
	}
	sealed := make([]storedDelta, len(s.sealed))
	for i, d := range s.sealed {
		sealed[i] = storedDelta{Generation: d.generation, ChangedBytes: d.changedBytes.Load(), AddedBytes: d.addedBytes.Load()}
	}
	encoded, err := binary.Append(nil, binary.LittleEndian, stored)
	encoded, sealedErr := binary.Append(encoded, binary.LittleEndian, sealed)
	return s.span.Interval.End.AppendEncoded(encoded), errors.Join(err, sealedErr)
}

func decodeSegment(key, value []byte) (span Span, stored storedSegment, sealed []storedDelta, err error) {
	if len(key) < 2 || Keyspace(key[1]) >= keyspaceCount {
		return span, stored, nil, fmt.Errorf("%w: segment key %x", ErrCorrupt, key)
	}
	size, storedErr := binary.Decode(value, binary.LittleEndian, &stored)
	sealed = make([]storedDelta, stored.SealedCount)
	sealedSize, sealedErr := binary.Decode(value[size:], binary.LittleEndian, sealed)
	start, startErr := position.Decode(key[2:])
	end, endErr := position.Decode(value[size+sealedSize:])
	if err := errors.Join(storedErr, sealedErr, startErr, endErr); err != nil {
		return span, stored, nil, fmt.Errorf("%w: segment %x: %w", ErrCorrupt, key, err)
	}
	return Span{Keyspace: Keyspace(key[1]), Interval: position.Interval{Start: start, End: end}}, stored, sealed, nil
}

// loadTable reads the table. A keyspace that has never been rewritten has no stored segment.
func (e *Engine) loadTable() error {
	e.lastGeneration.Store(uint64(keyspaceCount))
	err := e.visitPrefix(prefixSegment, pebble.IterOptions{}, func(key, value []byte) error {
		span, stored, sealed, err := decodeSegment(key, value)
		if err == nil {
			e.loadSegment(span, stored, sealed)
		}
		return err
	})
	if err != nil {
		return err
	}
	for keyspace := range keyspaceCount {
		if len(e.table[keyspace]) == 0 {
			e.loadSegment(Span{Keyspace: keyspace, Interval: position.All()}, storedSegment{ActiveGeneration: 1 + uint64(keyspace)}, nil)
		}
		if !isCovering(e.table[keyspace], position.All()) {
			return fmt.Errorf("%w: the segments of keyspace %d do not cover it", ErrCorrupt, keyspace)
		}
	}
	return nil
}

// isCovering reports whether segments are consecutive, not empty, and cover exactly interval.
func isCovering(segments []*segment, interval position.Interval) bool {
	for _, s := range segments {
		if s.span.Interval.Start != interval.Start || s.span.Interval.IsEmpty() {
			return false
		}
		interval.Start = s.span.Interval.End
	}
	return interval.Start == interval.End
}

func (e *Engine) loadSegment(span Span, stored storedSegment, sealed []storedDelta) {
	s := &segment{
		span: span, fileBytes: stored.FileBytes, active: e.loadDelta(stored.ActiveGeneration, span.Interval),
		isFrozen: stored.IsFrozen, history: &history{},
	}
	for _, storedDelta := range sealed {
		d := &delta{generation: storedDelta.Generation}
		d.changedBytes.Store(storedDelta.ChangedBytes)
		d.addedBytes.Store(storedDelta.AddedBytes)
		s.sealed = append(s.sealed, d)
	}
	if stored.File.Number != 0 {
		s.file = e.files.acquireStored(stored.File)
	}
	e.table[span.Keyspace] = append(e.table[span.Keyspace], s)
}

// loadDelta restores the statistics of an active delta from the size of its tables. An unreadable
// delta counts as not empty: reads of its span will fail, and the rest of the store stays in service.
func (e *Engine) loadDelta(generation uint64, interval position.Interval) *delta {
	e.lastGeneration.Store(max(e.lastGeneration.Load(), generation))
	d := &delta{generation: generation}
	lower, upper := encodeRowBounds(generation, interval)
	if iterator, err := e.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper}); err == nil {
		if hasRows := iterator.First(); iterator.Close() == nil && !hasRows {
			return d
		}
	}
	size, _ := e.db.EstimateDiskUsage(lower, upper)
	d.changedBytes.Store(max(int64(size), 1))
	d.addedBytes.Store(int64(size))
	return d
}

// locateSegment returns the segment that holds a key. The caller holds a lock of the table.
func (e *Engine) locateSegment(keyspace Keyspace, hash uint64, key []byte) *segment {
	segments := e.table[keyspace]
	return segments[sort.Search(len(segments), func(i int) bool { return segments[i].span.Interval.End.CompareKey(hash, key) > 0 })]
}

// findOverlap returns the range of segments that overlap a non-empty interval.
func findOverlap(segments []*segment, interval position.Interval) (first, limit int) {
	first = sort.Search(len(segments), func(i int) bool { return interval.Start.Less(segments[i].span.Interval.End) })
	limit = sort.Search(len(segments), func(i int) bool { return !segments[i].span.Interval.Start.Less(interval.End) })
	return first, limit
}

// findSegments returns the segments that overlap span. The caller holds a lock of the table. The
// result stays valid, because the table is copied on change.
func (e *Engine) findSegments(span Span) []*segment {
	if span.Interval.IsEmpty() {
		return nil
	}
	first, limit := findOverlap(e.table[span.Keyspace], span.Interval)
	return e.table[span.Keyspace][first:limit:limit]
}

func (e *Engine) listSegments(span Span) []*segment {
	e.tableMutex.RLock()
	defer e.tableMutex.RUnlock()
	return e.findSegments(span)
}

// joinSpans returns the span of consecutive segments.
func joinSpans(segments []*segment) Span {
	span := segments[0].span
	span.Interval.End = segments[len(segments)-1].span.Interval.End
	return span
}

// addRemainders returns added between the parts of removed that it does not cover. The caller
// holds the commit lock.
func addRemainders(removed, added []*segment) []*segment {
	outer, inner := joinSpans(removed).Interval, joinSpans(added).Interval
	if before := (position.Interval{Start: outer.Start, End: inner.Start}); !before.IsEmpty() {
		added = slices.Insert(added, 0, removed[0].cut(before))
	}
	if after := (position.Interval{Start: inner.End, End: outer.End}); !after.IsEmpty() {
		added = append(added, removed[len(removed)-1].cut(after))
	}
	return added
}

// replaceSegments replaces consecutive segments with others that cover the same span, atomically
// with writes. The caller holds the commit lock.
func (e *Engine) replaceSegments(writes *pebble.Batch, removed, added []*segment) error {
	keyspace, interval := removed[0].span.Keyspace, joinSpans(removed).Interval
	table := e.table[keyspace]
	first, limit := findOverlap(table, interval)
	if !slices.Equal(table[first:limit], removed) {
		return errSegmentChanged
	}
	if !isCovering(added, interval) {
		return fmt.Errorf("%d new segments do not cover %v", len(added), interval)
	}
	err := e.checkUsable()
	for _, s := range removed {
		err = errors.Join(err, writes.Delete(encodeSegmentKey(s.span), nil))
	}
	for _, s := range added {
		if s.history == nil {
			s.history = &history{}
		}
		value, encodeErr := s.encode()
		err = errors.Join(err, encodeErr, writes.Set(encodeSegmentKey(s.span), value, nil))
	}
	if err != nil {
		return err
	}
	acquireFiles(added)
	// The table changes first, so that no view of the old table sees the deletions in writes.
	e.tableMutex.Lock()
	e.table[keyspace] = slices.Concat(table[:first], added, table[limit:])
	e.tableMutex.Unlock()
	if err := e.commit(writes); err != nil {
		return err
	}
	e.files.retire(removed)
	if keyspace == KeyspaceData && !areEmpty(removed) && slices.ContainsFunc(added, (*segment).isEmpty) {
		e.purger.finalPurge.Store(&finalPurge{requestTime: time.Now()})
	}
	return nil
}

// mergeEmptySegments joins neighbouring empty segments, which removed replicas leave behind.
func (e *Engine) mergeEmptySegments() error {
	defer acquireLock(e.commitLock)()
	for keyspace := range keyspaceCount {
		for i := len(e.table[keyspace]) - 1; i > 0; i-- {
			pair := e.table[keyspace][i-1 : i+1]
			if !pair[0].isEmpty() || !pair[1].isEmpty() {
				continue
			}
			merged := &segment{span: joinSpans(pair), active: e.newDelta()}
			if err := e.replaceSegments(e.db.NewBatch(), pair, []*segment{merged}); err != nil {
				return err
			}
		}
	}
	return nil
}
