package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"sort"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/encryption"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

const (
	// MaxCommitInterval is how often a session must call Commit, with or without files, to keep
	// another session from taking over.
	MaxCommitInterval = time.Second
	leaseDuration     = 5 * MaxCommitInterval
	leasePollInterval = MaxCommitInterval / 5

	// Snapshots are minSnapshotPeriod or more checkpoints apart, and add an average of at most
	// snapshotFilesPerCheckpoint files to each, which keeps the log's total size linear.
	minSnapshotPeriod          = 8
	snapshotFilesPerCheckpoint = 32
)

// ErrFenced reports that another session has taken over the export.
var ErrFenced = errors.New("another export has taken over the destination")

// Session is the time for which one process writes an export.
//
// Whoever creates the next checkpoint owns the export. A store never replaces a file, so a session
// that was taken over fails its next commit, however long it was paused. The lease only decides
// when a takeover is attempted; correctness depends on no clock.
//
// A data file becomes visible only after a checkpoint lists it, and every later session publishes it.
// So no request of a killed or paused session, however late, adds a file that the manifest does not list.
//
// CreateFile and StageFragment are safe for concurrent use. The other methods are not.
type Session struct {
	store   blob.Store
	lock    io.Closer
	owner   owner
	segment segment.Segment
	// baseSequence precedes every sequence of a part. It is 0 in any other session.
	baseSequence int
	// number is the sequence of the session's first checkpoint.
	number       int
	lastSequence int
	// snapshotSequence is that of the session's last snapshot, or number.
	snapshotSequence int
	earlierSessions  []stagingRange
	indexes          fileIndexes
	// unpublished holds the staging ID of each committed fragment that stays staged, by name.
	unpublished map[string]string
	// plan, unless it is nil, completes the header of a new export.
	plan func(*Header) error
	// hasEnded is set once the session may commit nothing more.
	hasEnded bool
	// committedWatermarks is Header.Watermarks as of the session's last checkpoint.
	committedWatermarks *watermark.Set

	Header Header
	// Files holds the committed files of all sessions, in position order.
	Files []File
	// CutID is the File.CutID of new files. It may change only while no file is open.
	CutID string
	// InheritedMarks, unless it is nil, gives the watermarks of new files, whose pages are not from a cluster.
	InheritedMarks watermark.Marks
	// SkipsDeletedKeyCount is for an increment that cannot read the keys of its base.
	SkipsDeletedKeyCount bool
}

func (s *Session) getUpdateNumber() int { return findPart(s.baseSequence).updateNumber }

// GetSegment returns the segment whose files the session writes.
func (s *Session) GetSegment() segment.Segment { return s.segment }

// deleteUncommittedFiles spares the files of later sessions, in case this one has been taken over.
func (s *Session) deleteUncommittedFiles(ctx context.Context, listing map[string]int64) error {
	isOwnData := func(name string) bool {
		session, isData := parseNumber(dataFileName, name)
		return isData && session <= s.number
	}
	// Every committed file is published. Staged files only take space, so a store that cannot list
	// them does not fail the export.
	_ = s.store.DiscardStaged(ctx, func(name string) bool {
		sequence, isCheckpoint := parseNumber(checkpointName, name)
		return isOwnData(name) || (isCheckpoint && sequence <= s.lastSequence)
	})
	isCommitted := collectNames(s.Files)
	return deleteFiles(ctx, s.store, listing, func(name string) bool { return isOwnData(name) && !isCommitted[name] })
}

// CreateFile starts a data file whose interval begins at start.
func (s *Session) CreateFile(start position.Position) (*FileWriter, error) {
	index := s.indexes.allocate()
	name := formatDataFileName(s.number, index, s.Header.Format)
	output, err := s.store.Create(name)
	if err != nil {
		return nil, err
	}
	file := File{Name: name, Interval: position.Interval{Start: start, End: start}, CutID: s.CutID}
	writer := &FileWriter{
		file: file, index: index, format: s.Header.Format, output: output, checksum: xxh3.New(),
		inheritedMarks: s.InheritedMarks,
		isIncremental:  s.Header.IsIncremental() || s.getUpdateNumber() > 0, countsDeletedKeys: s.Header.IsIncremental() && !s.SkipsDeletedKeyCount,
	}
	writer.startFragment()
	return writer, nil
}

// Commit adds staged files to the export, atomically. A file must follow its fragments. After an error the session must end.
func (s *Session) Commit(ctx context.Context, files []StagedFile) error {
	return s.commit(ctx, checkpoint{Files: files})
}

// Release is the last Commit of an interrupted session. It lets any machine resume without delay.
func (s *Session) Release(ctx context.Context, files []StagedFile) error {
	return s.commit(ctx, checkpoint{Files: files, IsReleased: true})
}

// encodeCheckpoint completes entry with the state of the session.
func (s *Session) encodeCheckpoint(entry checkpoint) []byte {
	entry.Header, entry.Owner, entry.Sessions = s.Header, s.owner, append(slices.Clone(s.earlierSessions), s.indexes.getRange(s.number))
	entry.FormatVersion = checkpointFormatVersion
	if entry.IsSnapshot {
		committed := make([]StagedFile, len(s.Files))
		for i, file := range s.Files {
			committed[i] = StagedFile{File: file, StagingID: s.unpublished[file.Name]}
		}
		entry.Files = slices.Concat(committed, entry.Files)
	} else if s.committedWatermarks != nil {
		entry.Watermarks, entry.OmitsKnownHeads = entry.Watermarks.WithoutHeadsOf(s.committedWatermarks), true
	}
	return encodeDocument(entry)
}

func (s *Session) commit(ctx context.Context, entry checkpoint) (err error) {
	defer func() { s.hasEnded = s.hasEnded || entry.IsReleased || err != nil }()
	name := formatCheckpointName(s.lastSequence + 1)
	entry.IsSnapshot = entry.IsSnapshot || s.lastSequence-s.snapshotSequence >= max(minSnapshotPeriod, len(s.Files)/snapshotFilesPerCheckpoint)
	if err := createExclusively(ctx, s.store, name, s.encodeCheckpoint(entry)); err != nil {
		return err
	}
	// A finished export has no checkpoints, so the name may have been free for that reason.
	if err := s.checkUnfinished(ctx, name); err != nil {
		return err
	}
	s.lastSequence++
	s.committedWatermarks = s.Header.Watermarks
	if err := s.addFiles(ctx, entry.Files); err != nil || !entry.IsSnapshot {
		return err
	}
	return s.truncateLog(ctx)
}

// checkUnfinished returns ErrFenced, and deletes the checkpoint called ownName, if the manifest exists.
func (s *Session) checkUnfinished(ctx context.Context, ownName string) error {
	_, err := readDocument(ctx, s.store, ManifestName)
	switch {
	case err == nil || encryption.IsKeyMismatch(err):
		return errors.Join(ErrFenced, s.store.Delete(ctx, ownName))
	case errors.Is(err, fs.ErrNotExist):
		return nil
	}
	return err
}

// addFiles publishes committed files, and removes those that they replace. Where a deleted file would keep
// its space, a fragment stays staged: only a later session or publishFragments publishes it.
func (s *Session) addFiles(ctx context.Context, files []StagedFile) error {
	var publishable []StagedFile
	for _, file := range files {
		if file.isFragment && s.store.KeepsDeletedFiles() {
			s.unpublished[file.Name] = file.StagingID
		} else {
			publishable = append(publishable, file)
		}
		s.indexes.markCommitted(file.index)
	}
	if err := publishFiles(ctx, s.store, publishable); err != nil {
		return err
	}
	var publishedNames, stagedNames []string
	for _, file := range files {
		first := sort.Search(len(s.Files), func(i int) bool { return file.Interval.Start.Less(s.Files[i].Interval.End) })
		replaced := findOverlapping(s.Files, file.Interval)
		for _, fragment := range replaced {
			if s.unpublished[fragment.Name] == "" {
				publishedNames = append(publishedNames, fragment.Name)
			} else {
				stagedNames = append(stagedNames, fragment.Name)
				delete(s.unpublished, fragment.Name)
			}
		}
		s.Files = slices.Replace(s.Files, first, first+len(replaced), file.File)
	}
	if len(stagedNames) > 0 {
		_, _ = s.store.DiscardStagedByName(ctx, stagedNames) // As in deleteUncommittedFiles.
	}
	return deleteNames(ctx, s.store, publishedNames)
}

// publishFragments publishes the committed fragments that no whole file has replaced, as after the loss of a cut.
func (s *Session) publishFragments(ctx context.Context) error {
	var fragments []StagedFile
	for name, stagingID := range s.unpublished {
		fragments = append(fragments, StagedFile{File: File{Name: name}, StagingID: stagingID})
	}
	err := publishFiles(ctx, s.store, fragments)
	if err == nil {
		clear(s.unpublished)
	}
	return err
}

// truncateLog deletes the session's checkpoints before the snapshot that it has just written. Its first
// checkpoint stays, because that name fences the previous session.
func (s *Session) truncateLog(ctx context.Context) error {
	var names []string
	for sequence := max(s.snapshotSequence, s.number+1); sequence < s.lastSequence; sequence++ {
		names = append(names, formatCheckpointName(sequence))
	}
	s.snapshotSequence = s.lastSequence
	return deleteNames(ctx, s.store, names)
}

// createExclusively returns ErrFenced if name holds other content. Equal content means that a repeated request met the
// result of its own first attempt. A file that vanishes meanwhile was removed by a later session.
func createExclusively(ctx context.Context, store blob.Store, name string, content []byte) error {
	err := blob.WriteFile(ctx, store, name, content)
	if errors.Is(err, blob.ErrDiscarded) {
		return ErrFenced
	}
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	existing, err := readDocument(ctx, store, name)
	if errors.Is(err, fs.ErrNotExist) || encryption.IsKeyMismatch(err) || (err == nil && !bytes.Equal(existing, content)) {
		return ErrFenced
	}
	return err
}

// DiscardFiles discards what this session staged but could not commit. It requires that Commit returned
// ErrFenced, because after any other error the checkpoint may exist.
func (s *Session) DiscardFiles(ctx context.Context) error {
	return s.store.DiscardStaged(ctx, func(name string) bool {
		session, isData := parseNumber(dataFileName, name)
		return isData && session == s.number
	})
}

// BuildManifest describes the committed files.
func (s *Session) BuildManifest() *Manifest {
	return newManifest(s.Header, s.Files, time.Now().UTC())
}

// Finish writes the manifest of a session of StartSession, provided that the committed files cover the order.
func (s *Session) Finish(ctx context.Context) (*Manifest, error) {
	return s.finishWith(ctx, s.BuildManifest())
}

func (s *Session) finishWith(ctx context.Context, manifest *Manifest) (*Manifest, error) {
	listing, err := manifest.checkFiles(ctx, s.store, position.All())
	if err == nil {
		err = s.discardLeftovers(ctx, listing)
	}
	if err != nil {
		return nil, err
	}
	return manifest, manifest.writeWithCopy(ctx, s.store, listing, nil)
}

// discardLeftovers removes what this and the earlier sessions have written and not committed.
func (s *Session) discardLeftovers(ctx context.Context, listing map[string]int64) error {
	if err := s.deleteUncommittedFiles(ctx, listing); err != nil {
		return err
	}
	for _, earlier := range s.earlierSessions {
		_ = earlier.discardFiles(ctx, s.store, s.Header.Format) // As in deleteUncommittedFiles.
	}
	return nil
}

// DeleteExport ends the session, and deletes the data of its export, so that the next session starts a new one.
// The log stays. A later session therefore adopts no file and repeats no name, which makes a late deletion harmless.
func (s *Session) DeleteExport(ctx context.Context) error {
	listing, err := s.store.List(ctx)
	if err != nil {
		return err
	}
	// The commit shows that the listing has no file of a later session.
	s.Files, s.Header.HoldFiles = nil, nil
	if err := s.commit(ctx, checkpoint{IsReleased: true, IsSnapshot: true, IsDiscarded: true}); err != nil {
		return err
	}
	return deleteFiles(ctx, s.store, listing, func(name string) bool {
		return dataFileName.MatchString(name) || catchUpPrefix.MatchString(name) || holdFileName.MatchString(name)
	})
}

// Close releases the lock of the store.
func (s *Session) Close() {
	if s.lock != nil {
		s.lock.Close()
	}
}

// busyError refuses an export or a segment that another session is writing.
type busyError struct{ error }

func (e busyError) Unwrap() error { return e.error }

// IsTaken reports whether err means that another session has the export or the segment.
func IsTaken(err error) bool { return errors.As(err, new(busyError)) || errors.Is(err, ErrFenced) }

func (s *Session) newBusyError() error {
	if s.segment.IsWhole() {
		return busyError{newRefusal("another export is writing to %s", s.store)}
	}
	return busyError{newRefusal("another export is writing segment %s to %s", s.segment, s.store)}
}

func newRefusal(format string, arguments ...any) error {
	return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, format, arguments...)
}
