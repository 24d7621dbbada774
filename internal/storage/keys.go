package storage

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/position"
)

// The first byte of a Pebble key gives its kind. Rows come last, so that a flush writes the other
// kinds to one table.
const (
	prefixEpoch            = 'e'
	prefixFormat           = 'f'
	prefixStagedGeneration = 'g'
	prefixMetadata         = 'm'
	prefixPurgeSchedule    = 'p'
	prefixSegment          = 's'
	prefixRow              = 'w'
)

// The key of a delta row is prefixRow, the generation and the encoded position. Its value is the
// version and the record's value. A deletion is a row with version 0 and not a Pebble tombstone:
// it must hide a record in a file, and a page must be able to count it against its work limit.
const (
	rowPrefixSize = 9
	versionSize   = 8
)

func appendRowPrefix(dst []byte, generation uint64) []byte {
	return binary.BigEndian.AppendUint64(append(dst, prefixRow), generation)
}

func appendRowKey(dst []byte, generation, hash uint64, key []byte) []byte {
	return position.AppendEncodedKey(appendRowPrefix(dst, generation), hash, key)
}

// encodeRowBounds returns the key range of the rows of a generation in interval.
func encodeRowBounds(generation uint64, interval position.Interval) (lower, upper []byte) {
	const bareBoundSize = rowPrefixSize + position.EncodedHeaderSize
	lower = interval.Start.AppendEncoded(appendRowPrefix(make([]byte, 0, bareBoundSize), generation))
	return lower, interval.End.AppendEncoded(appendRowPrefix(make([]byte, 0, bareBoundSize), generation))
}

func deleteRows(writes *pebble.Batch, generation uint64, interval position.Interval) error {
	lower, upper := encodeRowBounds(generation, interval)
	return writes.DeleteRange(lower, upper, nil)
}

func setRow(writes *pebble.Batch, storedKey, value []byte, version uint64) error {
	operation := writes.SetDeferred(len(storedKey), versionSize+len(value))
	copy(operation.Key, storedKey)
	binary.LittleEndian.PutUint64(operation.Value, version)
	copy(operation.Value[versionSize:], value)
	return operation.Finish()
}

// decodeRow sets row, which then aliases its arguments.
func decodeRow(storedKey, storedValue []byte, row *page.Row) error {
	const keyOffset = rowPrefixSize + position.EncodedHeaderSize
	if len(storedKey) < keyOffset || len(storedValue) < versionSize {
		return fmt.Errorf("%w: row with a key of %d bytes and a value of %d bytes", ErrCorrupt, len(storedKey), len(storedValue))
	}
	row.Hash, row.Key = binary.BigEndian.Uint64(storedKey[rowPrefixSize+1:]), storedKey[keyOffset:]
	row.Version, row.Value = binary.LittleEndian.Uint64(storedValue), storedValue[versionSize:]
	row.ValueSize = len(row.Value)
	return nil
}

// decodeIteratorRow sets row to the row at a valid iterator.
func decodeIteratorRow(iterator *pebble.Iterator, row *page.Row) error {
	value, err := iterator.ValueAndErr()
	if err != nil {
		return err
	}
	return decodeRow(iterator.Key(), value, row)
}
