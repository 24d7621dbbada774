package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/telwick/telwick/internal/storage/storeerr"
)

const metadataNameOffset = 9

func encodeMetadataKey(partitionID uint64, name string) []byte {
	key := append(make([]byte, 0, metadataNameOffset+len(name)), prefixMetadata)
	return append(binary.BigEndian.AppendUint64(key, partitionID), name...)
}

// encodeMetadataBounds returns the key range of one partition's metadata. Names are UTF-8, which
// has no 0xff byte.
func encodeMetadataBounds(partitionID uint64) (lower, upper []byte) {
	return encodeMetadataKey(partitionID, ""), encodeMetadataKey(partitionID, "\xff")
}

// LoadMetadata returns the metadata of every partition, by partition ID and name.
func (e *Engine) LoadMetadata() (map[uint64]map[string][]byte, error) {
	metadata := map[uint64]map[string][]byte{}
	err := e.visitMetadata(pebble.IterOptions{}, func(partitionID uint64, name, value []byte) {
		if metadata[partitionID] == nil {
			metadata[partitionID] = map[string][]byte{}
		}
		metadata[partitionID][string(name)] = bytes.Clone(value)
	})
	return metadata, err
}

// ReadDurableMetadata returns, by partition ID, the value of name that a crash would keep.
func (e *Engine) ReadDurableMetadata(name string) (map[uint64][]byte, error) {
	values := map[uint64][]byte{}
	err := e.visitMetadata(pebble.IterOptions{OnlyReadGuaranteedDurable: true}, func(partitionID uint64, storedName, value []byte) {
		if string(storedName) == name {
			values[partitionID] = bytes.Clone(value)
		}
	})
	// After a failure, Pebble reports flushes that never reached the disk.
	return values, errors.Join(err, e.checkUsable())
}

func (e *Engine) visitMetadata(options pebble.IterOptions, visit func(partitionID uint64, name, value []byte)) error {
	return e.visitPrefix(prefixMetadata, options, func(key, value []byte) error {
		if len(key) < metadataNameOffset {
			return fmt.Errorf("%w: metadata key of %d bytes", ErrCorrupt, len(key))
		}
		visit(binary.BigEndian.Uint64(key[1:]), key[metadataNameOffset:], value)
		return nil
	})
}

// visitPrefix calls visit for each Pebble key that starts with prefix.
func (e *Engine) visitPrefix(prefix byte, options pebble.IterOptions, visit func(key, value []byte) error) error {
	if err := e.checkUsable(); err != nil {
		return err
	}
	options.LowerBound, options.UpperBound = []byte{prefix}, []byte{prefix + 1}
	iterator, err := e.db.NewIter(&options)
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			err = visit(iterator.Key(), value)
		}
	}
	return storeerr.Classify(errors.Join(err, iterator.Close()))
}
