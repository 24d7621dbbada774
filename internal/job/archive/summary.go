package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/encryption"
	"github.com/telwick/telwick/internal/protocol/watermark"
)

// Summary describes one export without its bases, from its manifest or checkpoints and a listing.
type Summary struct {
	// Header has no ClusterID if no manifest or checkpoint is readable.
	Header
	// ManifestSHA256 is empty unless the export has or had a manifest. EndTime is zero if it never had a state.
	ManifestSHA256 string
	EndTime        time.Time
	IsConsistent   bool
	// HostEndTime is that of the manifest, or of the last rounds.
	HostEndTime time.Time
	// Versions is empty unless the manifest or the last rounds have readable watermarks.
	Versions watermark.VersionSample
	// Recorded is nil unless it is a continuous backup.
	Recorded    *RecordedRange
	RecordCount int64
	// LacksRecordCount reports an export with an update whose writer has not counted the result.
	LacksRecordCount bool
	// Size is that of all of the export's files.
	Size int64
	// Problem is nil unless the export is broken.
	Problem error
	// HasIntactPass reports that the export has every file that an increment needs of it, which excludes its catch-up.
	HasIntactPass bool
	// HasUnknownBase reports that the export may be incremental, although Header is unreadable.
	HasUnknownBase bool
	// IsMarked reports that a prune has started to delete the export, and IsRemnant that no file with its header remains.
	IsMarked, IsRemnant bool
	// NamesDigest changes whenever a writer commits.
	NamesDigest uint64
}

// Summarize returns nil if store holds no export. listing is a recent result of store.List, or nil. An error is that of a listing.
func Summarize(ctx context.Context, store blob.Store, listing map[string]int64) (summary *Summary, err error) {
	store = encryption.NewReader(ctx, store)
	// A writer that finishes deletes the checkpoints which the listing has.
	for attempt := range maxLogReads {
		if listing == nil || attempt > 0 {
			if listing, err = store.List(ctx); err != nil {
				return nil, err
			}
		}
		if listing, err = confirmListing(ctx, store, listing); err != nil {
			return nil, err
		}
		maps.DeleteFunc(listing, func(name string, _ int64) bool { return !isOwnName(name) })
		summary = summarizeListing(ctx, store, listing, attempt == maxLogReads-1)
		if summary == nil || !errors.Is(summary.Problem, fs.ErrNotExist) {
			return summary, nil
		}
	}
	if !hasAnyFile(ctx, store, listing) {
		return nil, nil
	}
	return summary, nil
}

// hasAnyFile is false if every listed file is absent. Some servers go on listing an object after its deletion.
func hasAnyFile(ctx context.Context, store blob.Store, listing map[string]int64) bool {
	names := slices.SortedFunc(maps.Keys(listing), func(a, b string) int { return cmp.Compare(listing[a], listing[b]) })
	return slices.ContainsFunc(names, func(name string) bool {
		file, err := store.Open(ctx, name)
		if err == nil {
			file.Close()
		}
		return !errors.Is(err, fs.ErrNotExist)
	})
}

// listedStore answers listings from an earlier one.
type listedStore struct {
	blob.Store
	listing map[string]int64
}

func (s listedStore) ListPrefix(_ context.Context, prefix string) (map[string]int64, error) {
	selected := map[string]int64{}
	for name, size := range s.listing {
		if strings.HasPrefix(name, prefix) {
			selected[name] = size
		}
	}
	return selected, nil
}

// hasMoreThanLastRounds reports whether listing has a file other than the empty lastRoundName files, which the prune of release 0.4.0 leaves.
func hasMoreThanLastRounds(listing map[string]int64) bool {
	for name := range listing {
		if !lastRoundName.MatchString(name) {
			return true
		}
	}
	return false
}

// confirmListing fails for a listing that is empty or that of a remnant, unless the root documents are absent too. A server that is shutting down can list no key.
func confirmListing(ctx context.Context, store blob.Store, listing map[string]int64) (_ map[string]int64, err error) {
	if hasMoreThanLastRounds(listing) {
		return listing, nil
	}
	for _, name := range []string{ManifestName, ContinuousName} {
		file, openErr := store.Open(ctx, name)
		if errors.Is(openErr, fs.ErrNotExist) {
			continue
		} else if openErr == nil {
			file.Close()
		}
		if listing, err = store.List(ctx); hasMoreThanLastRounds(listing) || err != nil { // The file may be new.
			return listing, err
		}
		return nil, fmt.Errorf("the listing of %s shows no export, but %w", store, cmp.Or(openErr, fmt.Errorf("it has %s", name)))
	}
	return listing, nil
}

// isOwnName reports whether an export or a prune writes files called name.
func isOwnName(name string) bool {
	name = trimCatchUpPrefix(name)
	return anyMarkerName.MatchString(name) || (IsReservedName(name) && !catchUpPrefix.MatchString(name))
}

// isHeaderName reports whether the file called name makes its directory a finished or a resumable export.
func isHeaderName(name string) bool {
	return isRootDocument(name) || ((checkpointName.MatchString(name) || partManifestName.MatchString(name)) && findUpdateNumber(name) == 0)
}

func isRootDocument(name string) bool { return name == ManifestName || name == ContinuousName }

func summarizeListing(ctx context.Context, store blob.Store, listing map[string]int64, isLastAttempt bool) *Summary {
	names := slices.Sorted(maps.Keys(listing))
	if len(names) == 0 || (len(names) == 1 && isRootDocument(names[0]) && isForeignDocument(ctx, store, names[0])) {
		return nil
	}
	s := &Summary{IsMarked: slices.ContainsFunc(names, anyMarkerName.MatchString)}
	names = slices.DeleteFunc(names, anyMarkerName.MatchString)
	s.NamesDigest = xxh3.HashString(strings.Join(names, "/"))
	for _, name := range names {
		s.Size += listing[name]
	}
	if slices.ContainsFunc(names, IsContinuousFileName) {
		s.Recorded = &RecordedRange{}
	}
	switch {
	case slices.Contains(names, ContinuousName):
		if s.Problem = s.readContinuous(ctx, listedStore{store, listing}); s.Problem != nil { // A follower may be ahead of listing.
			s.Problem = s.readContinuous(ctx, store)
		}
	case slices.Contains(names, ManifestName):
		s.Problem = s.readFinished(ctx, store, listing)
	case slices.ContainsFunc(names, isHeaderName):
		s.Problem = s.readUnfinished(ctx, store, listing, isLastAttempt)
	case s.IsMarked || !hasMoreThanLastRounds(listing):
		s.IsRemnant, s.Problem = true, errors.New("a prune has deleted a part of it")
		return s
	default:
		s.Problem = fmt.Errorf("it has no %s, %s or checkpoint", ManifestName, ContinuousName)
	}
	if s.ClusterID == "" {
		if export, err := readManifestCopy(ctx, store); err == nil {
			s.setManifest(export)
		} else {
			s.HasUnknownBase = mayBeIncremental(ctx, store, listing)
		}
	}
	s.Watermarks = nil // They are most of a header's memory.
	return s
}

// isForeignDocument reports whether the file called name is readable, and that of another program.
func isForeignDocument(ctx context.Context, store blob.Store, name string) bool {
	content, err := readDocument(ctx, store, name)
	var fields struct {
		FormatVersion json.RawMessage `json:"format_version"`
	}
	return err == nil && (json.Unmarshal(content, &fields) != nil || fields.FormatVersion == nil)
}

func (s *Summary) setManifest(export *Export) {
	s.Header, s.ManifestSHA256, s.EndTime, s.IsConsistent = export.Header, export.ManifestSHA256, export.EndTime, export.IsConsistent
	s.HostEndTime, s.Versions = export.HostEndTime, export.ListMarks().SampleVersions()
	count, isKnown := export.GetFinalRecordCount()
	s.RecordCount, s.LacksRecordCount = count, !isKnown
}

func (s *Summary) readFinished(ctx context.Context, store blob.Store, listing map[string]int64) error {
	export, err := readManifest(ctx, store)
	if err != nil {
		return err
	}
	s.setManifest(export)
	if export.EndTime.IsZero() {
		return newCorruptionError(ManifestName, "end_time is missing")
	}
	if err := cmp.Or(export.CheckComplete(), export.checkListing(listing, export.listOwnFiles())); err != nil {
		return err
	}
	s.HasIntactPass = true
	return export.checkListing(listing, slices.Concat(export.CatchUpFiles, export.ListHoldFiles()))
}

func (s *Summary) readContinuous(ctx context.Context, store blob.Store) error {
	backup, err := OpenContinuous(ctx, store)
	if err != nil {
		return err
	}
	*s.Recorded = RecordedRange{}
	logEnds, err := backup.readLogEnds(ctx)
	if err == nil {
		var marks watermark.Marks
		for _, last := range logEnds {
			marks = append(marks, last.Marks...)
		}
		s.HostEndTime, s.Versions = findHostEndTime(logEnds), marks.SampleVersions()
		*s.Recorded, err = backup.computeRange(ctx, logEnds)
	}
	s.Header, s.EndTime, s.RecordCount, s.IsConsistent = backup.Header, s.Recorded.EndTime, s.Recorded.RecordCount, s.Recorded.IsConsistent
	if err != nil && !errors.Is(err, ErrUnfinished) {
		return err
	}
	return backup.CheckRounds(ctx)
}

// readUnfinished does without the deleted checkpoints if isLastAttempt. Of many running segments, one always deletes some meanwhile.
func (s *Summary) readUnfinished(ctx context.Context, store blob.Store, listing map[string]int64, isLastAttempt bool) error {
	log, err := readCheckpoints(ctx, store, listing, 0)
	if err != nil && (!isLastAttempt || log == nil || log.header == nil) {
		return err
	}
	if log.header == nil || log.header.ClusterID == "" || log.header.StartTime.IsZero() {
		return newCorruptionError("checkpoints", "cluster_id or start_time is missing")
	}
	s.Header, s.RecordCount = *log.header, CountRecords(log.selectPresentFiles(listing))
	return nil
}

// mayBeIncremental judges an export without a readable header by the start of its smallest data file.
func mayBeIncremental(ctx context.Context, store blob.Store, listing map[string]int64) bool {
	names := slices.Collect(maps.Keys(listing))
	dataNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return !dataFileName.MatchString(name) || findUpdateNumber(name) > 0
	})
	if len(dataNames) == 0 {
		return slices.ContainsFunc(names, isRecoverableLogName)
	}
	name := slices.MinFunc(dataNames, func(a, b string) int { return cmp.Compare(listing[a], listing[b]) })
	if strings.HasSuffix(name, string(FormatJSONLines)) {
		return false
	}
	file, err := store.Open(ctx, name)
	if err != nil {
		return true
	}
	defer file.Close()
	magic := make([]byte, len(nativeMagic)-1)
	_, err = io.ReadFull(file, magic)
	return err != nil || !strings.HasPrefix(nativeMagic, string(magic))
}

// isRecoverableLogName reports whether a repair could make the file called name the start of an export without data files.
// A late request can leave a barrier, a heartbeat or a later round in an export that was deleted, and those restore nothing.
func isRecoverableLogName(name string) bool {
	for _, pattern := range []*regexp.Regexp{roundName, indexName} {
		if number, isMatch := parseNumber(pattern, name); isMatch {
			return number == 0
		}
	}
	return name == ContinuousName || checkpointName.MatchString(name) || partManifestName.MatchString(name)
}

// BaseFinder finds bases as the readers of exports do. It is not safe for concurrent use.
type BaseFinder struct{ search baseSearch }

// NewBaseFinder takes the directories of --base-dir.
func NewBaseFinder(timeout time.Duration, directories []string) *BaseFinder {
	return &BaseFinder{baseSearch{timeout: timeout, directories: directories, digests: map[string]string{}}}
}

// FindBase returns the location of the base that link names for the export in directory.
func (f *BaseFinder) FindBase(ctx context.Context, directory blob.Directory, link BaseLink) (string, error) {
	base, err := f.search.findBase(ctx, &Export{Manifest: Manifest{Header: Header{Base: link}}, Store: directory.Store, location: directory.Location})
	if err != nil {
		return "", err
	}
	return base.location, nil
}
