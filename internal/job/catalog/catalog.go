// Package catalog finds the exports under a root directory or prefix, and deletes those that have expired.
package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/telwick/telwick/internal/base/interruption"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/encryption"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// The states of an export.
const (
	StateFinished   = "finished"
	StateUnfinished = "unfinished"
	StateBroken     = "broken"
)

// Options configures a search for exports.
type Options struct {
	Timeout time.Duration
	// BaseDirectories are those of --base-dir.
	BaseDirectories []string
	// Identities, which may be empty, reveal the prefixes of encrypted exports.
	Identities encryption.Identities
	// FirstName excludes the directories directly under the root whose names sort before it.
	FirstName string
}

// Entry is an export. Its Problem and HasIntactPass include the passes of its bases.
type Entry struct {
	archive.Summary
	// Path starts with the root as it was given, and is valid wherever a command takes an export.
	Path string
	// BasePath is empty for a full export. It is the recorded location if the base is missing.
	BasePath string

	directory blob.Directory
	// dependents holds the locations that the export's back references name.
	dependents []string
	// isLinked reports that a symbolic link under the root leads to the export or to one of its files.
	isLinked bool
	// isOutside reports that the export is not itself under the root.
	isOutside bool
	// isBaseMissing reports that no export has the digest in Base.
	isBaseMissing bool
	// chainLength is 0 until resolveBase has been called, and 1 for a full export.
	chainLength int
}

// GetKind returns full, incremental or continuous.
func (e *Entry) GetKind() string {
	switch {
	case e.Recorded != nil:
		return "continuous"
	case e.IsIncremental() || e.HasUnknownBase:
		return "incremental"
	}
	return "full"
}

// GetFirstTime returns StartTime, or the earliest time to which a continuous backup can be restored.
func (e *Entry) GetFirstTime() time.Time {
	if e.Recorded != nil && !e.EndTime.IsZero() {
		return e.Recorded.StartTime
	}
	return e.StartTime
}

// GetState returns StateFinished if every file of the export and its bases has its size. Only `verify` reads the files.
func (e *Entry) GetState() string {
	switch {
	case e.Problem != nil:
		return StateBroken
	case e.EndTime.IsZero():
		return StateUnfinished
	}
	return StateFinished
}

// catalog is the result of one search.
type catalog struct {
	// entries is in the order of the start times. It lacks the bases that no path under the root leads to.
	entries []*Entry
	// byDigest holds the copies of each finished export, including those bases.
	byDigest map[string][]*Entry
	options  Options
	finder   *archive.BaseFinder
}

// List returns the exports under root, in the order of their start times.
func List(ctx context.Context, root string, options Options) ([]*Entry, error) {
	directory, err := openRoot(ctx, root, options.Timeout)
	if err != nil {
		return nil, err
	}
	c, err := readCatalog(ctx, root, directory, options)
	if err != nil {
		return nil, err
	}
	return c.entries, nil
}

func openRoot(ctx context.Context, root string, timeout time.Duration) (blob.Directory, error) {
	directory, err := blob.OpenDirectory(ctx, root, timeout)
	if err == nil {
		_, err = directory.ListPrefix(ctx, archive.ManifestName)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		err = newRefusal("ROOT is not an existing directory or bucket: %v", err)
	}
	return directory, err
}

func readCatalog(ctx context.Context, root string, directory blob.Directory, options Options) (*catalog, error) {
	ctx = encryption.WithOutlines(ctx, options.Identities)
	entries, err := findEntries(ctx, root, directory, options.FirstName)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(entries, func(a, b *Entry) int { return cmp.Or(a.StartTime.Compare(b.StartTime), cmp.Compare(a.Path, b.Path)) })
	c := &catalog{entries: entries, byDigest: map[string][]*Entry{}, options: options, finder: archive.NewBaseFinder(options.Timeout, options.BaseDirectories)}
	for _, entry := range entries {
		c.addDigest(entry)
	}
	for _, entry := range entries {
		c.resolveBase(ctx, entry)
	}
	return c, interruption.GetError(ctx) // A cancellation would otherwise pass for damage.
}

func (c *catalog) addDigest(entry *Entry) {
	if entry.ManifestSHA256 != "" {
		c.byDigest[entry.ManifestSHA256] = append(c.byDigest[entry.ManifestSHA256], entry)
	}
}

// findReferrers returns the exports that have a back reference to entry.
func (c *catalog) findReferrers(entry *Entry) []*Entry {
	return slices.DeleteFunc(slices.Clone(c.entries), func(other *Entry) bool { return !slices.Contains(other.dependents, entry.directory.Location) })
}

// findBases returns each copy of the base of entry. Only back references show that of an unreadable export.
func (c *catalog) findBases(entry *Entry) []*Entry {
	if entry.HasUnknownBase {
		return c.findReferrers(entry)
	}
	return c.byDigest[entry.Base.ManifestSHA256]
}

// resolveBase sets the fields of entry that depend on its bases. Each link holds the digest of the next, so there is no cycle.
func (c *catalog) resolveBase(ctx context.Context, entry *Entry) {
	if entry.chainLength > 0 {
		return
	}
	entry.chainLength = 1
	if !entry.IsIncremental() {
		return
	}
	if len(c.byDigest[entry.Base.ManifestSHA256]) == 0 {
		if err := c.addOutsideBase(ctx, entry); err != nil {
			entry.isBaseMissing, entry.BasePath, entry.Problem = true, entry.Base.Location, cmp.Or(entry.Problem, err)
			entry.HasIntactPass = false
			return
		}
	}
	var base *Entry
	for _, candidate := range c.byDigest[entry.Base.ManifestSHA256] {
		c.resolveBase(ctx, candidate)
		entry.chainLength = max(entry.chainLength, candidate.chainLength+1)
		if base == nil || rankBase(entry, candidate) > rankBase(entry, base) {
			base = candidate
		}
	}
	entry.BasePath = base.Path
	if !base.HasIntactPass {
		entry.HasIntactPass, entry.Problem = false, cmp.Or(entry.Problem, fmt.Errorf("its base %s is broken", base.Path))
	}
}

// rankBase prefers the copy of a base that a reader of entry takes, and then an intact one.
func rankBase(entry, base *Entry) int {
	switch {
	case filepath.Dir(base.directory.String()) == filepath.Dir(entry.directory.String()):
		return 2
	case base.HasIntactPass:
		return 1
	}
	return 0
}

func (c *catalog) addOutsideBase(ctx context.Context, entry *Entry) error {
	location, err := c.finder.FindBase(ctx, entry.directory, entry.Base)
	if err != nil {
		return err
	}
	directory, err := blob.OpenDirectory(ctx, location, c.options.Timeout)
	if err != nil {
		return err
	}
	summary, err := archive.Summarize(ctx, directory.Store, nil)
	if err != nil {
		return err
	}
	if summary == nil || summary.ManifestSHA256 != entry.Base.ManifestSHA256 {
		return fmt.Errorf("its base %s has changed", location)
	}
	c.addDigest(&Entry{Summary: *summary, Path: location, directory: directory, isOutside: true})
	return nil
}

func newRefusal(format string, arguments ...any) error {
	return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, format, arguments...)
}
