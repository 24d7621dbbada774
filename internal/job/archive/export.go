package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sort"
	"syscall"
	"time"

	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// Export is an export that is open for reading. Its files are disjoint, but unless CheckComplete
// returns nil they may not cover the order.
type Export struct {
	// Manifest lacks the end time and the record count if the export is unfinished.
	Manifest
	// ManifestSHA256 is empty if the export is unfinished.
	ManifestSHA256 string
	Store          blob.Store

	location string
	// base is nil unless the export is incremental.
	base *Export
}

// Open reads the manifest at location, or else the checkpoints. location may also name the
// manifest itself. It also opens the bases of an incremental export, which must be complete.
func Open(ctx context.Context, location string, timeout time.Duration) (*Export, error) {
	export, err := openLink(ctx, location, timeout)
	if err != nil {
		return nil, err
	}
	if err := export.openBases(ctx, timeout); err != nil {
		return nil, err
	}
	return export, nil
}

func openLink(ctx context.Context, location string, timeout time.Duration) (*Export, error) {
	store, err := openStore(ctx, location, timeout)
	if err != nil {
		return nil, err
	}
	export, err := readManifest(ctx, store)
	if errors.Is(err, fs.ErrNotExist) {
		export, err = openUnfinished(ctx, store)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "no export at %s: %v", store, err)
	}
	if err == nil {
		export.location = trimManifestName(location)
	}
	return export, err
}

func openStore(ctx context.Context, location string, timeout time.Duration) (blob.Store, error) {
	return blob.Open(ctx, trimManifestName(location), timeout)
}

func trimManifestName(location string) string {
	if !blob.IsURL(location) && filepath.Base(location) == ManifestName {
		return filepath.Dir(location)
	}
	return location
}

func readManifest(ctx context.Context, store blob.Store) (*Export, error) {
	content, err := blob.ReadFile(ctx, store, ManifestName)
	if err != nil {
		return nil, err
	}
	manifest, err := decodeDocument[Manifest](ManifestName, content, formatVersion)
	if err != nil {
		return nil, err
	}
	if err := manifest.validate(ManifestName); err != nil {
		return nil, err
	}
	return &Export{Manifest: *manifest, ManifestSHA256: fmt.Sprintf("%x", sha256.Sum256(content)), Store: store}, nil
}

func openUnfinished(ctx context.Context, store blob.Store) (*Export, error) {
	log, _, err := readLog(ctx, store)
	if err != nil {
		return nil, err
	}
	export := &Export{Store: store}
	if log.last != nil {
		// A running export may have committed files that the first listing lacks.
		listing, err := store.List(ctx)
		if err != nil {
			return nil, err
		}
		export.Header, export.Files = log.last.Header, log.selectPresentFiles(listing)
		return export, export.validate("checkpoints")
	}
	return export, nil
}

// IsFinished reports whether the export has a manifest.
func (e *Export) IsFinished() bool { return e.ManifestSHA256 != "" }

// CheckComplete returns ErrUnfinished or ErrCorrupt unless a manifest covers the whole order.
func (e *Export) CheckComplete() error {
	missing := FindMissing(e.Files)
	switch {
	case !e.IsFinished():
		return fmt.Errorf("%w: %s has no %s, and lacks %.3g%% of the order", ErrUnfinished, e.Store, ManifestName, 100*missing.Fraction())
	case !missing.IsEmpty():
		return newCorruptionError(ManifestName, "no file holds the interval %s", FormatInterval(missing.Intervals()[0]))
	case CountRecords(e.Files) != e.RecordCount:
		return newCorruptionError(ManifestName, "its files have %d records, expected %d", CountRecords(e.Files), e.RecordCount)
	}
	return nil
}

// OpenComplete is Open for an export that must pass CheckComplete.
func OpenComplete(ctx context.Context, location string, timeout time.Duration) (*Export, error) {
	export, err := Open(ctx, location, timeout)
	if err != nil {
		return nil, err
	}
	return export, export.CheckComplete()
}

// FindFiles returns the files that overlap interval, in position order.
func (e *Export) FindFiles(interval position.Interval) []File {
	return findOverlapping(e.Files, interval)
}

func findOverlapping(files []File, interval position.Interval) []File {
	files = files[sort.Search(len(files), func(i int) bool { return interval.Start.Less(files[i].Interval.End) }):]
	return files[:sort.Search(len(files), func(i int) bool { return !files[i].Interval.Overlaps(interval) })]
}

// FindStrayFiles returns the names of the data files that the export does not list.
func (e *Export) FindStrayFiles(ctx context.Context) ([]string, error) {
	listing, err := e.Store.List(ctx)
	isListed := collectNames(e.Files)
	names := slices.Sorted(maps.Keys(listing))
	return slices.DeleteFunc(names, func(name string) bool { return isListed[name] || !dataFileName.MatchString(name) }), err
}

// DescribePrefix tells a user that e, which has a prefix, is not a full export.
func (e *Export) DescribePrefix() string {
	return fmt.Sprintf("%s is not a full export: it holds only the keys with the prefix %q", e.Store, e.Prefix)
}
