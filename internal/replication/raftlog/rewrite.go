package raftlog

import (
	"math"

	"go.etcd.io/raft/v3/raftpb"
)

// PrepareRewrites returns the reads whose results Reclaim needs in order to release the oldest log file.
func (l *Log) PrepareRewrites() (reads []*Read) {
	if len(l.logFiles) == 1 || l.computePinningSize(l.logFiles[1].startAddress) > l.getMaxRewriteSize() {
		return nil
	}
	for _, group := range l.groups {
		if group.pinsBefore(l.logFiles[1].startAddress) {
			reads = append(reads, group.PrepareRead(group.getFirstUnappliedIndex(), math.MaxUint64, math.MaxUint64))
		}
	}
	return reads
}

// collectRewrites returns the unapplied entries of each group that pins the log before address. It
// reports false if some are neither cached nor among the results of reads.
func (l *Log) collectRewrites(address int64, reads []*Read) (rewrites map[*Group][]*raftpb.Entry, isComplete bool) {
	rewrites = map[*Group][]*raftpb.Entry{}
	for _, read := range reads {
		rewrites[read.group] = read.entries
	}
	for _, group := range l.groups {
		if !group.pinsBefore(address) {
			continue
		}
		rewrites[group], isComplete = group.collectUnapplied(rewrites[group])
		if !isComplete {
			return nil, false
		}
	}
	return rewrites, true
}

// collectUnapplied joins loaded, which the log may have changed since, with the cached entries.
func (g *Group) collectUnapplied(loaded []*raftpb.Entry) (entries []*raftpb.Entry, isComplete bool) {
	nextIndex := g.getFirstUnappliedIndex()
	for _, entry := range loaded {
		if term, err := g.Term(nextIndex); err == nil && entry.GetIndex() == nextIndex && entry.GetTerm() == term && !g.HasDifferentData(entry) {
			entries = append(entries, entry)
			nextIndex++
		}
	}
	if !g.IsCached(nextIndex) {
		return nil, false
	}
	return append(entries, g.getCachedSuffix(nextIndex)...), true
}

// pinsBefore reports whether an entry before address may not be discarded.
func (g *Group) pinsBefore(address int64) bool {
	return g.countDurableApplied() < g.countBefore(address)
}

func (g *Group) getFirstUnappliedIndex() uint64 {
	return g.baseIndex + uint64(g.countDurableApplied()) + 1
}
