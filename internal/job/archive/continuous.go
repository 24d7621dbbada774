package archive

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/encryption"
	"github.com/telwick/telwick/internal/job/segment"
)

const (
	// ContinuousName is the file whose presence marks a continuous backup. It holds a Header.
	ContinuousName = "continuous.json"
	// maxConcurrentLogs bounds the segments whose rounds are searched at once.
	maxConcurrentLogs = 16
)

// IsContinuousFileName reports whether a continuous backup can have a file called name.
func IsContinuousFileName(name string) bool {
	return name == ContinuousName || roundName.MatchString(name) || roundDataName.MatchString(name) || indexName.MatchString(name)
}

// Continuous is a continuous backup: for each segment, a growing log of the changes since a base.
type Continuous struct {
	Header
	encryption.Protection
	Store blob.Store

	hasChecksum bool
}

// OpenContinuous reads only the header. Its error wraps fs.ErrNotExist if store has no continuous backup.
func OpenContinuous(ctx context.Context, store blob.Store) (*Continuous, error) {
	manifest, err := readManifestFile(ctx, store, ContinuousName)
	if err != nil {
		return nil, err
	}
	if !manifest.IsIncremental() || manifest.SegmentCount < 0 || manifest.SegmentCount > segment.MaxCount {
		return nil, newCorruptionError(ContinuousName, "base or segment_count is missing or invalid")
	}
	return &Continuous{Header: manifest.Header, Protection: manifest.Protection, Store: store, hasChecksum: manifest.hasChecksum}, nil
}

func (c *Continuous) getSegmentCount() int { return max(c.SegmentCount, 1) }

func (c *Continuous) getLog(index int) *roundLog {
	return &roundLog{store: c.Store, backupTime: c.StartTime, segment: segment.Segment{Index: index, Count: c.SegmentCount}, isOutline: c.IsOutline}
}

// mapLogs returns the result of read for each segment of c.
func mapLogs[Result any](ctx context.Context, c *Continuous, read func(context.Context, *roundLog) (Result, error)) ([]Result, error) {
	results := make([]Result, c.getSegmentCount())
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(maxConcurrentLogs)
	for index := range results {
		readers.Go(func() (err error) {
			results[index], err = read(ctx, c.getLog(index))
			return err
		})
	}
	return results, readers.Wait()
}

func (c *Continuous) newUnfinishedError(index int) error {
	return fmt.Errorf("%w: segment %s of the continuous backup %s has no whole round of a common cut yet, so only its base can be restored",
		ErrUnfinished, c.getLog(index).segment, c.Store)
}

// CheckRounds returns ErrCorrupt if a segment has a missing, damaged or foreign round, or lacks bytes of its change files.
// It reads only the last round and those that no index repeats, and their outlines suffice.
func (c *Continuous) CheckRounds(ctx context.Context) error {
	_, err := mapLogs(ctx, c, func(ctx context.Context, log *roundLog) (struct{}, error) { return struct{}{}, log.checkListing(ctx) })
	return err
}

func (l *roundLog) checkListing(ctx context.Context) error {
	lastSequence, err := l.findLastSequence(ctx)
	if err != nil || lastSequence < 0 {
		return err
	}
	last, err := l.readDocument(ctx, l.formatRoundName(lastSequence))
	if err != nil {
		return err
	}
	listing, err := l.store.ListPrefix(ctx, l.formatRoundPrefix())
	if err != nil {
		return err
	}
	indexes, err := l.store.ListPrefix(ctx, l.formatIndexPrefix())
	if err != nil {
		return err
	}
	if err := l.checkNames(listing, lastSequence, last.Size); err != nil {
		return err
	}
	for sequence := range lastSequence + 1 {
		if _, isIndexed := indexes[l.formatIndexName(sequence/groupSize)]; isIndexed && sequence < lastSequence {
			continue
		}
		r, err := l.readRound(ctx, sequence)
		if err == nil && sequence == lastSequence {
			err = l.checkHoldFile(ctx, r)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkHoldFile returns ErrCorrupt if the hold file of r is missing or has another size.
func (l *roundLog) checkHoldFile(ctx context.Context, r round) error {
	if r.HoldFile == nil {
		return nil
	}
	listing, err := l.store.ListPrefix(ctx, r.HoldFile.Name)
	if err == nil && !r.HoldFile.isIn(listing) {
		return newCorruptionError(l.store.String()+"/"+r.HoldFile.Name, "the file is missing or truncated")
	}
	return err
}

// checkNames returns ErrCorrupt unless listing has every round up to lastSequence, and expectedSize bytes of their change files.
func (l *roundLog) checkNames(listing map[string]int64, lastSequence int, expectedSize int64) error {
	for sequence := range lastSequence + 1 {
		if _, isPresent := listing[l.formatRoundName(sequence)]; !isPresent {
			return newCorruptionError(l.store.String()+"/"+l.formatRoundName(sequence), "the file is missing")
		}
	}
	var totalSize int64
	for name, size := range listing {
		if sequence, isData := parseNumber(roundDataName, name); isData && sequence <= lastSequence {
			totalSize += size
		}
	}
	if totalSize < expectedSize {
		return newCorruptionError(l.store.String(), "the change files of segment %s have %d bytes, expected %d", l.segment, totalSize, expectedSize)
	}
	return nil
}

func findEarlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func findLater(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
