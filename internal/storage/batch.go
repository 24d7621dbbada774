package storage

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/telwick/telwick/internal/limits"
	"github.com/telwick/telwick/internal/page"
)

// Batch collects writes that commit atomically. It is not safe for concurrent use.
type Batch struct {
	engine *Engine
	writes *pebble.Batch
	// versions holds the last version that the batch wrote, by row key.
	versions  map[string]uint64
	keyBuffer []byte
	err       error
	// ingested is nil, or the segment that PutRun has prepared. The batch then takes no more records.
	ingested *segment
	ingester ingester
}

// NewBatch returns an empty batch, which is reusable after Commit.
func (e *Engine) NewBatch() *Batch {
	return &Batch{engine: e, writes: e.db.NewBatch(), versions: map[string]uint64{}}
}

// Put copies a record into the batch. The version must not be 0.
func (b *Batch) Put(keyspace Keyspace, hash uint64, key, value []byte, version uint64) {
	if version == 0 {
		b.err = fmt.Errorf("put key %q: version is 0", key)
	}
	b.addRow(keyspace, hash, key, value, version)
}

// Delete removes a record. The engine does not keep the version of a deletion.
func (b *Batch) Delete(keyspace Keyspace, hash uint64, key []byte, _ uint64) {
	b.addRow(keyspace, hash, key, nil, 0)
}

// addRow stores the keyspace as the generation of the row. Commit replaces it, because a rewrite
// may start a new generation until then.
func (b *Batch) addRow(keyspace Keyspace, hash uint64, key, value []byte, version uint64) {
	if keyspace >= keyspaceCount || len(key) > limits.MaxKeySize || len(value) > limits.MaxValueSize {
		b.recordError(fmt.Errorf("write to keyspace %d: key of %d bytes or value of %d bytes is out of range", keyspace, len(key), len(value)))
	}
	if b.ingested != nil {
		b.recordError(errBatchHasRun)
	}
	b.keyBuffer = appendRowKey(b.keyBuffer[:0], uint64(keyspace), hash, key)
	b.versions[string(b.keyBuffer)] = version
	b.recordError(setRow(b.writes, b.keyBuffer, value, version))
}

func (b *Batch) recordError(err error) {
	if b.err == nil {
		b.err = err
	}
}

// GetVersion returns the version of a record, or 0 if it is absent. It sees the batch's writes.
func (b *Batch) GetVersion(keyspace Keyspace, hash uint64, key []byte) (uint64, error) {
	if b.ingested != nil {
		return 0, errBatchHasRun
	}
	b.keyBuffer = appendRowKey(b.keyBuffer[:0], uint64(keyspace), hash, key)
	if version, ok := b.versions[string(b.keyBuffer)]; ok {
		return version, nil
	}
	return b.engine.findRecord(keyspace, hash, key, nil)
}

// SetMetadata sets one named value of a partition.
func (b *Batch) SetMetadata(partitionID uint64, name string, value []byte) {
	b.keyBuffer = appendMetadataKey(b.keyBuffer[:0], partitionID, name)
	b.recordError(b.writes.Set(b.keyBuffer, value, nil))
}

// DeleteMetadata removes one named value of a partition.
func (b *Batch) DeleteMetadata(partitionID uint64, name string) {
	b.keyBuffer = appendMetadataKey(b.keyBuffer[:0], partitionID, name)
	b.recordError(b.writes.Delete(b.keyBuffer, nil))
}

// Commit applies the batch atomically and empties it. The writes are visible at once, and durable
// after the next flush.
func (b *Batch) Commit() error {
	err := b.err
	switch {
	case err != nil:
	case b.ingested != nil:
		err = b.engine.commitIngestion(b.writes, b.ingested)
	default:
		err = b.engine.commitToActiveDeltas(b.writes)
	}
	if b.ingested != nil {
		b.ingested.file.release()
	}
	b.writes.Reset()
	clear(b.versions)
	b.err, b.ingested = nil, nil
	return err
}

// commitToActiveDeltas routes each row of writes to the active delta of its segment, and commits.
func (e *Engine) commitToActiveDeltas(writes *pebble.Batch) error {
	defer acquireLock(e.commitLock)()
	var row page.Row
	for reader := writes.Reader(); ; {
		_, key, value, ok, err := reader.Next()
		if err != nil {
			return err
		}
		if !ok {
			return e.commit(writes)
		}
		if key[0] != prefixRow {
			continue
		}
		if err := decodeRow(key, value, &row); err != nil {
			return err
		}
		// The key aliases the batch.
		s := e.locateSegment(Keyspace(binary.BigEndian.Uint64(key[1:])), row.Hash, row.Key)
		binary.BigEndian.PutUint64(key[1:], s.active.generation)
		e.writtenBytes.Add(s.countWrite(&row))
	}
}

// acquireLock locks a channel with a capacity of 1, and returns the function that unlocks it.
func acquireLock(lock chan struct{}) (release func()) {
	lock <- struct{}{}
	return func() { <-lock }
}

func (e *Engine) commit(writes *pebble.Batch) error {
	if err := e.checkUsable(); err != nil || writes.Empty() {
		return err
	}
	const memtableEntryOverhead = 64
	e.health.committedBytes.Add(int64(writes.Len()) + memtableEntryOverhead*int64(writes.Count()))
	if err := writes.Commit(pebble.NoSync); err != nil {
		e.fail(err)
	}
	return e.checkUsable()
}
