package archive

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/position"
)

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
	files := slices.Concat(m.Files, m.CatchUpFiles)
	if index := slices.IndexFunc(files, func(file File) bool { return !file.isIn(listing) }); index >= 0 {
		return nil, fmt.Errorf("%s/%s was removed or truncated during the export", store, files[index].Name)
	}
	return listing, nil
}

// write stores m, and deletes the files of listing that it supersedes.
func (m *Manifest) write(ctx context.Context, store blob.Store, listing map[string]int64) error {
	content, _ := json.MarshalIndent(m, "", "  ") // No field can fail.
	if err := createExclusively(ctx, store, ManifestName, append(content, '\n')); err != nil {
		return err
	}
	// The export is finished whatever happens now: readers ignore checkpoints beside a manifest.
	_ = store.DiscardStaged(ctx, func(name string) bool {
		return name == ManifestName || isProgressFile(name) || catchUpPrefix.MatchString(name)
	})
	isListed := collectNames(m.CatchUpFiles)
	_ = deleteFiles(ctx, store, listing, func(name string) bool {
		return isProgressFile(name) || (catchUpPrefix.MatchString(name) && !isListed[name])
	})
	return nil
}

func isProgressFile(name string) bool {
	return checkpointName.MatchString(name) || segmentManifestName.MatchString(name)
}
