package lineage

import (
	"sync"
	"sync/atomic"
)

// Marker is the last state of a data directory on this machine. It is kept outside that directory,
// so a copy of the directory does not include it, and is never synced, so it is void after a reboot.
type Marker struct {
	// The saved record has revision, or nextRevision if the process ended during a save.
	revision, nextRevision atomic.Uint64
	logPosition            atomic.Uint64
}

// matches reports whether a disk with revision and logPosition has lost nothing that m has seen.
func (m *Marker) matches(revision, logPosition uint64) bool {
	isLastRevision := revision == m.revision.Load() || revision == m.nextRevision.Load()
	return revision != 0 && isLastRevision && logPosition >= m.logPosition.Load()
}

// MarkerStore holds the markers of one machine.
type MarkerStore interface {
	// OpenMarker returns the marker of a data directory, for one caller until it calls release.
	OpenMarker(storeID uint64) (marker *Marker, release func() error, err error)
}

// MemoryMarkers is a MarkerStore that lasts as long as the value. The zero value is empty.
type MemoryMarkers struct {
	mu      sync.Mutex
	markers map[uint64]*Marker
}

// OpenMarker implements MarkerStore.
func (s *MemoryMarkers) OpenMarker(storeID uint64) (*Marker, func() error, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.markers == nil {
		s.markers = map[uint64]*Marker{}
	}
	if s.markers[storeID] == nil {
		s.markers[storeID] = &Marker{}
	}
	return s.markers[storeID], func() error { return nil }, nil
}

// Clone returns the markers as they are now, for a simulation whose killed processes run on.
func (s *MemoryMarkers) Clone() *MemoryMarkers {
	s.mu.Lock()
	defer s.mu.Unlock()
	clone := &MemoryMarkers{markers: map[uint64]*Marker{}}
	for storeID, marker := range s.markers {
		copied := &Marker{}
		copied.revision.Store(marker.revision.Load())
		copied.nextRevision.Store(marker.nextRevision.Load())
		copied.logPosition.Store(marker.logPosition.Load())
		clone.markers[storeID] = copied
	}
	return clone
}
