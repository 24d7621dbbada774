package raftlog

import (
	"encoding/binary"
	"errors"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// pebbleLog is the alternative to Log: the logs of all groups in a Pebble database of their own.
// It has the methods of Log, without an entry cache, and exists for comparison.
type pebbleLog struct {
	db     *pebble.DB
	groups map[GroupID]*pebbleGroup
	size   int64
	err    error
}

// pebbleGroup stores its hard state and base under index 0, and each entry under its index.
type pebbleGroup struct {
	log                 *pebbleLog
	id                  GroupID
	state               hardState
	baseIndex, baseTerm uint64
	entries             []location
	durableAppliedIndex uint64
}

func openPebbleLog(options Options) (*pebbleLog, error) {
	pebbleOptions := &pebble.Options{FS: options.FS, MemTableSize: 32 << 20, FormatMajorVersion: pebble.FormatValueSeparation}
	pebbleOptions.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	for i := range pebbleOptions.Levels {
		pebbleOptions.Levels[i].BlockSize = 64 << 10
	}
	db, err := pebble.Open(options.Directory, pebbleOptions)
	if err != nil {
		return nil, err
	}
	l := &pebbleLog{db: db, groups: map[GroupID]*pebbleGroup{}}
	iterator, err := db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		key := iterator.Key()
		g := l.OpenGroup(GroupID{binary.BigEndian.Uint64(key), binary.BigEndian.Uint64(key[8:])})
		if binary.BigEndian.Uint64(key[16:]) == 0 {
			var r record
			r, _, err = (&recordDecoder{remaining: iterator.Value()}).readRecord(nil)
			g.state, g.baseIndex, g.baseTerm = r.state, r.index, r.logTerm
			continue
		}
		entry := &raftpb.Entry{}
		err = proto.Unmarshal(iterator.Value(), entry)
		g.entries = append(g.entries, location{term: entry.GetTerm(), size: uint32(len(entry.Data))})
		l.size += int64(len(entry.Data))
	}
	return l, errors.Join(err, iterator.Close())
}

func (l *pebbleLog) Close() error { return l.db.Close() }

func (l *pebbleLog) Sync() error { return l.db.LogData(nil, pebble.Sync) }

func (l *pebbleLog) OpenGroup(id GroupID) *pebbleGroup {
	if l.groups[id] == nil {
		l.groups[id] = &pebbleGroup{log: l, id: id}
	}
	return l.groups[id]
}

// Reclaim truncates every group by the share by which the log exceeds its retained size.
func (l *pebbleLog) Reclaim() (needsFlush bool) {
	excess := 1 - DefaultRetainedSize/float64(l.size)
	for _, g := range l.groups {
		if count := min(int(excess*float64(len(g.entries))), int(g.durableAppliedIndex-g.baseIndex)); count > 0 {
			batch := l.db.NewBatch()
			g.deleteEntries(batch, 0, count)
			g.baseIndex, g.baseTerm, g.entries = g.baseIndex+uint64(count), g.entries[count-1].term, g.entries[count:]
			g.commit(batch, nil)
		}
	}
	return l.size > 2*DefaultRetainedSize
}

func (g *pebbleGroup) encodeKey(index uint64) []byte {
	key := binary.BigEndian.AppendUint64(make([]byte, 0, 24), g.id.PartitionID)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, g.id.ReplicaID), index)
}

func (g *pebbleGroup) deleteEntries(batch *pebble.Batch, start, end int) {
	if start < end {
		_ = batch.DeleteRange(g.encodeKey(g.baseIndex+1+uint64(start)), g.encodeKey(g.baseIndex+1+uint64(end)), nil)
	}
	for _, entry := range g.entries[start:end] {
		g.log.size -= int64(entry.size)
	}
}

func (g *pebbleGroup) commit(batch *pebble.Batch, state *raftpb.HardState) {
	if state != nil {
		g.state = hardState{state.GetTerm(), state.GetVote(), state.GetCommit()}
	}
	value, _ := appendRecord(nil, 0, record{kind: kindTruncate, state: g.state, index: g.baseIndex, logTerm: g.baseTerm}, nil, nil)
	g.log.err = errors.Join(g.log.err, batch.Set(g.encodeKey(0), value, nil), batch.Commit(pebble.NoSync), batch.Close())
}

func (g *pebbleGroup) Append(state *raftpb.HardState, entries []*raftpb.Entry) {
	batch := g.log.db.NewBatch()
	if len(entries) > 0 {
		keptCount := int(entries[0].GetIndex() - g.baseIndex - 1)
		g.deleteEntries(batch, keptCount, len(g.entries))
		g.entries = g.entries[:keptCount]
	}
	for _, entry := range entries {
		operation := batch.SetDeferred(24, proto.Size(entry))
		copy(operation.Key, g.encodeKey(entry.GetIndex()))
		_, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(operation.Value[:0], entry)
		g.log.err = errors.Join(g.log.err, err, operation.Finish())
		g.entries = append(g.entries, location{term: entry.GetTerm(), size: uint32(len(entry.Data))})
		g.log.size += int64(len(entry.Data))
	}
	g.commit(batch, state)
}

func (g *pebbleGroup) Reset(index, term uint64, state *raftpb.HardState) {
	batch := g.log.db.NewBatch()
	g.deleteEntries(batch, 0, len(g.entries))
	g.baseIndex, g.baseTerm, g.durableAppliedIndex, g.entries = index, term, index, nil
	g.commit(batch, state)
}

func (g *pebbleGroup) Drop() {
	g.Reset(0, 0, nil)
	g.log.err = errors.Join(g.log.err, g.log.db.Delete(g.encodeKey(0), pebble.NoSync))
	delete(g.log.groups, g.id)
}

func (g *pebbleGroup) SetDurableApplied(index uint64) { g.durableAppliedIndex = index }

func (g *pebbleGroup) HardState() *raftpb.HardState { return newHardState(g.state) }

func (g *pebbleGroup) FirstIndex() (uint64, error) { return g.baseIndex + 1, nil }

func (g *pebbleGroup) LastIndex() (uint64, error) { return g.baseIndex + uint64(len(g.entries)), nil }

func (g *pebbleGroup) Term(index uint64) (uint64, error) {
	switch {
	case index < g.baseIndex:
		return 0, raft.ErrCompacted
	case index > g.baseIndex+uint64(len(g.entries)):
		return 0, raft.ErrUnavailable
	case index == g.baseIndex:
		return g.baseTerm, nil
	}
	return g.entries[index-g.baseIndex-1].term, nil
}

func (g *pebbleGroup) Entries(low, high, maxSize uint64) (entries []*raftpb.Entry, err error) {
	if low <= g.baseIndex {
		return nil, raft.ErrCompacted
	}
	iterator, err := g.log.db.NewIter(&pebble.IterOptions{LowerBound: g.encodeKey(low), UpperBound: g.encodeKey(high)})
	if err != nil {
		return nil, err
	}
	size := uint64(0)
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		if size += uint64(len(iterator.Value())); size > maxSize && len(entries) > 0 {
			break
		}
		entries = append(entries, &raftpb.Entry{})
		err = proto.Unmarshal(iterator.Value(), entries[len(entries)-1])
	}
	return entries, errors.Join(err, iterator.Close())
}

func TestPebbleLogRecoversEntries(t *testing.T) {
	options := Options{Directory: t.TempDir()}
	log, err := openPebbleLog(options)
	require.NoError(t, err)
	log.OpenGroup(testGroupID).Append(newHardState(hardState{term: 1}), newEntries(1, 1, 5, 10))
	log.OpenGroup(testGroupID).Append(nil, newEntries(3, 2, 1, 10))
	require.NoError(t, errors.Join(log.Sync(), log.err, log.Close()))
	log, err = openPebbleLog(options)
	require.NoError(t, err)
	defer log.Close()
	entries, err := log.OpenGroup(testGroupID).Entries(1, 6, math.MaxUint64)
	require.NoError(t, err)
	require.Len(t, entries, 3)
	require.EqualValues(t, 2, entries[2].GetTerm())
}

func BenchmarkPebble(b *testing.B) { runBenchmarks(b, openPebbleLog) }
