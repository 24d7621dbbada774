package storage

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/telwick/telwick/internal/storage/blockfile"
	"github.com/telwick/telwick/internal/storage/deltastore"
	"github.com/telwick/telwick/position"
)

// ErrNotPinned reports a position that a pin lacks or has released.
var ErrNotPinned = errors.New("the position is not pinned")

// Pin is the contents of a span at one moment, from which views can be opened for hours. The engine
// closes it by itself when it is older than Options.GetMaxPinAge, or holds space that writes need. It is thread-safe.
type Pin struct {
	set      *pinSet
	span     Span
	groupID  uint64
	openTime time.Time
	// id and commitCount are those of its views.
	id, commitCount uint64

	mutex sync.Mutex
	// segments is immutable, and has a gap wherever the pin has released one. It is empty once rows is closed.
	segments []*segment
	rows     *deltastore.Pin
}

// OpenPin captures span. The engine closes the pins of one groupID together.
func (e *Engine) OpenPin(span Span, groupID uint64) (*Pin, error) {
	e.table.mutex.RLock()
	defer e.table.mutex.RUnlock()
	segments := slices.Clone(e.table.findSegments(span))
	if len(segments) == 0 {
		return nil, fmt.Errorf("open pin: %v is empty", span)
	}
	commitCount := e.table.commitCount.Load()
	rows, err := e.deltas.OpenPin()
	if err != nil {
		return nil, err
	}
	p := &Pin{set: e.pins, span: span, groupID: groupID, openTime: time.Now(), segments: segments, rows: rows}
	p.id, p.commitCount = e.pins.lastID.Add(1), commitCount
	e.pins.add(p)
	return p, nil
}

// OpenView returns a view of the longest first part of interval that the pin holds.
func (p *Pin) OpenView(interval position.Interval) (*View, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	first, limit := findOverlap(p.segments, interval.Intersect(p.span.Interval))
	if first >= limit || !p.segments[first].span.Interval.Intersect(p.span.Interval).Contains(interval.Start) {
		return nil, ErrNotPinned
	}
	gapIndex := first + 1
	for gapIndex < limit && p.segments[gapIndex-1].span.Interval.End == p.segments[gapIndex].span.Interval.Start {
		gapIndex++
	}
	held := joinSpans(p.segments[first:gapIndex]).Interval.Intersect(p.span.Interval)
	rows, err := p.rows.OpenView()
	if err != nil {
		return nil, err
	}
	span := Span{Keyspace: p.span.Keyspace, Interval: interval.Intersect(held)}
	view := &View{reader: p.set.reader, span: span, segments: p.segments[first:gapIndex], rows: rows, pinID: p.id, commitCount: p.commitCount, hasCommitCount: true}
	acquireFiles(view.segments)
	return view, nil
}

// ListIntervals returns what the pin holds, which is nothing once it is closed.
func (p *Pin) ListIntervals() (intervals []position.Interval) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, s := range p.segments {
		intervals = append(intervals, s.span.Interval.Intersect(p.span.Interval))
	}
	return intervals
}

// Retain releases the files that hold no position of needed, and closes the pin with the last.
func (p *Pin) Retain(needed *position.Set) (isOpen bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var retained, released []*segment
	for _, s := range p.segments {
		if needed.Overlaps(s.span.Interval.Intersect(p.span.Interval)) {
			retained = append(retained, s)
		} else {
			released = append(released, s)
		}
	}
	p.segments = retained
	p.set.releaseSegments(released)
	if len(retained) == 0 && len(released) > 0 {
		p.set.reader.deltas.LogFailure("closing a pin failed", p.rows.Close())
		p.set.remove(p)
	}
	return len(retained) > 0
}

// Close releases the pin. Open views stay valid. It does nothing the second time.
func (p *Pin) Close() { p.Retain(&position.Set{}) }

// PinUsage describes the pins of an engine, as of its last step of maintenance.
type PinUsage struct {
	// Count is the number of open pins, and Bytes the disk space that only they hold.
	Count int
	Bytes int64
	// TableBytes and BlockBytes are the sizes of the live store. A pin can come to hold every table, and the blocks of its span.
	TableBytes, BlockBytes int64
}

// GetPinUsage is cheap, and does not wait for a file.
func (e *Engine) GetPinUsage() PinUsage {
	e.pins.mutex.Lock()
	count := len(e.pins.pins)
	e.pins.mutex.Unlock()
	return PinUsage{Count: count, Bytes: e.pins.heldBytes.Load(), TableBytes: e.pins.tableBytes.Load(), BlockBytes: e.table.getStoredBytes()}
}

// GetPinnedBytes returns PinUsage.Bytes without a lock.
func (e *Engine) GetPinnedBytes() int64 { return e.pins.heldBytes.Load() }

// HoldsPinnedFiles reports whether the last step of maintenance has left files on disk that only pins needed.
func (e *Engine) HoldsPinnedFiles() bool {
	return e.GetPinUsage().Count > 0 || e.pins.heldBytes.Load() > 0 || (e.pins.hasClosedPin.Load() && e.pins.obsoleteBytes.Load() > 0)
}

// pinSet holds the open pins of an engine.
type pinSet struct {
	reader                               *recordReader
	heldBytes, tableBytes, obsoleteBytes atomic.Int64
	lastID                               atomic.Uint64
	// hasClosedPin means that Pebble may have tables that only a flush removes.
	hasClosedPin atomic.Bool

	evictions prometheus.Counter

	mutex sync.Mutex
	pins  map[*Pin]struct{}
	// fileCounts holds the references of the pins to each block file.
	fileCounts map[*blockfile.File]int
}

func newPinSet() *pinSet {
	return &pinSet{pins: map[*Pin]struct{}{}, fileCounts: map[*blockfile.File]int{}}
}

func (s *pinSet) registerMetrics(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "telwick_cut_pins", Help: "Replicas that this node keeps as they were at a cut."},
		func() float64 { return float64(len(s.listPins())) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "telwick_cut_pinned_bytes", Help: "Disk space that only the pins of cuts hold."},
		func() float64 { return float64(s.heldBytes.Load()) })
	s.evictions = factory.NewCounter(prometheus.CounterOpts{
		Name: "telwick_cut_evictions_total", Help: "Times that the node has closed its oldest pins, because its disk was nearly full.",
	})
}

func (s *pinSet) add(p *Pin) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pins[p] = struct{}{}
	acquireFiles(p.segments)
	s.countFilesLocked(p.segments, 1)
}

func (s *pinSet) releaseSegments(segments []*segment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	releaseFiles(segments)
	s.countFilesLocked(segments, -1)
}

func (s *pinSet) countFilesLocked(segments []*segment, change int) {
	for _, counted := range segments {
		if s.fileCounts[counted.file] += change; counted.file == nil || s.fileCounts[counted.file] == 0 {
			delete(s.fileCounts, counted.file)
		}
	}
}

func (s *pinSet) remove(p *Pin) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.pins, p)
	s.hasClosedPin.Store(true)
}

func (s *pinSet) listPins() []*Pin {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.pins))
}

// closeSelected returns whether it has closed any pin.
func (s *pinSet) closeSelected(isSelected func(*Pin) bool) (hasClosed bool) {
	for _, p := range s.listPins() {
		if isSelected(p) {
			p.Close()
			hasClosed = true
		}
	}
	return hasClosed
}

// closeOldestGroup closes the pins that hold the most space.
func (s *pinSet) closeOldestGroup() (hasClosed bool) {
	pins := s.listPins()
	if len(pins) == 0 {
		return false
	}
	oldest := slices.MinFunc(pins, func(a, b *Pin) int { return cmp.Or(a.openTime.Compare(b.openTime), cmp.Compare(a.groupID, b.groupID)) })
	return s.closeSelected(func(p *Pin) bool { return p.groupID == oldest.groupID })
}

// measure updates heldBytes, and returns the size of the tables that Pebble has yet to remove.
func (s *pinSet) measure() (obsoleteBytes int64) {
	tableBytes, heldBytes, obsoleteBytes := s.reader.deltas.MeasureTables()
	s.tableBytes.Store(tableBytes)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.pins) == 0 {
		heldBytes = 0 // Views hold tables only briefly.
	}
	for file, count := range s.fileCounts {
		if file.CountReferences() <= count {
			heldBytes += int64(file.IndexOffset)
		}
	}
	s.obsoleteBytes.Store(obsoleteBytes)
	s.heldBytes.Store(heldBytes)
	return obsoleteBytes
}
