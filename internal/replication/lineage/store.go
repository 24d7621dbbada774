package lineage

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	recordFileName = "lineage"
	// unmatchedRevision keeps a marker in contradiction with its disk until a saved record holds that evidence.
	unmatchedRevision = 1
)

// Files reads and atomically replaces the small files of a data directory.
type Files interface {
	// ReadFile returns an error that wraps fs.ErrNotExist if there is no file with name.
	ReadFile(name string, message proto.Message) error
	WriteFile(name string, message proto.Message) error
}

// recordStore keeps the record's file and the marker in step.
type recordStore struct {
	files  Files
	marker *Marker
}

// load describes the disk, whose log ends at logPosition, and points the marker at that log.
func (s recordStore) load(logPosition uint64) (Disk, error) {
	disk := Disk{Record: &pb.LineageRecord{}, LogPosition: logPosition}
	if err := s.files.ReadFile(recordFileName, disk.Record); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Disk{}, err
	}
	disk.MatchesMarker = s.marker.matches(disk.Record.Revision, logPosition)
	// A marker that processes have run without says nothing about their writes, for or against the disk.
	isMarkerOutdated := s.marker.matches(disk.Record.UnmarkedBaseRevision, min(disk.Record.UnmarkedBaseLogPosition, logPosition))
	disk.ContradictsMarker = !disk.MatchesMarker && !isMarkerOutdated && s.marker.revision.Load() != 0
	s.updateUnmarkedBase(disk.Record, logPosition)
	s.marker.uptime.restartUnless(disk.MatchesMarker)
	revision := uint64(0)
	if disk.MatchesMarker {
		revision = disk.Record.Revision
	} else if disk.ContradictsMarker {
		revision = unmatchedRevision
	}
	s.marker.revision.Store(revision)
	s.marker.nextRevision.Store(revision)
	s.marker.logPosition.Store(logPosition)
	deriveOldDiskEndSequence(disk.Record)
	return disk, nil
}

// updateUnmarkedBase keeps in record the last state of the disk that a stored marker can have seen.
func (s recordStore) updateUnmarkedBase(record *pb.LineageRecord, logPosition uint64) {
	if s.marker.isStored() {
		record.UnmarkedBaseRevision, record.UnmarkedBaseLogPosition = 0, 0
	} else if record.UnmarkedBaseRevision == 0 {
		record.UnmarkedBaseRevision, record.UnmarkedBaseLogPosition = record.Revision, logPosition
	}
}

// deriveOldDiskEndSequence finds a fork that release 195fd36 has recorded only in MinSequence. A reboot
// sets that to the successor of the previous process's sequence, so a larger one comes from a fork.
func deriveOldDiskEndSequence(record *pb.LineageRecord) {
	index := slices.IndexFunc(record.Stamps, func(stamp *pb.Stamp) bool { return stamp.Sequence >= record.MinSequence })
	if index > 0 && record.MinSequence > record.Stamps[index-1].Sequence+1 {
		record.OldDiskEndSequence = max(record.OldDiskEndSequence, record.MinSequence)
	}
}

func (s recordStore) save(record *pb.LineageRecord) error {
	if err := s.resolveFailedSave(); err != nil {
		return err
	}
	record = proto.CloneOf(record)
	record.Revision = rand.Uint64()
	s.marker.nextRevision.Store(record.Revision)
	if err := s.files.WriteFile(recordFileName, record); err != nil {
		return err
	}
	s.marker.revision.Store(record.Revision)
	return nil
}

// resolveFailedSave finds out which of the marker's two revisions the file has, before one is overwritten.
// A save that fails may have replaced the file.
func (s recordStore) resolveFailedSave() error {
	nextRevision := s.marker.nextRevision.Load()
	if nextRevision == s.marker.revision.Load() {
		return nil
	}
	var stored pb.LineageRecord
	if err := s.files.ReadFile(recordFileName, &stored); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if stored.Revision == nextRevision {
		s.marker.revision.Store(nextRevision)
	}
	return nil
}
