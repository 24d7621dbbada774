package group

import (
	"slices"

	"github.com/telwick/telwick/internal/replication/fence"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Log is the part of a replica's log that is in memory: the index of all entries, the newest
// entries themselves, and a buffer of changes, which the caller's sync makes durable. It is
// implemented by raftlog.Group, and only the group changes it.
type Log interface {
	FirstIndex() (uint64, error)
	LastIndex() (uint64, error)
	Term(index uint64) (uint64, error)
	GetChecksum(index, term uint64) (checksum uint32, isKnown bool)
	HasDifferentData(entry *raftpb.Entry) bool
	HardState() *raftpb.HardState
	// IsCached reports whether the entries from index on are in memory.
	IsCached(index uint64) bool
	// Entries is called only if IsCached(low).
	Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error)
	ExceedsSize(low, high, maxSize uint64) bool
	Append(state *raftpb.HardState, entries []*raftpb.Entry)
	Reset(index, term uint64, state *raftpb.HardState)
	SetDurableApplied(index uint64)
	GetCompleteSequence() uint64
	SetCompleteSequence(sequence uint64)
}

// logAccess is the reason for which Raft asks for entries. Raft expects Storage.Entries to wait for
// the disk. Each of its three callers tolerates a different answer in place of that.
type logAccess int

const (
	// accessToSend applies outside the calls below. ErrCompacted makes Raft ask for a snapshot, and
	// send nothing when that is unavailable.
	accessToSend logAccess = iota
	// accessRefused is accessToSend without any entry.
	accessRefused
	// accessToApply applies during Ready. An empty result makes Raft ask again in the next Ready.
	accessToApply
	// accessToCampaign applies while Raft searches its unapplied entries for a configuration change.
	// The group knows that there is none, and Raft reads only the types, so placeholders suffice.
	accessToCampaign
)

// raftStorage is a raft.Storage that never reads a file. Snapshots bypass Raft: see snapshot.go.
type raftStorage struct {
	Log
	confState *raftpb.ConfState
	// confChangeBound is at least the index of every configuration change in the log.
	confChangeBound uint64
	// commitIndex is that of the last Append with a hard state.
	commitIndex uint64

	access logAccess
	// loaded holds the result of a LogRead, during FinishLogRead.
	loaded []*raftpb.Entry
	// sendCount counts the results that Raft has got for sending.
	sendCount uint64
	// hasSendMiss is true if a follower may need entries that take a LogRead.
	hasSendMiss bool
	// applyMiss is the read that the last Ready needed, if its High is not 0.
	applyMiss        LogRead
	isReadingToApply bool
}

func (s *raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.HardState(), s.confState, nil
}

func (s *raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

func (s *raftStorage) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	isLoaded := len(s.loaded) > 0 && s.loaded[0].GetIndex() == low
	isInMemory := isLoaded || (s.IsCached(low) && (s.access != accessToSend || !s.isCatchUp(low)))
	switch {
	case s.access == accessRefused:
		return nil, raft.ErrCompacted
	case s.access == accessToCampaign:
		return slices.Repeat([]*raftpb.Entry{{}}, int(high-low)), nil
	case s.access == accessToApply && !isInMemory:
		s.applyMiss = LogRead{Purpose: ReadToApply, Low: low, High: high, MaxSize: maxSize}
		return nil, nil
	case !isInMemory:
		s.hasSendMiss = true
		return nil, raft.ErrCompacted
	case s.access == accessToSend:
		s.sendCount++
	}
	if isLoaded {
		return slices.Clone(s.loaded[:min(uint64(len(s.loaded)), high-low)]), nil
	}
	return s.Log.Entries(low, high, maxSize)
}

func (s *raftStorage) Append(state *raftpb.HardState, entries []*raftpb.Entry) {
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryNormal {
			s.confChangeBound = entry.GetIndex()
		}
	}
	s.commitIndex = max(s.commitIndex, state.GetCommit())
	s.Log.Append(state, entries)
}

func (s *raftStorage) getFirstIndex() uint64 {
	index, _ := s.FirstIndex() // It never fails.
	return index
}

func (s *raftStorage) getLastIndex() uint64 {
	index, _ := s.LastIndex() // It never fails.
	return index
}

func (s *raftStorage) getLastEntryID() fence.EntryID {
	index := s.getLastIndex()
	term, _ := s.Term(index) // The last index always has a term.
	return fence.EntryID{Term: term, Index: index}
}

func (s *raftStorage) hasEntry(id fence.EntryID) bool {
	term, err := s.Term(id.Index)
	return err == nil && term == id.Term
}

func getEntryID(entry *raftpb.Entry) fence.EntryID {
	return fence.EntryID{Term: entry.GetTerm(), Index: entry.GetIndex()}
}

func newHardState(term, vote, commitIndex uint64) *raftpb.HardState {
	return &raftpb.HardState{Term: &term, Vote: &vote, Commit: &commitIndex}
}
