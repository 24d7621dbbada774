package lineage

import (
	"errors"
	"io/fs"
	"math/rand/v2"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
)

const recordFileName = "lineage"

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
	matchingRevision := uint64(0)
	if disk.MatchesMarker {
		matchingRevision = disk.Record.Revision
	}
	s.marker.revision.Store(matchingRevision)
	s.marker.nextRevision.Store(matchingRevision)
	s.marker.logPosition.Store(logPosition)
	return disk, nil
}

func (s recordStore) save(record *pb.LineageRecord) error {
	record = proto.CloneOf(record)
	record.Revision = rand.Uint64()
	s.marker.nextRevision.Store(record.Revision)
	if err := s.files.WriteFile(recordFileName, record); err != nil {
		return err
	}
	s.marker.revision.Store(record.Revision)
	return nil
}
