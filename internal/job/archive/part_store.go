package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"regexp"
	"strings"

	"github.com/telwick/telwick/internal/job/blob"
)

// The sequences of a part, and so the names of its checkpoints and data files, have 15 digits: a 1, four
// for the index of the segment, two for the number of the update, and eight that count from 1.
const (
	firstSegmentNumber  = 10_000
	sequencesPerSegment = 10_000_000_000
	sequencesPerUpdate  = 100_000_000
	maxUpdateNumber     = sequencesPerSegment/sequencesPerUpdate - 1

	segmentManifestPrefix = "segment-"
)

// partManifestName captures the number of the update, which is empty for a pass.
var partManifestName = regexp.MustCompile(`^segment-(?:update-(\d\d)-)?\d{4}\.json$`)

// partID names the pass of a segment, whose updateNumber is 0, or that segment's share of an update.
type partID struct{ segmentIndex, updateNumber int }

func findPart(sequence int) partID {
	return partID{sequence/sequencesPerSegment - firstSegmentNumber, sequence % sequencesPerSegment / sequencesPerUpdate}
}

// findUpdateNumber returns the update to which a data file, a checkpoint or the manifest of a part belongs, or 0.
func findUpdateNumber(name string) int {
	for _, pattern := range []*regexp.Regexp{dataFileName, checkpointName} {
		if sequence, isMatch := parseNumber(pattern, name); isMatch {
			return findPart(sequence).updateNumber
		}
	}
	number, _ := parseNumber(partManifestName, name)
	return number
}

func (p partID) formatManifestName() string {
	if p.updateNumber > 0 {
		return fmt.Sprintf("%s%02d-%04d.json", updatePlanPrefix, p.updateNumber, p.segmentIndex)
	}
	return fmt.Sprintf("%s%04d.json", segmentManifestPrefix, p.segmentIndex)
}

func (p partID) getBaseSequence() int {
	return (firstSegmentNumber+p.segmentIndex)*sequencesPerSegment + p.updateNumber*sequencesPerUpdate
}

func (p partID) getPrefix(kind string) string {
	return fmt.Sprintf("%s-%d", kind, p.getBaseSequence()/sequencesPerUpdate)
}

// partStore shows a Session only the files of one part, and that part's manifest as ManifestName.
type partStore struct {
	blob.Store
	partID
}

func (s partStore) translateName(name string) string {
	if name == ManifestName {
		return s.formatManifestName()
	}
	return name
}

// Lock takes no lock, because the processes of other segments share the directory.
func (partStore) Lock() (io.Closer, error) { return nil, nil }

func (s partStore) Create(name string) (blob.Writer, error) {
	return s.Store.Create(s.translateName(name))
}

// Open falls back on the export's manifest, which is written before those of the parts are deleted.
func (s partStore) Open(ctx context.Context, name string) (io.ReadSeekCloser, error) {
	file, err := s.Store.Open(ctx, s.translateName(name))
	if name == ManifestName && errors.Is(err, fs.ErrNotExist) {
		return s.Store.Open(ctx, name)
	}
	return file, err
}

func (s partStore) List(ctx context.Context) (map[string]int64, error) {
	listing := map[string]int64{}
	for _, prefix := range []string{s.getPrefix("checkpoint"), s.getPrefix("data")} {
		part, err := s.ListPrefix(ctx, prefix)
		if err != nil {
			return nil, err
		}
		maps.Copy(listing, part)
	}
	for _, name := range []string{s.formatManifestName(), ManifestName} {
		isPresent, err := hasFile(ctx, s.Store, name)
		if err != nil {
			return nil, err
		}
		if isPresent {
			listing[ManifestName] = 0
		}
	}
	return listing, nil
}

func (s partStore) DiscardStaged(ctx context.Context, isObsolete func(name string) bool) error {
	return s.Store.DiscardStaged(ctx, func(name string) bool {
		if name == s.formatManifestName() {
			return isObsolete(ManifestName)
		}
		return (strings.HasPrefix(name, s.getPrefix("checkpoint")) || strings.HasPrefix(name, s.getPrefix("data"))) && isObsolete(name)
	})
}

// hasFile does not download the file.
func hasFile(ctx context.Context, store blob.Store, name string) (bool, error) {
	listing, err := store.ListPrefix(ctx, name)
	_, isPresent := listing[name]
	return isPresent, err
}
