package deltastore

import (
	"cmp"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/position"
)

// Batch collects changes that commit atomically. It copies its arguments, and keeps its first error
// for Commit. It is not safe for concurrent use.
type Batch struct {
	store  *Store
	writes *pebble.Batch
	err    error
}

// NewBatch returns an empty batch.
func (s *Store) NewBatch() *Batch { return &Batch{store: s, writes: s.db.NewBatch()} }

// Len returns the encoded size of the changes.
func (b *Batch) Len() int { return b.writes.Len() }

// Reset empties the batch, and keeps its memory.
func (b *Batch) Reset() {
	b.writes.Reset()
	b.err = nil
}

// Commit makes the changes visible, and the next flush makes them durable. The caller holds CommitLock.
func (b *Batch) Commit() error {
	s := b.store
	s.Backlog.waitWhileStalled(s.Context())
	if err := cmp.Or(b.err, s.Err()); err != nil || b.writes.Empty() {
		return err
	}
	const memtableEntryOverhead = 64
	s.Backlog.committedBytes.Add(int64(b.writes.Len()) + memtableEntryOverhead*int64(b.writes.Count()))
	if err := b.writes.Commit(pebble.NoSync); err != nil {
		s.Fail(err)
	}
	return s.Err()
}

// LockAndCommit is Commit for a caller that does not hold CommitLock.
func (b *Batch) LockAndCommit() error {
	b.store.CommitLock.Lock()
	defer b.store.CommitLock.Unlock()
	return b.Commit()
}

func (b *Batch) recordError(err error) {
	if b.err == nil {
		b.err = err
	}
}

func (b *Batch) set(key, value []byte) { b.recordError(b.writes.Set(key, value, nil)) }
func (b *Batch) delete(key []byte)     { b.recordError(b.writes.Delete(key, nil)) }
func (b *Batch) deleteRange(lower, upper []byte) {
	b.recordError(b.writes.DeleteRange(lower, upper, nil))
}

// SetRow stores a record or a deletion marker.
func (b *Batch) SetRow(generation Generation, row *block.Row) {
	operation := b.writes.SetDeferred(rowKeyOffset+len(row.Key), versionSize+len(row.Value))
	appendRowKey(operation.Key[:0], generation, row.Hash, row.Key)
	binary.LittleEndian.PutUint64(operation.Value, row.Version)
	copy(operation.Value[versionSize:], row.Value)
	b.recordError(operation.Finish())
}

// DeleteRows deletes the rows of a generation in interval.
func (b *Batch) DeleteRows(generation Generation, interval position.Interval) {
	b.deleteRange(encodeRowBounds(generation, interval))
}

// DeleteEpochs deletes the rows of the epochs in [first, limit). A flush writes a table for each of them.
func (b *Batch) DeleteEpochs(first, limit Epoch) {
	b.deleteRange(first.encodeStart(), limit.encodeStart())
}

// SetEpoch stores the current epoch.
func (b *Batch) SetEpoch(epoch Epoch) {
	b.set([]byte{prefixEpoch}, binary.AppendUvarint(nil, uint64(epoch)))
}

// SetPurgeSchedule stores the result of ReadPurgeSchedule.
func (b *Batch) SetPurgeSchedule(value []byte) { b.set([]byte{prefixPurgeSchedule}, value) }

// SetSegment stores an entry of the segment table.
func (b *Batch) SetSegment(key, value []byte) { b.set(append([]byte{prefixSegment}, key...), value) }

// DeleteSegment deletes an entry of the segment table.
func (b *Batch) DeleteSegment(key []byte) { b.delete(append([]byte{prefixSegment}, key...)) }

// MarkStaged adds generation to ListStagedGenerations.
func (b *Batch) MarkStaged(generation Generation) { b.set(encodeStagedKey(generation), nil) }

// UnmarkStaged undoes MarkStaged.
func (b *Batch) UnmarkStaged(generation Generation) { b.delete(encodeStagedKey(generation)) }

// SetMetadata sets one named value of a partition.
func (b *Batch) SetMetadata(partitionID uint64, name string, value []byte) {
	b.set(encodeMetadataKey(partitionID, name), value)
}

// DeleteMetadata deletes one named value of a partition.
func (b *Batch) DeleteMetadata(partitionID uint64, name string) {
	b.delete(encodeMetadataKey(partitionID, name))
}

// DeleteAllMetadata deletes every value of a partition. Names are UTF-8, which has no 0xff byte.
func (b *Batch) DeleteAllMetadata(partitionID uint64) {
	b.deleteRange(encodeMetadataKey(partitionID, ""), encodeMetadataKey(partitionID, "\xff"))
}
