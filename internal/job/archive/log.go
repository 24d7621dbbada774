package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"regexp"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/position"
)

const (
	// maxStoreRequests bounds the small requests that are in flight to a store.
	maxStoreRequests = 32
	// checkpointFormatVersion 2 added snapshots, and files that replace earlier ones. 3 added cuts and updates.
	checkpointFormatVersion = 3
	// maxLogReads bounds the attempts to read a log whose writer deletes checkpoints meanwhile.
	maxLogReads = 3
)

var checkpointName = regexp.MustCompile(`^checkpoint-(\d{8,15})\.json$`)

func formatCheckpointName(sequence int) string { return fmt.Sprintf("checkpoint-%08d.json", sequence) }

// checkpoint is one entry of the log. It adds durable files to the export, and shows that its session
// was alive.
type checkpoint struct {
	Header
	Owner owner `json:"owner"`
	// IsReleased marks the last checkpoint of a session that stopped in an orderly way.
	IsReleased bool `json:"released,omitempty"`
	// IsSnapshot marks a checkpoint that lists every file, and so supersedes the earlier ones.
	IsSnapshot bool `json:"snapshot,omitempty"`
	// IsDiscarded marks a snapshot without files that ends an export. The next session starts one with its own header.
	IsDiscarded bool `json:"discarded,omitempty"`
	// OmitsKnownHeads marks a checkpoint whose watermarks lack the heads that are as in the previous one.
	OmitsKnownHeads bool `json:"omits_known_heads,omitempty"`
	// Files replace the earlier files that they overlap.
	Files []StagedFile `json:"files,omitempty"`
	// Sessions describes the earlier sessions and this one.
	Sessions []stagingRange `json:"runs,omitempty"`
}

// StagedFile is a durable data file that stays invisible until a checkpoint lists it.
type StagedFile struct {
	File
	// StagingID is empty in a snapshot if the file is already published.
	StagingID string `json:"staging_id,omitempty"`

	index      int
	isFragment bool
}

// owner identifies the process of a session.
type owner struct {
	Host      string `json:"host"`
	ProcessID int    `json:"process_id"`
	// Nonce tells the session's own checkpoint from a rival's.
	Nonce string `json:"nonce"`
}

// hasExited reports whether the process o is known to have ended, which only a process of the same host can tell.
func (o owner) hasExited(observer owner) bool {
	return o.isOnHostOf(observer) && errors.Is(syscall.Kill(o.ProcessID, 0), syscall.ESRCH)
}

func (o owner) isOnHostOf(other owner) bool { return o.Host == other.Host && o.Host != "" }

// checkpointLog is the sum of the checkpoints in a store.
type checkpointLog struct {
	last         *checkpoint // nil if there is none.
	lastSequence int
	// header is that of a checkpoint or a segment's manifest, or nil if there is neither.
	header *Header
	files  []StagedFile
	// holdFiles has those of every checkpoint and manifest, in the order of files.
	holdFiles []File
}

// readLog returns the logs of one update in store, or with updateNumber 0 those of the passes, and the listing that led to them.
func readLog(ctx context.Context, store blob.Store, updateNumber int) (log *checkpointLog, listing map[string]int64, err error) {
	for range maxLogReads {
		listing, err = store.List(ctx)
		if err != nil {
			break
		}
		log, err = readCheckpoints(ctx, store, listing, updateNumber)
		if !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return log, listing, err
}

// readCheckpoints also returns a log with fs.ErrNotExist, which then lacks the documents that were deleted since listing.
func readCheckpoints(ctx context.Context, store blob.Store, listing map[string]int64, updateNumber int) (*checkpointLog, error) {
	var sequences []int
	for name := range listing {
		if sequence, ok := parseNumber(checkpointName, name); ok && findPart(sequence).updateNumber == updateNumber {
			sequences = append(sequences, sequence)
		}
	}
	slices.Sort(sequences)
	names := make([]string, len(sequences))
	for i, sequence := range sequences {
		names[i] = formatCheckpointName(sequence)
	}
	checkpoints, absenceErr := readDocuments[checkpoint](ctx, store, names, checkpointFormatVersion)
	if absenceErr != nil && !errors.Is(absenceErr, fs.ErrNotExist) {
		return nil, absenceErr
	}
	log, earlierSegmentFileCount := &checkpointLog{}, 0
	for i, entry := range checkpoints {
		if entry == nil {
			continue
		}
		if sequences[i]/sequencesPerSegment != log.lastSequence/sequencesPerSegment {
			earlierSegmentFileCount = len(log.files)
		}
		if entry.IsSnapshot {
			log.files = log.files[:earlierSegmentFileCount]
		}
		if entry.IsDiscarded {
			log.holdFiles = nil
		}
		log.holdFiles = append(log.holdFiles, entry.HoldFiles...)
		entry.FormatVersion = entry.getVersion() // The header becomes the manifest's.
		log.last, log.lastSequence, log.files = entry, sequences[i], append(log.files, entry.Files...)
		log.header = &entry.Header
	}
	for i := len(checkpoints) - 1; absenceErr == nil && i > 0 && checkpoints[i].OmitsKnownHeads; i-- {
		if earlier := checkpoints[i-1].Watermarks; earlier != nil && log.last.Watermarks != nil {
			log.last.Watermarks.AddHeadsOf(earlier)
		}
	}
	if err := log.addManifests(ctx, store, listPartManifests(listing, updateNumber)); err != nil {
		return nil, err
	}
	return log, absenceErr
}

// addManifests adds the finished parts whose manifests have names.
func (l *checkpointLog) addManifests(ctx context.Context, store blob.Store, names []string) error {
	manifests, err := readDocuments[Manifest](ctx, store, names, updateVersion)
	if err != nil {
		return err
	}
	for _, manifest := range manifests {
		l.header, l.holdFiles = &manifest.Header, append(l.holdFiles, manifest.HoldFiles...)
		for _, file := range manifest.Files {
			l.files = append(l.files, StagedFile{File: file})
		}
	}
	return nil
}

// listPartManifests returns their names in the order of the segments.
func listPartManifests(listing map[string]int64, updateNumber int) []string {
	names := slices.DeleteFunc(slices.Collect(maps.Keys(listing)), func(name string) bool {
		return !partManifestName.MatchString(name) || findUpdateNumber(name) != updateNumber
	})
	slices.Sort(names)
	return names
}

// readDocuments reads on after an absent document, which stays nil.
func readDocuments[Document Manifest | checkpoint | updatePlan](ctx context.Context, store blob.Store, names []string, supportedVersion int) ([]*Document, error) {
	documents, absenceErrs := make([]*Document, len(names)), make([]error, len(names))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxStoreRequests)
	for i, name := range names {
		reads.Go(func() error {
			content, err := readDocument(ctx, store, name)
			if err == nil {
				documents[i], err = decodeDocument[Document](name, content, supportedVersion)
			} else if errors.Is(err, fs.ErrNotExist) {
				absenceErrs[i], err = err, nil
			}
			return err
		})
	}
	err := reads.Wait()
	return documents, cmp.Or(err, cmp.Or(absenceErrs...))
}

// selectPresentFiles omits the committed files that are still staged, or have since been replaced,
// removed or truncated. The result is in position order.
func (l *checkpointLog) selectPresentFiles(listing map[string]int64) (files []File) {
	for _, file := range l.files {
		if file.isIn(listing) {
			files = append(files, file.File)
		}
	}
	return selectLatest(files)
}

// findAbsentFiles returns the committed files that listing lacks, and that no later file has replaced.
func (l *checkpointLog) findAbsentFiles(listing map[string]int64) (files []File) {
	for _, file := range l.files {
		files = append(files, file.File)
	}
	return slices.DeleteFunc(selectLatest(files), func(file File) bool { return file.isIn(listing) })
}

// selectLatest drops each of files that a later one overlaps, and sorts the rest by position. It suits only files that replace
// each other, which those of two updates do not.
func selectLatest(files []File) (latest []File) {
	var covered position.Set
	for _, file := range slices.Backward(files) {
		if !covered.Overlaps(file.Interval) {
			covered.Add(file.Interval)
			latest = append(latest, file)
		}
	}
	sortFiles(latest)
	return latest
}

func (f *File) isIn(listing map[string]int64) bool {
	size, isPresent := listing[f.Name]
	return isPresent && size == f.GetStoredSize()
}

// GetStoredSize returns the size that a listing shows.
func (f *File) GetStoredSize() int64 { return cmp.Or(f.EncryptedSize, f.Size) }

// publishFiles requires that a checkpoint lists each of files.
func publishFiles(ctx context.Context, store blob.Store, files []StagedFile) error {
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(maxStoreRequests)
	for _, file := range files {
		if file.StagingID != "" {
			requests.Go(func() error { return store.Publish(ctx, file.Name, file.StagingID) })
		}
	}
	return requests.Wait()
}

// deleteFiles deletes the files of listing for which isObsolete returns true.
func deleteFiles(ctx context.Context, store blob.Store, listing map[string]int64, isObsolete func(name string) bool) error {
	return deleteNames(ctx, store, slices.DeleteFunc(slices.Collect(maps.Keys(listing)), func(name string) bool { return !isObsolete(name) }))
}

func deleteNames(ctx context.Context, store blob.Store, names []string) error {
	deletes, ctx := errgroup.WithContext(ctx)
	deletes.SetLimit(maxStoreRequests)
	for _, name := range names {
		deletes.Go(func() error { return store.Delete(ctx, name) })
	}
	return deletes.Wait()
}

func collectNames(files []File) map[string]bool {
	names := make(map[string]bool, len(files))
	for _, file := range files {
		names[file.Name] = true
	}
	return names
}
