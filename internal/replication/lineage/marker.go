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
	// hasFileID is 1 while fileID is maintained. Release 195fd36 overwrites it with 0 at each start, which also changes the file's ID.
	hasFileID uint8
	// fileID identifies the file that held the marker.
	fileID atomic.Uint64
	uptime storedUptime
}

// clearIfCopied clears a marker whose file no longer has the ID that its last process left. It was
// copied or overwritten, perhaps together with the data directory. The caller then stores fileID.
func (m *Marker) clearIfCopied(fileID uint64) {
	if m.hasFileID != 0 && m.fileID.Load() != fileID {
		m.revision.Store(0)
		m.nextRevision.Store(0)
	}
	m.hasFileID = 1
}

// isStored reports whether m comes from a MarkerStore. A process that cannot open its marker uses the zero value.
func (m *Marker) isStored() bool { return m.hasFileID != 0 }

// RecordLostWrites makes m contradict its disk, which is known to lack synced writes. It must precede Open.
func (m *Marker) RecordLostWrites() {
	m.revision.Store(unmatchedRevision)
	m.nextRevision.Store(unmatchedRevision)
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
	// RemoveMarker succeeds once a data directory has no marker. A holder keeps its copy.
	RemoveMarker(storeID uint64) error
	// Locate says where the markers lie in relation to dataDirectory, which exists.
	Locate(dataDirectory string) (MarkerLocation, error)
}

// MarkerLocation lists the ways in which markers could be restored together with a data directory.
type MarkerLocation struct {
	// IsOnDisk is true unless the file system is in memory. No path shows which volumes are restored together.
	IsOnDisk          bool
	IsInDataDirectory bool
}

// MemoryMarkers is a MarkerStore that lasts as long as the value. The zero value is empty.
type MemoryMarkers struct {
	// Location and FileID stand for the directory and the files of a MarkerDirectory in a simulation.
	Location MarkerLocation
	FileID   uint64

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
	s.markers[storeID].clearIfCopied(s.FileID + 1)
	s.markers[storeID].fileID.Store(s.FileID + 1)
	s.markers[storeID].uptime.recordOpen(false)
	return s.markers[storeID], func() error { return nil }, nil
}

// RemoveMarker implements MarkerStore.
func (s *MemoryMarkers) RemoveMarker(storeID uint64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.markers, storeID)
	return nil
}

// Locate implements MarkerStore.
func (s *MemoryMarkers) Locate(string) (MarkerLocation, error) { return s.Location, nil }

// Clone returns the markers as they are now, for a simulation whose killed processes run on.
func (s *MemoryMarkers) Clone() *MemoryMarkers {
	s.mu.Lock()
	defer s.mu.Unlock()
	clone := &MemoryMarkers{Location: s.Location, FileID: s.FileID, markers: map[uint64]*Marker{}}
	for storeID, marker := range s.markers {
		copied := &Marker{hasFileID: marker.hasFileID, uptime: marker.uptime}
		copied.revision.Store(marker.revision.Load())
		copied.nextRevision.Store(marker.nextRevision.Load())
		copied.logPosition.Store(marker.logPosition.Load())
		copied.fileID.Store(marker.fileID.Load())
		clone.markers[storeID] = copied
	}
	return clone
}
