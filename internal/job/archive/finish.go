package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/position"
)

// newManifest derives the totals from files.
func newManifest(header Header, files []File, endTime time.Time) *Manifest {
	return &Manifest{Header: header, EndTime: endTime, RecordCount: CountRecords(files), DeletedKeyCount: sumDeletedKeys(files), Files: files}
}

// sumDeletedKeys returns nil unless each of files has a count.
func sumDeletedKeys(files []File) *int64 {
	var count int64
	for _, file := range files {
		if file.DeletedKeyCount == nil {
			return nil
		}
		count += *file.DeletedKeyCount
	}
	return &count
}

// HasRecords reports whether the state that m describes has a record. Its files are in store, and base is nil for a full export.
func (m *Manifest) HasRecords(ctx context.Context, store blob.Store, base *Export) (bool, error) {
	// The writer may have no key for the files of the pass, so it cannot tell if an update has deleted all of their records.
	isPassKept := len(m.UpdateFiles) == 0 || m.Files[0].EncryptedSize > 0
	earlierCount := m.RecordCount + CountRecords(slices.Concat(m.EarlierUpdates...))
	switch {
	case m.UpdatedRecordCount != nil && (base == nil || *m.UpdatedRecordCount > 0):
		return *m.UpdatedRecordCount > 0, nil
	case CountRecords(m.UpdateFiles) > 0 || (earlierCount > 0 && isPassKept):
		return true, nil
	case earlierCount == 0 && base == nil:
		return false, nil
	}
	cursor := (&Export{Manifest: *m, Store: store, base: base}).WithoutValues().NewCursor(position.All())
	defer cursor.Close()
	row, err := cursor.Next(ctx)
	return row != nil, err
}

// checkFiles returns the listing of store, provided that the files of m are in it and cover interval.
func (m *Manifest) checkFiles(ctx context.Context, store blob.Store, interval position.Interval) (map[string]int64, error) {
	if err := m.validate("checkpoints"); err != nil {
		return nil, err
	}
	if missing := FindMissingIn(m.Files, interval); !missing.IsEmpty() {
		return nil, fmt.Errorf("no committed file holds the interval %s", FormatInterval(missing.Intervals()[0]))
	}
	listing, err := store.List(ctx)
	if err != nil {
		return nil, err
	}
	if file := findLostFile(m.listAllFiles(), listing); file != nil {
		return nil, newRemovalError(store, file)
	}
	return listing, nil
}

func newRemovalError(store blob.Store, file *File) error {
	return fmt.Errorf("%s/%s was removed or truncated during the export", store, file.Name)
}

// writeWithCopy is write for a whole export.
func (m *Manifest) writeWithCopy(ctx context.Context, store blob.Store, listing map[string]int64, writer *Session) error {
	if m.Watermarks != nil {
		m.Watermarks = new(m.Watermarks.Summarize()) // Only a resume needs every head.
	}
	if m.HoldFiles = m.ListHoldFiles(); len(m.HoldFiles) > 0 {
		m.FormatVersion = holdsVersion
	}
	if file := findLostFile(m.HoldFiles, listing); file != nil {
		return newRemovalError(store, file)
	}
	content := m.encode()
	if err := writeManifestCopy(ctx, store, content); err != nil {
		return err
	}
	err := m.write(ctx, store, listing, content, writer)
	if errors.Is(err, ErrFenced) {
		deleteRejectedCopy(ctx, store, content)
	}
	return err
}

// write stores content, which encodes m, and deletes the files of listing that it supersedes. listing must be the result of checkFiles.
// writer, unless it is nil, leaves the manifest to a successor.
func (m *Manifest) write(ctx context.Context, store blob.Store, listing map[string]int64, content []byte, writer *Session) error {
	isListed := collectNames(slices.Concat(m.listAllFiles(), m.HoldFiles))
	isListed[formatManifestCopyName(computeDigest(content))] = true
	if err := deleteFiles(ctx, store, listing, func(name string) bool { return isReadWithoutManifest(name, listing[name]) && !isListed[name] }); err != nil {
		return err
	}
	if writer != nil { // The deletions can outlast its lease.
		if isTakenOver, err := hasFile(ctx, store, formatCheckpointName(writer.lastSequence+1)); isTakenOver || err != nil {
			return cmp.Or(err, ErrFenced)
		}
	}
	if err := createExclusively(ctx, store, ManifestName, content); err != nil {
		return err
	}
	// The export is finished whatever happens now: readers ignore checkpoints beside a manifest.
	isObsolete := func(name string) bool {
		return isProgressFile(name) || catchUpPrefix.MatchString(name) || manifestCopyName.MatchString(name) || holdFileName.MatchString(name)
	}
	_ = store.DiscardStaged(ctx, func(name string) bool { return name == ManifestName || isObsolete(name) })
	_ = deleteFiles(ctx, store, listing, func(name string) bool { return isObsolete(name) && !isListed[name] })
	return nil
}

func isProgressFile(name string) bool {
	return checkpointName.MatchString(name) || partManifestName.MatchString(name) || updatePlanName.MatchString(name) ||
		heartbeatName.MatchString(name) || barrierName.MatchString(name)
}
