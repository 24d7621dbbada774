package offline

import (
	"slices"
	"sort"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

// loggedEntry is an entry whose writes have versions from UnknownVersion on.
type loggedEntry struct {
	term, index uint64
	// endVersion is the version counter after the entry.
	endVersion uint64
	// nextTermOffset is the distance to the first entry of a later term in the same log, or 0 if there is none.
	nextTermOffset int
}

// linkTerms sets nextTermOffset in the entries of one log.
func linkTerms(entries []loggedEntry) {
	for i := len(entries) - 2; i >= 0; i-- {
		if next := entries[i+1]; next.term != entries[i].term {
			entries[i].nextTermOffset = 1
		} else if next.nextTermOffset != 0 {
			entries[i].nextTermOffset = next.nextTermOffset + 1
		}
	}
}

// getNextUnknownVersion keeps the versions of different logs apart.
func (c *Copy) getNextUnknownVersion() uint64 {
	if len(c.logged) == 0 {
		return UnknownVersion
	}
	return c.logged[len(c.logged)-1].endVersion
}

// IsLoggedWriteIn reports whether history provably has the entry that has given a record its version, which is at least UnknownVersion.
func (c *Copy) IsLoggedWriteIn(history *pb.SpanHistory, version uint64) bool {
	return c.isLoggedEntryIn(history, sort.Search(len(c.logged), func(i int) bool { return version < c.logged[i].endVersion }))
}

// recordDeletions must precede the addition of entry to c.logged.
func (c *Copy) recordDeletions(entry statemachine.Entry) {
	if c.deletionIndexes == nil {
		c.deletionIndexes = map[string]int{}
	}
	for _, request := range entry.Command.GetWrites() {
		for _, mutation := range request.Mutations {
			if mutation.Delete {
				c.deletionIndexes[string(mutation.Key)] = len(c.logged)
			}
		}
	}
}

// ListLoggedDeletions returns the keys in interval that a log without a state deletes and that the copy lacks, in position order.
func (c *Copy) ListLoggedDeletions(interval position.Interval) (keys [][]byte) {
	for text := range c.deletionIndexes {
		key := []byte(text)
		if at := position.OfKey(key); interval.Contains(at) {
			// An unreadable record counts as absent, which can only add a report.
			if _, version, err := c.Engine.Get(storage.KeyspaceData, at.Hash(), key); err != nil || version == 0 {
				keys = append(keys, key)
			}
		}
	}
	slices.SortFunc(keys, func(a, b []byte) int { return position.OfKey(a).Compare(position.OfKey(b)) })
	return keys
}

// IsLoggedDeletionIn is IsLoggedWriteIn for a key of ListLoggedDeletions.
func (c *Copy) IsLoggedDeletionIn(history *pb.SpanHistory, key []byte) bool {
	return c.isLoggedEntryIn(history, c.deletionIndexes[string(key)])
}

func (c *Copy) isLoggedEntryIn(history *pb.SpanHistory, i int) bool {
	for i < len(c.logged) {
		entry := c.logged[i]
		if isApplied := statemachine.HasAppliedEntry(history, entry.term, entry.index); isApplied || entry.nextTermOffset == 0 {
			return isApplied
		}
		i += entry.nextTermOffset // The history may no longer have the branch of an old term.
	}
	return false
}
