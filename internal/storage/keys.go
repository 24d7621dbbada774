package storage

import (
	"encoding/binary"
	"fmt"

	"github.com/telwick/telwick/position"
)

// The first byte of a Pebble key gives its kind.
const (
	prefixFormat   = 'f'
	prefixMetadata = 'm'
	prefixRow      = 'r'
)

const (
	rowPrefixSize = 2
	versionSize   = 8
)

// row is a record, or a deletion marker if its version is 0. Markers, unlike Pebble's tombstones,
// are visible to iterators, so that a page can count them against its work limit.
type row struct {
	hash       uint64
	key, value []byte
	version    uint64
}

func (r row) getPosition() position.Position { return position.New(r.hash, r.key) }

func appendRowKey(dst []byte, keyspace Keyspace, hash uint64, key []byte) []byte {
	return position.AppendEncodedKey(append(dst, prefixRow, byte(keyspace)), hash, key)
}

func encodeRowBound(keyspace Keyspace, bound position.Position) []byte {
	return bound.AppendEncoded([]byte{prefixRow, byte(keyspace)})
}

func decodeRow(storedKey, storedValue []byte) (row, error) {
	const keyOffset = rowPrefixSize + position.EncodedHeaderSize
	if len(storedKey) < keyOffset || len(storedValue) < versionSize {
		return row{}, fmt.Errorf("%w: row with a key of %d bytes and a value of %d bytes", ErrCorrupt, len(storedKey), len(storedValue))
	}
	return row{
		hash:    binary.BigEndian.Uint64(storedKey[rowPrefixSize+1:]),
		key:     storedKey[keyOffset:],
		value:   storedValue[versionSize:],
		version: binary.LittleEndian.Uint64(storedValue),
	}, nil
}
