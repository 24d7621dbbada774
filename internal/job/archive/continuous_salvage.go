package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"regexp"
	"slices"

	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/segment"
)

// roundSegmentName captures the index of the segment in the name of each of its files.
var roundSegmentName = regexp.MustCompile(`^rounds?-(\d{4})-`)

// openRoundsWithoutHeader returns the latest state of a continuous backup whose header is lost or damaged, and nil for anything else.
// Only the header identifies the base, so the state has only the records and the holds that the rounds store.
func openRoundsWithoutHeader(ctx context.Context, store blob.Store) (*Export, error) {
	if _, err := OpenContinuous(ctx, store); !errors.Is(err, ErrCorrupt) && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	listing, err := store.List(ctx)
	names := slices.Sorted(maps.Keys(listing))
	if err != nil || slices.ContainsFunc(names, dataFileName.MatchString) { // The rounds are then late files of a deleted backup.
		return nil, err
	}
	backup := &Continuous{Header: Header{Format: FormatNative, SegmentCount: min(findHighestNumber(listing, roundSegmentName)+1, segment.MaxCount)}, Store: store}
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !roundName.MatchString(name) }) {
		var rounds []round
		document, err := backup.getLog(0).readDocument(ctx, name)
		if err == nil {
			rounds, err = document.decodeRounds(name)
		}
		if err != nil && !errors.Is(err, ErrCorrupt) {
			return nil, err
		}
		if len(rounds) > 0 {
			backup.StartTime = rounds[0].BackupTime
			return backup.openWithoutBase(ctx)
		}
	}
	return nil, nil
}

func (c *Continuous) openWithoutBase(ctx context.Context) (*Export, error) {
	export, err := c.openLatestState(ctx)
	if err != nil {
		return nil, err
	}
	export.lacksBase = true
	export.Notice = fmt.Sprintf("%s has no intact %s, which names its base, so only the records of its rounds are read: "+
		"import its base first, and then this backup with --allow-partial --overwrite; the keys that it has deleted stay", c.Store, ContinuousName)
	return export, nil
}
