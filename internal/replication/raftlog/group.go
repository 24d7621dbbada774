package raftlog

import (
	"fmt"
	"hash/crc32"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// entryEncodingOverhead approximates the encoded size of an entry beyond its type and data.
const entryEncodingOverhead = 16

// Group is the log and hard state of one replica. Changes are readable at once, and durable, in
// order, after the next Log.Sync that starts later.
type Group struct {
	log   *Log
	id    GroupID
	state hardState
	// baseIndex and baseTerm describe the entry before the first.
	baseIndex, baseTerm uint64
	// baseChecksum is valid only if hasBaseChecksum.
	baseChecksum    uint32
	hasBaseChecksum bool
	// baseSequence is the log file with the newest record of the base, or 0 if none is stored.
	baseSequence uint64
	// locations[i] finds entry baseIndex+1+i. Addresses increase with i.
	locations []location
	// archivedCount is the number of first locations that are in the archive, and so precede the stored base.
	archivedCount int
	// cached is a suffix of the entries, and includes all that are not synced.
	cached              []*raftpb.Entry
	durableAppliedIndex uint64
	isDropped           bool
}

// FirstIndex returns the index of the first entry. It never fails.
func (g *Group) FirstIndex() (uint64, error) { return g.baseIndex + 1, nil }

// GetStoredBaseIndex returns the index before the first entry that a restart keeps.
func (g *Group) GetStoredBaseIndex() uint64 { return g.baseIndex + uint64(g.archivedCount) }

// LastIndex returns the index of the last entry, or FirstIndex-1 if there is none. It never fails.
func (g *Group) LastIndex() (uint64, error) { return g.getLastIndex(), nil }

func (g *Group) getLastIndex() uint64 { return g.baseIndex + uint64(len(g.locations)) }

// Term returns the term of an entry in [FirstIndex-1, LastIndex], without I/O.
func (g *Group) Term(index uint64) (uint64, error) {
	switch {
	case index < g.baseIndex:
		return 0, raft.ErrCompacted
	case index > g.getLastIndex():
		return 0, raft.ErrUnavailable
	case index == g.baseIndex:
		return g.baseTerm, nil
	}
	return g.locations[index-g.baseIndex-1].term, nil
}

// GetChecksum returns the checksum of the entry at index, without I/O. isKnown is false if the log lacks that
// entry, or it has another term. The entry before the first has none after a Reset, or if release 0.3.0 has discarded it.
func (g *Group) GetChecksum(index, term uint64) (checksum uint32, isKnown bool) {
	switch ownTerm, err := g.Term(index); {
	case err != nil || ownTerm != term:
		return 0, false
	case index == g.baseIndex:
		return g.baseChecksum, g.hasBaseChecksum
	}
	return g.locations[index-g.baseIndex-1].checksum, true
}

// HasDifferentData reports whether the log is known to have an entry with the index and the term of entry, and another type or data.
func (g *Group) HasDifferentData(entry *raftpb.Entry) bool {
	checksum, isKnown := g.GetChecksum(entry.GetIndex(), entry.GetTerm())
	return isKnown && checksum != crc32.Update(computeChecksum([]byte{byte(entry.GetType())}), checksumTable, entry.Data)
}

// Entries returns the entries in [low, high) that fit in about maxSize bytes, and at least one.
// It reads those that are not cached from the disk. The caller owns the slice, not the entries.
func (g *Group) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if low <= g.baseIndex {
		return nil, raft.ErrCompacted
	}
	if high > g.getLastIndex()+1 || low > high {
		return nil, raft.ErrUnavailable
	}
	if !g.IsCached(low) {
		return g.PrepareRead(low, high, maxSize).Run()
	}
	count, size := 0, uint64(0)
	for _, l := range g.locations[low-g.baseIndex-1 : high-g.baseIndex-1] {
		size += uint64(l.size) + entryEncodingOverhead
		if size > maxSize && count > 0 {
			break
		}
		count++
	}
	return slices.Clone(g.getCachedSuffix(low)[:count]), nil
}

// ExceedsSize reports whether the stored entries in [low, high) take more than maxSize bytes. It
// does no I/O, and stops counting at maxSize.
func (g *Group) ExceedsSize(low, high, maxSize uint64) bool {
	size := uint64(0)
	for index := max(low, g.baseIndex+1); index < min(high, g.getLastIndex()+1) && size <= maxSize; index++ {
		size += uint64(g.locations[index-g.baseIndex-1].size) + entryEncodingOverhead
	}
	return size > maxSize
}

// getCachedSuffix returns the entries from index on, which are cached.
func (g *Group) getCachedSuffix(index uint64) []*raftpb.Entry {
	return g.cached[len(g.cached)-int(g.getLastIndex()+1-index):]
}

// HardState returns a copy of the hard state, which is empty for a new group.
func (g *Group) HardState() *raftpb.HardState {
	state := g.state
	return &raftpb.HardState{Term: &state.term, Vote: &state.vote, Commit: &state.commit}
}

// IsStored reports whether the group has had a change, in this process or an earlier one.
func (g *Group) IsStored() bool { return g.baseSequence != 0 }

// GetCompleteSequence returns the last argument of SetCompleteSequence, or 0. Package fence defines it.
func (g *Group) GetCompleteSequence() uint64 { return g.state.completeSequence }

// SetCompleteSequence sets a value that the next Append or Reset stores with the hard state.
func (g *Group) SetCompleteSequence(sequence uint64) { g.state.completeSequence = sequence }

// Append atomically stores state, unless it is nil, and entries, which replace all entries from
// their first index on. It retains the entries, not the slice. It panics if they leave a gap.
func (g *Group) Append(state *raftpb.HardState, entries []*raftpb.Entry) {
	for len(entries) > 0 && entries[0].GetIndex() <= g.GetStoredBaseIndex() {
		entries = entries[1:]
	}
	if state == nil && len(entries) == 0 {
		return
	}
	g.setHardState(state)
	previousIndex := g.getLastIndex()
	if len(entries) > 0 {
		if entries[0].GetIndex() > previousIndex+1 {
			panic(fmt.Sprintf("append of index %d to group %v leaves a gap after last index %d", entries[0].GetIndex(), g.id, previousIndex))
		}
		previousIndex = entries[0].GetIndex() - 1
		g.discardAfter(previousIndex)
	}
	if g.baseSequence == 0 {
		g.writeBase(kindReset, entries)
		return
	}
	g.writeRecord(record{kind: kindAppend, index: previousIndex}, entries)
}

// Reset atomically discards all entries and stores state, unless it is nil. The log continues
// after the entry (index, term).
func (g *Group) Reset(index, term uint64, state *raftpb.HardState) {
	g.setHardState(state)
	g.baseIndex, g.baseTerm, g.durableAppliedIndex = index, term, index
	g.locations, g.cached, g.archivedCount, g.hasBaseChecksum = nil, nil, 0, false
	g.writeBase(kindReset, nil)
}

// Drop deletes the group. A later change through g panics; OpenGroup returns a new, empty group.
func (g *Group) Drop() {
	if g.isDropped {
		return
	}
	g.locations, g.cached, g.archivedCount = nil, nil, 0
	if g.baseSequence != 0 {
		g.writeRecord(record{kind: kindDrop}, nil)
	}
	g.isDropped = true
	delete(g.log.groups, g.id)
}

// SetDurableApplied permits the log to discard the entries up to index, whose effects survive a
// crash. It keeps them while they are within Options.RetainedSize. A lower index withdraws the permission.
func (g *Group) SetDurableApplied(index uint64) { g.durableAppliedIndex = index }

func (g *Group) setHardState(state *raftpb.HardState) {
	if state != nil {
		g.state.term, g.state.vote, g.state.commit = state.GetTerm(), state.GetVote(), state.GetCommit()
	}
}

func (g *Group) discardAfter(index uint64) {
	discardedCount := int(g.getLastIndex() - index)
	g.locations = g.locations[:len(g.locations)-discardedCount]
	g.cached = slices.Delete(g.cached, max(len(g.cached)-discardedCount, 0), len(g.cached))
}

// discardFirst advances the base over count archived entries.
func (g *Group) discardFirst(count int) {
	if count == 0 {
		return
	}
	g.baseIndex, g.archivedCount = g.baseIndex+uint64(count), g.archivedCount-count
	g.baseTerm, g.baseChecksum, g.hasBaseChecksum = g.locations[count-1].term, g.locations[count-1].checksum, true
	g.locations = g.locations[count:]
	if len(g.locations) == 0 {
		g.locations = nil // Frees the array of an idle group.
	}
	g.evictFirst(max(len(g.cached)-len(g.locations), 0))
}

func (g *Group) writeBase(kind recordKind, entries []*raftpb.Entry) {
	index := g.GetStoredBaseIndex()
	term, _ := g.Term(index) // The base always has a term.
	g.writeRecord(record{kind: kind, index: index, logTerm: term}, entries)
	g.baseSequence = g.log.getLastFile().sequence
	if checksum, isKnown := g.GetChecksum(index, term); isKnown {
		g.writeRecord(record{kind: kindAppend, index: g.getLastIndex(), logTerm: baseChecksumFlag | uint64(checksum)}, nil)
	}
}

// writeRecord buffers r for this group, and adds entries to the index and the cache.
func (g *Group) writeRecord(r record, entries []*raftpb.Entry) {
	if g.isDropped {
		panic(fmt.Sprintf("change to group %v after Drop", g.id))
	}
	r.group, r.state = g.id, g.state
	g.log.rotateIfFull()
	g.locations = g.log.writer.add(r, entries, g.locations)
	g.log.cache.add(g, entries, g.log.writer.endAddress)
	g.log.cache.evict(g.log.writer.syncedAddress.Load())
}
