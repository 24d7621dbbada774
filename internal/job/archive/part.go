package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/telwick/telwick/internal/job/blob"
)

// A part is a segment's pass or its share of an update. It is written like an export of its own, through a
// partStore, so it has its own log, lease and manifest.

// ErrPartFinished reports that an earlier session has finished the pass or the update of the segment.
var ErrPartFinished = errors.New("the part of the export is finished")

// startPart takes over the part with id, or returns ErrPartFinished. header has the watermarks of the whole order.
func (u *Unfinished) startPart(ctx context.Context, id partID, header Header) (*Session, error) {
	view, interval := partStore{u.store, id}, u.getSegment(id.segmentIndex).Interval()
	session := newSession(view, header)
	session.segment, session.baseSequence = u.getSegment(id.segmentIndex), id.getBaseSequence()
	session.Header.Watermarks = clipWatermarks(header.Watermarks, interval)
	checkResume := func(existing Header) error { return u.checkMember("checkpoints", existing, header.Format) }
	if id.updateNumber == 0 { // Another update replaces one that has lost a file.
		if err := u.reopenIfDamaged(ctx, session, view, checkResume); err != nil {
			return nil, err
		}
	}
	err := session.start(ctx, checkResume)
	if errors.As(err, new(finishedError)) {
		return nil, ErrPartFinished
	}
	return session, err
}

// reopenIfDamaged turns the finished part of s, which has not started, back into an unfinished one if one of its files is
// missing or truncated.
func (u *Unfinished) reopenIfDamaged(ctx context.Context, s *Session, view partStore, checkResume func(Header) error) error {
	name := view.formatManifestName()
	content, err := readOptionalDocument(ctx, view.Store, name)
	if content == nil || err != nil {
		return err
	}
	manifest, err := decodeDocument[Manifest](name, content, updateVersion)
	if err != nil {
		return err
	}
	listing, err := view.List(ctx)
	if err != nil || findLostFile(manifest.Files, listing) == nil {
		return err
	}
	// The plan precedes the deletion of the pass, so this check must follow the listing.
	if isReplaced, err := u.isPassReplaced(ctx); isReplaced || err != nil {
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
	if err := createExclusively(ctx, view, formatCheckpointName(lastSequence+1), encodeDocument(snapshot)); err != nil {
		return err
	}
	// Another process may have repaired the part meanwhile.
	if current, err := readOptionalDocument(ctx, view.Store, name); err != nil || !bytes.Equal(current, content) {
		return err
	}
	return view.Delete(ctx, name)
}

// readOptionalDocument returns nil if the file is absent.
func readOptionalDocument(ctx context.Context, store blob.Store, name string) ([]byte, error) {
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

// LostFileError reports that a file of a finished pass is missing or truncated. The next session of that pass exports its interval again.
type LostFileError struct {
	SegmentIndex int
	path         string
}

func (e *LostFileError) Error() string { return e.path + " is missing or truncated" }

// checkPassFiles returns a *LostFileError unless listing has each of files, which are of finished passes.
func (u *Unfinished) checkPassFiles(files []File, listing map[string]int64) error {
	file := findLostFile(files, listing)
	switch {
	case file == nil:
		return nil
	case u.whole != nil:
		return newRemovalError(u.store, file)
	}
	sequence, _ := parseNumber(dataFileName, file.Name)
	return &LostFileError{SegmentIndex: findPart(sequence).segmentIndex, path: fmt.Sprintf("%s/%s", u.store, file.Name)}
}
