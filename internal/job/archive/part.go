package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/segment"
)

// A part is a segment's pass or a catch-up. It is written like an export of its own, through a view of the
// store, so it has its own log, lease and manifest.

// ErrPartFinished reports that an earlier session has finished the pass or the catch-up.
var ErrPartFinished = errors.New("the part of the export is finished")

func newPartSession(store blob.Store, header Header, part segment.Segment) *Session {
	if part.IsWhole() {
		return newSession(store, header)
	}
	view := segmentStore{store, part.Index}
	session := newSession(view, header)
	session.segment, session.baseSequence = part, view.getBaseSequence()
	return session
}

func (s *Session) isPart() bool { return s.isCatchUp || !s.segment.IsWhole() }

// startPart takes the store that newPartSession was given.
func (s *Session) startPart(ctx context.Context, store blob.Store, checkResume func(Header) error) error {
	if err := s.reopenIfDamaged(ctx, store, checkResume); err != nil {
		return err
	}
	err := s.start(ctx, checkResume)
	if errors.As(err, new(finishedError)) {
		return ErrPartFinished
	}
	return err
}

// reopenIfDamaged turns the finished part of s, which has not started, back into an unfinished one if one of its files is
// missing or truncated. store is the argument of newPartSession.
func (s *Session) reopenIfDamaged(ctx context.Context, store blob.Store, checkResume func(Header) error) error {
	name := ManifestName
	if !s.segment.IsWhole() {
		name = formatSegmentManifestName(s.segment.Index)
	}
	content, err := readPartManifest(ctx, store, name)
	if content == nil || err != nil {
		return err
	}
	manifest, err := decodeDocument[Manifest](name, content, lineCatchUpVersion)
	if err != nil {
		return err
	}
	listing, err := s.store.List(ctx)
	if err != nil || findLostFile(manifest.Files, listing) == nil {
		return err
	}
	if err := checkResume(manifest.Header); err != nil {
		return err
	}
	// The new log follows every session that has left a file, so that no name is used twice.
	lastSequence := s.baseSequence
	for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(listing)), maps.Keys(collectNames(manifest.Files))) {
		session, _ := parseNumber(dataFileName, name)
		sequence, _ := parseNumber(checkpointName, name)
		lastSequence = max(lastSequence, session, sequence)
	}
	snapshot := checkpoint{Header: manifest.Header, Owner: s.owner, IsReleased: true, IsSnapshot: true}
	snapshot.FormatVersion = checkpointFormatVersion
	for _, file := range manifest.Files {
		snapshot.Files = append(snapshot.Files, StagedFile{File: file})
	}
	encoded, _ := json.Marshal(snapshot) // No field can fail.
	if err := createExclusively(ctx, s.store, formatCheckpointName(lastSequence+1), encoded); err != nil {
		return err
	}
	// Another process may have repaired the part meanwhile.
	if current, err := readPartManifest(ctx, store, name); err != nil || !bytes.Equal(current, content) {
		return err
	}
	return store.Delete(ctx, name)
}

// readPartManifest returns nil if the file is absent. Unlike the Open of a part's store, it does not fall back on the export's manifest.
func readPartManifest(ctx context.Context, store blob.Store, name string) ([]byte, error) {
	if view, isPrefixed := store.(prefixedStore); isPrefixed {
		store, name = view.store, view.prefix+name
	}
	content, err := readDocument(ctx, store, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return content, err
}

// findLostFile returns the first of files that listing lacks, or nil.
func findLostFile(files []File, listing map[string]int64) *File {
	if index := slices.IndexFunc(files, func(file File) bool { return !file.isIn(listing) }); index >= 0 {
		return &files[index]
	}
	return nil
}

// LostFileError reports that a file of a finished part is missing or truncated. The next session of the part exports its interval again.
type LostFileError struct {
	// SegmentIndex is 0 in an export without segments.
	SegmentIndex int
	path         string
}

func (e *LostFileError) Error() string { return e.path + " is missing or truncated" }

// readParts returns the manifests called names, which are by segment, or a LostFileError. namePrefix is what store adds to a name.
func readParts(ctx context.Context, store blob.Store, namePrefix string, names []string) ([]*Manifest, error) {
	parts, err := readDocuments[Manifest](ctx, store, names, lineCatchUpVersion)
	if err != nil {
		return nil, err
	}
	listing, err := store.List(ctx)
	if err != nil {
		return nil, err
	}
	for i, part := range parts {
		if file := findLostFile(part.Files, listing); file != nil {
			return nil, &LostFileError{SegmentIndex: i, path: fmt.Sprintf("%s/%s%s", store, namePrefix, file.Name)}
		}
	}
	return parts, nil
}
