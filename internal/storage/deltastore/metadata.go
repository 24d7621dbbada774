package deltastore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/storage/storeerr"
)

const metadataNameOffset = 9

func encodeMetadataKey(partitionID uint64, name string) []byte {
	key := append(make([]byte, 0, metadataNameOffset+len(name)), prefixMetadata)
	return append(binary.BigEndian.AppendUint64(key, partitionID), name...)
}

// LoadMetadata returns the metadata of every partition, by partition ID and name. Equal values may share their memory.
func (s *Store) LoadMetadata() (map[uint64]map[string][]byte, error) {
	// The sides of a split store the same large values.
	const minSharedSize = 1 << 10
	metadata, valuesByHash := map[uint64]map[string][]byte{}, map[uint64][]byte{}
	copyValue := func(value []byte) []byte {
		if len(value) < minSharedSize {
			return bytes.Clone(value)
		}
		hash := xxh3.Hash(value)
		if !bytes.Equal(valuesByHash[hash], value) {
			valuesByHash[hash] = bytes.Clone(value)
		}
		return valuesByHash[hash]
	}
	err := s.visitMetadata(func(partitionID uint64, name, value []byte) {
		if metadata[partitionID] == nil {
			metadata[partitionID] = map[string][]byte{}
		}
		metadata[partitionID][string(name)] = copyValue(value)
	})
	return metadata, err
}

// ReadDurableMetadata returns, by partition ID, the value of name that a crash would keep.
func (s *Store) ReadDurableMetadata(name string) (map[uint64][]byte, error) {
	if err := s.Err(); err != nil {
		return nil, err
	}
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: []byte{prefixMetadata}, UpperBound: []byte{prefixMetadata + 1}, OnlyReadGuaranteedDurable: true})
	if err != nil {
		return nil, err
	}
	values := map[uint64][]byte{}
	// It skips the other names, whose values can be large.
	for isValid := iterator.First(); isValid && err == nil; {
		if len(iterator.Key()) < metadataNameOffset {
			err = fmt.Errorf("%w: metadata key of %d bytes", storeerr.ErrCorrupt, len(iterator.Key()))
			break
		}
		partitionID := binary.BigEndian.Uint64(iterator.Key()[1:])
		if key := encodeMetadataKey(partitionID, name); iterator.SeekGE(key) && bytes.Equal(iterator.Key(), key) {
			var value []byte
			value, err = iterator.ValueAndErr()
			values[partitionID] = bytes.Clone(value)
		}
		isValid = iterator.Error() == nil && partitionID < math.MaxUint64 && iterator.SeekGE(encodeMetadataKey(partitionID+1, ""))
	}
	err = storeerr.Classify(errors.Join(err, iterator.Close()))
	s.updateTableList()
	// After a failure, Pebble reports flushes that never reached the disk.
	return values, errors.Join(err, s.Err())
}

// CompactMetadata flushes, and compacts the metadata. No table keeps the values that were replaced or deleted before.
func (s *Store) CompactMetadata() error {
	if err := s.Flush(); err != nil {
		return err
	}
	return s.compactRange([]byte{prefixMetadata}, []byte{prefixMetadata + 1})
}

func (s *Store) visitMetadata(visit func(partitionID uint64, name, value []byte)) error {
	return s.visitPrefix(prefixMetadata, func(key, value []byte) error {
		if len(key) < metadataNameOffset {
			return fmt.Errorf("%w: metadata key of %d bytes", storeerr.ErrCorrupt, len(key))
		}
		visit(binary.BigEndian.Uint64(key[1:]), key[metadataNameOffset:], value)
		return nil
	})
}

// VisitSegments calls visit for each entry of the segment table, in key order.
func (s *Store) VisitSegments(visit func(key, value []byte) error) error {
	return s.visitPrefix(prefixSegment, func(key, value []byte) error { return visit(key[1:], value) })
}

// ListStagedGenerations returns the generations into which a snapshot is being received.
func (s *Store) ListStagedGenerations() (generations []Generation, err error) {
	err = s.VisitStaged(func(generation Generation, _ []byte) { generations = append(generations, generation) })
	return generations, err
}

// VisitStaged calls visit for each of ListStagedGenerations.
func (s *Store) VisitStaged(visit func(generation Generation, value []byte)) error {
	return s.visitPrefix(prefixStagedGeneration, func(key, value []byte) error {
		if len(key) != len(encodeStagedKey(0)) {
			return fmt.Errorf("%w: staged generation key %x", storeerr.ErrCorrupt, key)
		}
		if generation := decodeGeneration(key); !generation.isRevocableKey() {
			visit(generation, value)
		}
		return nil
	})
}

// ReadPurgeSchedule returns the encoded schedule, or nil if none is stored.
func (s *Store) ReadPurgeSchedule() ([]byte, error) { return s.readValue(prefixPurgeSchedule) }

// readValue returns the value of the only key with prefix, or nil.
func (s *Store) readValue(prefix byte) (stored []byte, err error) {
	err = s.visitPrefix(prefix, func(_, value []byte) error {
		stored = append([]byte{}, value...)
		return nil
	})
	return stored, err
}

// visitPrefix calls visit for each Pebble key that starts with prefix.
func (s *Store) visitPrefix(prefix byte, visit func(key, value []byte) error) error {
	return s.visitRange(pebble.IterOptions{LowerBound: []byte{prefix}, UpperBound: []byte{prefix + 1}}, visit)
}

// visitRange calls visit for each Pebble key within the bounds of options.
func (s *Store) visitRange(options pebble.IterOptions, visit func(key, value []byte) error) error {
	if err := s.Err(); err != nil {
		return err
	}
	iterator, err := s.db.NewIter(&options)
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		var value []byte
		value, err = iterator.ValueAndErr()
		if err == nil {
			err = visit(iterator.Key(), value)
		}
	}
	return storeerr.Classify(errors.Join(err, iterator.Close()))
}
