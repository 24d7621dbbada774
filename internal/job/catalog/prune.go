package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/base/interruption"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
)

const (
	// maxPlanCount bounds the searches of one run, while further exports expire.
	maxPlanCount = 8
	// maxWriterSilence is three leases of an export, and three rounds of a continuous backup.
	maxWriterSilence = 15 * time.Second
	// maxClockLead bounds how far the host's clock may be ahead of the store's.
	maxClockLead = 5 * time.Minute
)

// PruneOptions configures Prune.
type PruneOptions struct {
	Options
	// Keep is positive.
	Keep     time.Duration
	IsDryRun bool
	// IgnoredDependents holds the locations, outside the root, at or below which no export keeps its base.
	IgnoredDependents []string
	// Report is called once for each export, after its deletion if keepReason is empty.
	Report func(entry *Entry, keepReason string)
}

// pruner is one run of Prune.
type pruner struct {
	PruneOptions
	rootPath string
	root     blob.Directory
	// namesDigests holds the Summary.NamesDigest of the first search, by location.
	namesDigests map[string]uint64
	isRunning    map[string]bool
	failures     map[string]error
	// markIDs holds the results of archive.ReadMarkID, by location.
	markIDs map[string]string
	catalog *catalog

	// Tests replace these.
	getStore       func(*Entry) blob.Store
	findKept       func(retention, *catalog) (map[*Entry]string, error)
	getTime        func() time.Time
	getHostTime    func() time.Time
	waitForWriters func(context.Context) error
}

// Prune deletes the exports under root that no restore within options.Keep needs. docs/backup-runbook.md has the rules.
func Prune(ctx context.Context, root string, options PruneOptions) error {
	return newPruner(root, options).run(ctx)
}

func newPruner(root string, options PruneOptions) *pruner {
	return &pruner{
		PruneOptions: options, rootPath: root, isRunning: map[string]bool{}, failures: map[string]error{}, markIDs: map[string]string{},
		getTime: time.Now, getHostTime: time.Now,
		waitForWriters: func(ctx context.Context) error { return wakeup.Sleep(ctx, maxWriterSilence) },
		getStore:       func(entry *Entry) blob.Store { return entry.directory.Store }, findKept: retention.findKept,
	}
}

func (p *pruner) run(ctx context.Context) (err error) {
	p.root, err = openRoot(ctx, p.rootPath, p.Timeout)
	if err != nil {
		return err
	}
	if p.root.Location == "/" {
		return newRefusal("ROOT is the whole file system, as from an unset variable")
	}
	lock, err := p.root.Lock()
	switch {
	case errors.Is(err, blob.ErrLocked):
		return newRefusal("another prune or an export is writing to %s", p.root)
	case err != nil:
		return err
	case lock != nil:
		defer lock.Close()
	}
	if err := p.checkClock(ctx); err != nil {
		return err
	}
	entries, reasons, err := p.planDeletions(ctx)
	if err == nil && slices.ContainsFunc(entries, func(entry *Entry) bool { return reasons[entry] == "" && entry.mayBeRunning() }) {
		if err = p.waitForWriters(ctx); err == nil {
			entries, reasons, err = p.planDeletions(ctx)
		}
	}
	if err == nil && !p.IsDryRun {
		entries, reasons, err = p.markExpired(ctx, entries, reasons)
	}
	if err != nil {
		return err
	}
	return p.applyPlan(ctx, entries, reasons)
}

// checkClock refuses a host whose clock is ahead, for which new exports look expired.
func (p *pruner) checkClock(ctx context.Context) error {
	hostTime := p.getHostTime()
	storeTime, err := p.root.ReadClock(ctx)
	switch {
	case err != nil && blob.IsURL(p.root.Location):
		return err
	case storeTime.IsZero(): // The root itself is read-only or full, which must not stop its pruning.
	case hostTime.Sub(storeTime) > maxClockLead:
		return newRefusal("the clock of this host shows %s, and that of %s shows %s: correct the wrong one",
			hostTime.UTC().Format(time.RFC3339), p.root, storeTime.UTC().Format(time.RFC3339))
	}
	return nil
}

func (e *Entry) mayBeRunning() bool { return !e.IsRemnant && (e.EndTime.IsZero() || e.Recorded != nil) }

// planDeletions searches the root, and returns its exports and the reason for each one that stays.
func (p *pruner) planDeletions(ctx context.Context) ([]*Entry, map[*Entry]string, error) {
	c, err := readCatalog(ctx, p.rootPath, p.root, p.Options)
	if err != nil {
		return nil, nil, err
	}
	isFirstSearch := p.namesDigests == nil
	if isFirstSearch {
		p.namesDigests = map[string]uint64{}
	}
	for _, entry := range c.entries {
		switch location := entry.directory.Location; {
		case location == p.root.Location && !errors.Is(entry.Problem, fs.ErrPermission):
			return nil, nil, newRefusal("%s is itself an export: name the directory that holds all exports", p.rootPath)
		case isFirstSearch:
			p.namesDigests[location] = entry.NamesDigest
		case p.namesDigests[location] != entry.NamesDigest:
			p.isRunning[location] = true
		}
	}
	rules := retention{now: p.getTime(), keep: p.Keep, isRunning: p.isRunning, failures: p.failures, outsideDependents: p.findOutsideDependents(c)}
	reasons, err := p.findKept(rules, c)
	p.catalog = c
	return c.entries, reasons, err
}

// findOutsideDependents returns, for each export that has one, a back reference that the search has not followed. A prune never
// reads there: an absent export may only have been moved, or be on a file system that this host has not mounted.
func (p *pruner) findOutsideDependents(c *catalog) map[*Entry]string {
	isFound, dependents := map[string]bool{}, map[*Entry]string{}
	for _, entry := range c.entries {
		isFound[entry.directory.Location] = true
	}
	known := append(slices.Clone(p.IgnoredDependents), p.root.Location)
	for _, entry := range c.entries {
		for _, location := range entry.dependents {
			if !isFound[location] && !slices.ContainsFunc(known, func(parent string) bool { return isAtOrBelow(location, parent) }) {
				dependents[entry] = location
			}
		}
	}
	return dependents
}

func isAtOrBelow(location, parent string) bool {
	path, err := blob.FindRelative(parent, location)
	return err == nil && !blob.IsURL(path) && filepath.IsLocal(path)
}

// markExpired marks the exports without a reason, and plans again: an export that has started meanwhile keeps its
// bases, and one that starts later refuses them.
func (p *pruner) markExpired(ctx context.Context, entries []*Entry, reasons map[*Entry]string) ([]*Entry, map[*Entry]string, error) {
	for range maxPlanCount {
		unmarked := slices.DeleteFunc(slices.Clone(entries), func(entry *Entry) bool {
			_, isMarked := p.markIDs[entry.directory.Location]
			return reasons[entry] != "" || isMarked || p.failures[entry.directory.Location] != nil
		})
		if len(unmarked) == 0 {
			return entries, reasons, nil
		}
		for _, entry := range unmarked {
			if err := p.markExport(ctx, entry); err != nil {
				p.failures[entry.directory.Location] = err
			}
		}
		var err error
		if entries, reasons, err = p.planDeletions(ctx); err != nil {
			return nil, nil, err
		}
	}
	return nil, nil, fmt.Errorf("the exports under %s have changed during each of %d searches", p.root, maxPlanCount)
}

func (p *pruner) markExport(ctx context.Context, entry *Entry) (err error) {
	if err = archive.Mark(ctx, p.getStore(entry)); err == nil {
		p.markIDs[entry.directory.Location], err = archive.ReadMarkID(ctx, p.getStore(entry))
	}
	return err
}

// applyPlan deletes each export before its bases, so that an interruption leaves none without them. An export that
// cannot be deleted keeps its bases, and no others.
func (p *pruner) applyPlan(ctx context.Context, entries []*Entry, reasons map[*Entry]string) error {
	var expired []*Entry
	for _, entry := range entries {
		if reasons[entry] == "" {
			expired = append(expired, entry)
		} else {
			p.keepExport(ctx, entry, reasons[entry])
		}
	}
	slices.SortStableFunc(expired, func(a, b *Entry) int { return cmp.Compare(b.chainLength, a.chainLength) })
	for _, entry := range expired {
		if reasons[entry] == "" && !p.IsDryRun {
			if err := p.deleteExport(ctx, entry); err != nil {
				p.failures[entry.directory.Location], reasons[entry] = err, describeFailure(err)
			}
		}
		if reasons[entry] != "" { // Its bases follow it in expired. They stay marked, for the next run.
			for _, base := range p.catalog.findBases(entry) {
				reasons[base] = cmp.Or(reasons[base], "a base of "+entry.Path)
			}
		}
		p.Report(entry, reasons[entry])
	}
	return cmp.Or(interruption.GetError(ctx), errors.Join(slices.Collect(maps.Values(p.failures))...))
}

// keepExport also adds the back references that entry's writer did not, for later runs.
func (p *pruner) keepExport(ctx context.Context, entry *Entry, reason string) {
	p.Report(entry, reason)
	if entry.isOutside || p.IsDryRun {
		return
	}
	if entry.IsMarked {
		if err := archive.Unmark(ctx, p.getStore(entry)); err != nil {
			p.failures[entry.directory.Location] = err
		}
	}
	for _, base := range p.catalog.findBases(entry) {
		if !base.isOutside && !slices.Contains(base.dependents, entry.directory.Location) {
			_ = archive.AddDependent(ctx, base.directory, entry.directory.Location) // A base that cannot be written cannot be marked either.
		}
	}
}

func (p *pruner) deleteExport(ctx context.Context, entry *Entry) error {
	if err := archive.DeleteMarked(ctx, p.getStore(entry), p.markIDs[entry.directory.Location]); err != nil {
		return err
	}
	return entry.directory.RemoveIfEmpty()
}
