package raftlog

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// maxRewriteDivisor permits rewriting the entries that pin the oldest log file if they are at most
// this fraction of the log, which bounds write amplification.
const maxRewriteDivisor = 4

// ReclaimApplied releases the log files that are expired or beyond Options.RetainedSize; unless the archive
// keeps them, they are freed after the next Sync. It reports true if it needs newer SetDurableApplied values to go on.
func (l *Log) ReclaimApplied() (needsFlush bool) { return l.reclaim(0, nil) }

// Reclaim is ReclaimApplied, except that a group that applies nothing does not pin the log: its
// entries are rewritten to the newest log file. It requires current SetDurableApplied values. With
// stale ones, busy groups would be rewritten in turn, each time with all entries since then.
// It reads no file: it stops at a log file whose entries are neither cached nor in reads, which come
// from PrepareRewrites and have been run.
func (l *Log) Reclaim(reads []*Read) (needsFlush bool) {
	return l.reclaim(l.getMaxRewriteSize(), reads)
}

func (l *Log) getMaxRewriteSize() int64 { return max(l.GetSize(), l.retainedSize) / maxRewriteDivisor }

func (l *Log) reclaim(maxRewriteSize int64, reads []*Read) (needsFlush bool) {
	// Rotations and rewrites add to the log, so the limit is fixed first.
	limitAddress := l.writer.endAddress - l.retainedSize
	defer l.trimArchive(l.writer.endAddress - l.neededSize)
	l.rotateIfFull()
	l.rotateIfSealed()
	l.cache.evict(l.writer.syncedAddress.Load())
	for len(l.logFiles) > 1 && (l.logFiles[1].startAddress <= limitAddress || l.isOldestFileExpired()) {
		if l.computePinningSize(l.logFiles[1].startAddress) > maxRewriteSize {
			return true
		}
		rewrites, isComplete := l.collectRewrites(l.logFiles[1].startAddress, reads)
		if !isComplete {
			return true
		}
		l.releaseOldestFile(rewrites)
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

func (l *Log) releaseOldestFile(rewrites map[*Group][]*raftpb.Entry) {
	oldest, next := l.logFiles[0], l.logFiles[1]
	for _, id := range l.ListGroups() {
		group := l.groups[id]
		group.relocateFromFilesBefore(next, rewrites[group])
	}
	l.writer.add(record{kind: kindRelease, index: next.sequence}, nil, nil)
	l.writer.release(oldest)
	l.archivedFiles, l.logFiles = append(l.archivedFiles, oldest), slices.Delete(l.logFiles, 0, 1)
}

// relocateFromFilesBefore writes the records after which a replay needs no log file before next.
// unapplied holds the entries that may not be discarded, if the group pins such a log file.
func (g *Group) relocateFromFilesBefore(next *logFile, unapplied []*raftpb.Entry) {
	oldCount, appliedCount := g.countBefore(next.startAddress), g.countDurableApplied()
	if oldCount <= appliedCount {
		if oldCount > g.archivedCount || (g.baseSequence != 0 && g.baseSequence < next.sequence) {
			g.archivedCount = oldCount
			g.writeBase(kindTruncate, nil)
		}
		return
	}
	g.locations, g.cached, g.archivedCount = g.locations[:appliedCount], nil, appliedCount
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
	return int(min(max(g.durableAppliedIndex, g.GetStoredBaseIndex()), g.getLastIndex()) - g.baseIndex)
}
