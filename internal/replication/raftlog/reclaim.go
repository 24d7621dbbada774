package raftlog

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// maxRewriteDivisor permits rewriting the entries that pin the oldest segment if they are at most
// this fraction of the log, which bounds write amplification.
const maxRewriteDivisor = 4

// maxRetentionFactor times Options.RetainedSize bounds a log whose reclamation is postponed.
const maxRetentionFactor = 4

// CanPostponeReclaim reports whether the log is small and recent enough to keep all its entries for now.
func (l *Log) CanPostponeReclaim() bool {
	return l.GetSize() < maxRetentionFactor*l.retainedSize && !l.isOldestSegmentExpired()
}

// ReclaimApplied releases the segments that are expired or beyond Options.RetainedSize; their files are
// freed after the next Sync. It reports true if it needs newer SetDurableApplied values to go on.
func (l *Log) ReclaimApplied() (needsFlush bool) { return l.reclaim(0, nil) }

// Reclaim is ReclaimApplied, except that a group that applies nothing does not pin the log: its
// entries are rewritten to the newest segment. It requires current SetDurableApplied values. With
// stale ones, busy groups would be rewritten in turn, each time with all entries since then.
// It reads no file: it stops at a segment whose entries are neither cached nor in reads, which come
// from PrepareRewrites and have been run.
func (l *Log) Reclaim(reads []*Read) (needsFlush bool) {
	return l.reclaim(l.getMaxRewriteSize(), reads)
}

func (l *Log) getMaxRewriteSize() int64 { return max(l.GetSize(), l.retainedSize) / maxRewriteDivisor }

func (l *Log) reclaim(maxRewriteSize int64, reads []*Read) (needsFlush bool) {
	l.rotateIfFull()
	l.rotateIfSealed()
	l.cache.evict(l.writer.syncedAddress.Load())
	// Rewrites add to the log, so the limit is fixed first.
	limitAddress := l.writer.endAddress - l.retainedSize
	for len(l.segments) > 1 && (l.segments[1].startAddress <= limitAddress || l.isOldestSegmentExpired()) {
		if l.computePinningSize(l.segments[1].startAddress) > maxRewriteSize {
			return true
		}
		rewrites, isComplete := l.collectRewrites(l.segments[1].startAddress, reads)
		if !isComplete {
			return true
		}
		l.releaseOldestSegment(rewrites)
	}
	return false
}

// computePinningSize returns the bytes to rewrite in order to free everything before address.
func (l *Log) computePinningSize(address int64) (size int64) {
	for _, group := range l.groups {
		if group.pinsBefore(address) {
			for _, entry := range group.locations[group.countDurableApplied():] {
				size += int64(entry.size) + entryEncodingOverhead
			}
		}
	}
	return size
}

func (l *Log) releaseOldestSegment(rewrites map[*Group][]*raftpb.Entry) {
	oldest, next := l.segments[0], l.segments[1]
	for _, id := range l.ListGroups() {
		group := l.groups[id]
		group.relocateFromSegmentsBefore(next, rewrites[group])
	}
	l.writer.add(record{kind: kindRelease, index: next.sequence}, nil, nil)
	l.writer.release(oldest)
	l.segments = slices.Delete(l.segments, 0, 1)
}

// relocateFromSegmentsBefore writes the records after which recovery needs no segment before next.
// unapplied holds the entries that may not be discarded, if the group pins such a segment.
func (g *Group) relocateFromSegmentsBefore(next *segment, unapplied []*raftpb.Entry) {
	oldCount, appliedCount := g.countBefore(next.startAddress), g.countDurableApplied()
	if oldCount <= appliedCount {
		if oldCount > 0 || g.baseSequence != 0 && g.baseSequence < next.sequence {
			g.discardFirst(oldCount)
			g.writeBase(kindTruncate, nil)
		}
		return
	}
	g.discardFirst(appliedCount)
	g.locations, g.cached = nil, nil
	g.writeBase(kindReset, unapplied)
}

// countBefore returns the number of entries that are stored before address.
func (g *Group) countBefore(address int64) int {
	count, _ := slices.BinarySearchFunc(g.locations, address, func(l location, address int64) int {
		return cmp.Compare(l.address, address)
	})
	return count
}

// countDurableApplied returns the number of entries that may be discarded.
func (g *Group) countDurableApplied() int {
	return int(min(max(g.durableAppliedIndex, g.baseIndex), g.getLastIndex()) - g.baseIndex)
}
