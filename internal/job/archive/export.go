package archive

import (
	"context"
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
	"github.com/telwick/telwick/internal/job/encryption"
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
	// Protection is that of the manifest.
	encryption.Protection
	// Notice, unless empty, tells a user that e was not read from the expected place.
	Notice string

	location string
	// hasChecksum reports that the manifest has a checksum of its own, or that of an encrypted document.
	hasChecksum bool
	// base is nil unless the export is incremental and has its base.
	base *Export
	// lacksBase reports that the data files are change files whose base is lost or unknown.
	lacksBase bool
	// hasSalvagedCatchUp reports that no manifest lists CatchUpFiles. They are then the files of a catch-up or of updates, which
	// may overlap, be incomplete or follow an obsolete pass, so only their records are read.
	hasSalvagedCatchUp bool
	// logs is set by openUnfinished. The first is that of the passes.
	logs []*checkpointLog
	// damageNotices names the files whose loss OpenPartial has found, and that FindIncomplete does not show.
	damageNotices []string
	// unlisted, unless it is nil, reads the intervals between the Files of an increment, without its base.
	unlisted *Export
	// omitted holds the intervals of the files that OmitFiles was given.
	omitted []position.Interval
	// skipsValues is set by WithoutValues.
	skipsValues bool
	// state is nil unless the export is a state of a continuous backup. focus is set by Focus.
	state *continuousState
	focus position.Interval
}

// WithoutValues returns a copy of e, which may be nil, whose cursors read only the keys that they need. Those
// have checksums of their own, but other damage goes unnoticed.
func (e *Export) WithoutValues() *Export {
	if e == nil {
		return nil
	}
	keysOnly := *e
	keysOnly.skipsValues, keysOnly.base = true, e.base.WithoutValues()
	return &keysOnly
}

// Open reads the manifest at location, or else the latest state of a continuous backup, or else the checkpoints.
// location may also name the manifest itself. It also
// opens the bases of an incremental export, which must be complete: beside it, in baseDirectories, or where they were.
func Open(ctx context.Context, location string, timeout time.Duration, baseDirectories ...string) (*Export, error) {
	export, err := openLink(ctx, location, timeout)
	if err != nil {
		return nil, err
	}
	search := baseSearch{timeout: timeout, directories: baseDirectories}
	if err := search.openBases(ctx, export); err != nil {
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
		export, err = openLatestState(ctx, store)
	}
	if errors.Is(err, fs.ErrNotExist) {
		export, err = openUnfinished(ctx, store)
	}
	if err != nil {
		return nil, describeAbsence(store, err)
	}
	export.location = trimManifestName(location)
	return export, nil
}

// describeAbsence returns INVALID_ARGUMENT if err shows that store has no export, and otherwise err.
func describeAbsence(store blob.Store, err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "no export at %s: %v", store, err)
	}
	return err
}

// openStore returns a store that decrypts with the identities of ctx.
func openStore(ctx context.Context, location string, timeout time.Duration) (blob.Store, error) {
	store, err := blob.Open(ctx, trimManifestName(location), timeout)
	if err != nil {
		return nil, err
	}
	return wrapStore(ctx, store), nil
}

func wrapStore(ctx context.Context, store blob.Store) blob.Store {
	if ctx.Value(partialReadKey{}) != nil {
		store = badSectorStore{store}
	}
	return encryption.NewReader(ctx, store)
}

func trimManifestName(location string) string {
	if !blob.IsURL(location) && filepath.Base(location) == ManifestName {
		return filepath.Dir(location)
	}
	return location
}

func readManifest(ctx context.Context, store blob.Store) (*Export, error) {
	export, err := readManifestFile(ctx, store, ManifestName)
	if err == nil && !export.hasChecksum {
		err = checkManifestDigest(ctx, store, export.ManifestSHA256)
	}
	if err != nil {
		return nil, err
	}
	return export, nil
}

func readManifestFile(ctx context.Context, store blob.Store, name string) (*Export, error) {
	file, err := openDocument(ctx, store, name)
	if err != nil {
		return nil, err
	}
	content, err := readOpenDocument(name, file)
	if err != nil {
		return nil, err
	}
	manifest, err := decodeManifest(name, content)
	if err != nil {
		return nil, err
	}
	if err := manifest.validate(name); err != nil {
		return nil, err
	}
	if document, isEncrypted := file.(*encryption.Document); isEncrypted {
		return &Export{Manifest: *manifest, ManifestSHA256: document.SHA256, Store: store, Protection: document.Protection, hasChecksum: true}, nil
	}
	return &Export{Manifest: *manifest, ManifestSHA256: computeDigest(content), Store: store, hasChecksum: hasChecksum(content)}, nil
}

// IsFinished reports whether the export has a manifest.
func (e *Export) IsFinished() bool { return e.ManifestSHA256 != "" }

// CheckComplete returns ErrUnfinished or ErrCorrupt unless a manifest covers the whole order.
func (e *Export) CheckComplete() error {
	missing := FindMissing(e.Files)
	switch {
	case e.HasLostBase():
		return fmt.Errorf("%w: %s lacks a base", errBrokenChain, e.Store)
	case !e.IsFinished() && e.IsContinuous():
		return e.state.checkWhole()
	case !e.IsFinished():
		return fmt.Errorf("%w: %s has no %s, and lacks %.3g%% of the order", ErrUnfinished, e.Store, ManifestName, 100*missing.Fraction())
	case !missing.IsEmpty() && !e.IsOutline:
		return newCorruptionError(ManifestName, "no file holds the interval %s", FormatInterval(missing.Intervals()[0]))
	case e.countListedRecords() != e.RecordCount:
		return newCorruptionError(ManifestName, "its files have %d records, expected %d", e.countListedRecords(), e.RecordCount)
	}
	for _, files := range e.listUpdates() {
		if missing := FindMissing(files); !missing.IsEmpty() && !e.IsOutline {
			return newCorruptionError(ManifestName, "no update file holds the interval %s", FormatInterval(missing.Intervals()[0]))
		}
	}
	return nil
}

// OpenComplete is Open for an export that must pass CheckComplete.
func OpenComplete(ctx context.Context, location string, timeout time.Duration, baseDirectories ...string) (*Export, error) {
	export, err := Open(ctx, location, timeout, baseDirectories...)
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
	isListed := collectNames(e.listAllFiles())
	names := slices.Sorted(maps.Keys(listing))
	return slices.DeleteFunc(names, func(name string) bool { return isListed[name] || !isReadWithoutManifest(name, listing[name]) }), err
}

// DescribePrefix tells a user that e, which has a prefix, is not a full export.
func (e *Export) DescribePrefix() string {
	return fmt.Sprintf("%s is not a full export: it holds only the keys with the prefix %q", e.Store, e.Prefix)
}
