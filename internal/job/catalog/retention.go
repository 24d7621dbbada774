package catalog

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/kvclient"
)

// retention decides which exports to keep, without I/O.
type retention struct {
	now  time.Time
	keep time.Duration
	// isRunning holds the locations of the exports that a process is writing.
	isRunning map[string]bool
	// failures holds, by location, why this run cannot delete an export.
	failures map[string]error
	// outsideDependents holds the location of an export outside the root that may need the entry.
	outsideDependents map[*Entry]string
}

// findKept returns the reason for each export that stays.
func (r retention) findKept(c *catalog) (map[*Entry]string, error) {
	reasons := map[*Entry]string{}
	var pending []*Entry
	keepEntry := func(entry *Entry, reason string) {
		if reason != "" && reasons[entry] == "" && !entry.IsRemnant {
			reasons[entry], pending = reason, append(pending, entry)
		}
	}
	for _, entry := range c.entries {
		if entry.IsRemnant && entry.isOutside {
			reasons[entry] = "outside ROOT"
		}
		if entry.HasUnknownBase && len(c.findReferrers(entry)) == 0 {
			return nil, fmt.Errorf("%s is unreadable, so any export may be its base: repair it, or move it out of ROOT: %s", entry.Path, entry.Problem.Error())
		}
		if err := r.failures[entry.directory.Location]; err != nil {
			reasons[entry], pending = describeFailure(err), append(pending, entry)
		}
		keepEntry(entry, r.explainKeeping(entry, c))
		if location := r.outsideDependents[entry]; location != "" {
			keepEntry(entry, "a base of "+location+", which is outside ROOT; once that is not needed, pass it to --ignore-dependent")
		}
	}
	for ; len(pending) > 0; pending = pending[1:] {
		entry := pending[0]
		for _, base := range c.findBases(entry) {
			keepEntry(base, "a base of "+entry.Path)
		}
		if entry.Merge == nil && !entry.isBaseMissing {
			continue
		}
		for _, other := range c.entries {
			switch {
			case other.ClusterID != entry.ClusterID:
			case entry.Merge != nil && other.StartTime.Equal(entry.Merge.InputStartTime):
				keepEntry(other, "the input of the unfinished merge "+entry.Path)
			case entry.isBaseMissing && other.StartTime.Before(entry.StartTime):
				keepEntry(other, "the missing base of "+entry.Path+" may need it")
			}
		}
	}
	return reasons, nil
}

func describeFailure(err error) string { return "it cannot be deleted: " + err.Error() }

// explainKeeping returns why entry stays whether or not it is a base, or "".
func (r retention) explainKeeping(entry *Entry, c *catalog) string {
	isUnfinished := entry.EndTime.IsZero()
	switch {
	case entry.isLinked:
		return "a symbolic link leads to it"
	case entry.Problem != nil && (!entry.IsMarked || entry.ClusterID == ""):
		return "broken: " + entry.Problem.Error()
	case r.isRunning[entry.directory.Location]:
		return "running"
	case isUnfinished && r.now.Sub(entry.getLastWriteTime()) <= max(r.keep, kvclient.DefaultMaxCheckpointAge):
		return "running or resumable"
	case r.now.Sub(entry.getLastWriteTime()) <= r.keep || r.now.Sub(r.getHostEndTime(entry)) <= r.keep:
		return "within --keep"
	case slices.ContainsFunc(c.entries, func(other *Entry) bool { return r.supersedes(other, entry) && !c.dependsOn(entry, other) }):
		return ""
	case isUnfinished:
		return "no later export has its keys"
	case len(entry.Prefix) > 0 && entry.IsOutline:
		return "its prefix is encrypted, and only --identity can show that a later export has it"
	case len(entry.Prefix) > 0:
		return "the newest state of its prefix"
	}
	return "the newest state of the cluster " + entry.ClusterID
}

// supersedes reports whether newer is a restorable and later state of every key that older has selected.
// A time in the future is not trusted, and neither is an export that can vanish with the target of a link.
// The cluster's clock may have been behind for older, so its host's clock and its watermarks can each contradict the order.
func (r retention) supersedes(newer, older *Entry) bool {
	return newer.GetState() == StateFinished && newer.ClusterID == older.ClusterID && newer.hasKeysOf(older) &&
		!newer.isOutside && !newer.getLastWriteTime().After(r.now) && newer.isLaterThan(older) &&
		!older.Versions.IsAheadOf(newer.Versions) && !r.getHostEndTime(older).After(cmp.Or(r.getHostEndTime(newer), newer.getStateTime()))
}

// dependsOn reports whether base, or a copy of it, is in the chain of entry. It is then the earlier state, whatever the dates.
func (c *catalog) dependsOn(entry, base *Entry) bool {
	for entry.IsIncremental() && entry.Base.ManifestSHA256 != base.ManifestSHA256 {
		copies := c.byDigest[entry.Base.ManifestSHA256]
		if len(copies) == 0 {
			return false
		}
		entry = copies[0]
	}
	return entry.IsIncremental()
}

// getHostEndTime returns the zero time instead of one in the future, which shows that the host's clock was the wrong one.
func (r retention) getHostEndTime(entry *Entry) time.Time {
	if entry.HostEndTime.After(r.now) {
		return time.Time{}
	}
	return entry.HostEndTime
}

// isLaterThan reports whether e has every write of other, and was written after it. A merge has the times of its input.
func (e *Entry) isLaterThan(other *Entry) bool {
	if e.getSyncTime().Equal(other.getSyncTime()) && e.getStateTime().Equal(other.getStateTime()) {
		return e.getLastWriteTime().After(other.getLastWriteTime())
	}
	return e.getSyncTime().After(other.getStateTime())
}

// hasKeysOf is false if the prefixes cannot be compared, because one is encrypted.
func (e *Entry) hasKeysOf(other *Entry) bool {
	return len(e.Prefix) == 0 || (!e.IsOutline && !other.IsOutline && bytes.HasPrefix(other.Prefix, e.Prefix))
}

// getStateTime returns the time after which e has no write.
func (e *Entry) getStateTime() time.Time {
	switch {
	case e.Recorded != nil && !e.Recorded.LastTime.IsZero():
		return e.Recorded.LastTime
	case e.EndTime.IsZero():
		return e.StartTime
	}
	return e.EndTime
}

// getSyncTime returns a time before which e has every acknowledged write.
func (e *Entry) getSyncTime() time.Time {
	if e.Recorded != nil {
		return e.Recorded.SyncTime
	}
	return e.StartTime
}

// getLastWriteTime is later than getStateTime for a merged export, whose times are those of its input.
func (e *Entry) getLastWriteTime() time.Time {
	if e.Merge != nil && e.Merge.Time.After(e.getStateTime()) {
		return e.Merge.Time
	}
	return e.getStateTime()
}
