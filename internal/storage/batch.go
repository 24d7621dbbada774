package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/telwick/telwick/internal/page"
)

// Batch collects writes that commit atomically. It is not safe for concurrent use.
type Batch struct {
	engine *Engine
	writes *pebble.Batch
	// versions holds the last version that the batch wrote, by row key.
	versions               map[string]uint64
	keyBuffer, valueBuffer []byte
	err                    error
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
	b.valueBuffer = page.CompressValue(b.valueBuffer[:0], value)
	b.addRow(keyspace, row{hash: hash, key: key, value: b.valueBuffer, version: version})
}

// Delete removes a record. The engine does not keep the version of a deletion.
func (b *Batch) Delete(keyspace Keyspace, hash uint64, key []byte, _ uint64) {
	b.addRow(keyspace, row{hash: hash, key: key})
}

func (b *Batch) addRow(keyspace Keyspace, r row) {
	b.keyBuffer = appendRowKey(b.keyBuffer[:0], keyspace, r.hash, r.key)
	b.versions[string(b.keyBuffer)] = r.version
	operation := b.writes.SetDeferred(len(b.keyBuffer), versionSize+len(r.value))
	copy(operation.Key, b.keyBuffer)
	binary.LittleEndian.PutUint64(operation.Value, r.version)
	copy(operation.Value[versionSize:], r.value)
	b.recordError(operation.Finish())
}

func (b *Batch) recordError(err error) {
	if b.err == nil {
		b.err = err
	}
}

// GetVersion returns the version of a record, or 0 if it is absent. It sees the batch's writes.
func (b *Batch) GetVersion(keyspace Keyspace, hash uint64, key []byte) (uint64, error) {
	b.keyBuffer = appendRowKey(b.keyBuffer[:0], keyspace, hash, key)
	if version, ok := b.versions[string(b.keyBuffer)]; ok {
		return version, nil
	}
	_, version, err := b.engine.Get(keyspace, hash, key)
	return version, err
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
	if err == nil {
		err = b.engine.commit(b.writes)
	}
	b.writes.Reset()
	clear(b.versions)
	b.err = nil
	return err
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

// Get returns a copy of the value of a record, and its version. The version is 0 if it is absent.
func (e *Engine) Get(keyspace Keyspace, hash uint64, key []byte) (value []byte, version uint64, err error) {
	if err := e.checkUsable(); err != nil {
		return nil, 0, err
	}
	storedKey := appendRowKey(nil, keyspace, hash, key)
	storedValue, closer, err := e.db.Get(storedKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, 0, nil
	}
	if err != nil {
		return nil, 0, classifyError(err)
	}
	found, err := decodeRow(storedKey, storedValue)
	if found.version != 0 {
		value, _, err = page.DecompressValue(nil, bytes.Clone(found.value))
	}
	if err = errors.Join(err, closer.Close()); err != nil {
		return nil, 0, classifyError(err)
	}
	return value, found.version, nil
}
