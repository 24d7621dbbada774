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
	return name == ContinuousName || roundName.MatchString(name) || roundDataName.MatchString(name) || indexName.MatchString(name) ||
		lastRoundName.MatchString(name)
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
