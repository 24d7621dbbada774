// Package position defines the global order of keys, its intervals and its resume tokens.
//
// Keys are ordered by (hash, key). The order is the same in every cluster and never changes, so
// a token holds one position and no node, partition or session. The key is part of the position
// because a page can end between two keys with equal hashes.
package position

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"strings"

	"github.com/zeebo/xxh3"
)

// MaxKeySize is the largest key, in bytes.
const MaxKeySize = 4 << 10

// Position is a point in the global order: the position of a key, or a bound between keys.
// Positions are comparable with ==. The zero value is the start of the order.
type Position struct {
	hash  uint64
	key   string
	isEnd bool
}

// Start returns the position that precedes every key.
func Start() Position { return Position{} }

// End returns the position that follows every key.
func End() Position { return Position{hash: math.MaxUint64, isEnd: true} }

// New returns the position (hash, key). With an empty key, it precedes every key with that hash.
func New(hash uint64, key []byte) Position { return Position{hash: hash, key: string(key)} }

// OfKey returns the position of key.
func OfKey(key []byte) Position { return New(HashKey(key), key) }

// HashKey returns the XXH3-64 hash of the tag of key, or of the whole key if it has no tag.
func HashKey(key []byte) uint64 {
	if tag, ok := FindTag(key); ok {
		return xxh3.Hash(tag)
	}
	return xxh3.Hash(key)
}

// FindTag returns the non-empty bytes between a leading '{' and the first '}'.
func FindTag(key []byte) ([]byte, bool) {
	if len(key) == 0 || key[0] != '{' {
		return nil, false
	}
	closeIndex := bytes.IndexByte(key, '}')
	if closeIndex < 2 {
		return nil, false
	}
	return key[1:closeIndex], true
}

// FindDividedTag returns the tag of which keys can lie on both sides of the bound p.
func (p Position) FindDividedTag() ([]byte, bool) {
	tag, ok := FindTag([]byte(p.key))
	if !ok || len(p.key) == len(tag)+len("{}") || xxh3.Hash(tag) != p.hash {
		return nil, false
	}
	return tag, true
}

// Hash returns the hash component. For End it is the largest hash.
func (p Position) Hash() uint64 { return p.hash }

// Key returns the key component, which is empty for a bare hash and for End.
func (p Position) Key() string { return p.key }

// IsEnd reports whether p follows every key.
func (p Position) IsEnd() bool { return p.isEnd }

// Compare returns -1, 0 or 1 if p precedes, equals or follows other.
func (p Position) Compare(other Position) int {
	switch {
	case p.isEnd && other.isEnd:
		return 0
	case p.isEnd:
		return 1
	case other.isEnd:
		return -1
	case p.hash != other.hash:
		return cmp.Compare(p.hash, other.hash)
	}
	return strings.Compare(p.key, other.key)
}

// CompareKey is Compare(New(hash, key)) without an allocation.
func (p Position) CompareKey(hash uint64, key []byte) int {
	switch {
	case p.isEnd:
		return 1
	case p.hash != hash:
		return cmp.Compare(p.hash, hash)
	case p.key < string(key):
		return -1
	case p.key == string(key):
		return 0
	}
	return 1
}

// Less reports whether p precedes other.
func (p Position) Less(other Position) bool { return p.Compare(other) < 0 }

// Min returns the earlier of a and b.
func Min(a, b Position) Position {
	if b.Less(a) {
		return b
	}
	return a
}

// Max returns the later of a and b.
func Max(a, b Position) Position {
	if a.Less(b) {
		return b
	}
	return a
}

// Successor returns the smallest position after p. The successor of End is End.
func (p Position) Successor() Position {
	if p.isEnd {
		return p
	}
	return Position{hash: p.hash, key: p.key + "\x00"}
}

// FindSeparator returns the shortest bound with previous < bound <= next. It requires
// previous < next. The bound holds key bytes only if both hashes are equal.
func FindSeparator(previous, next Position) Position {
	if next.isEnd {
		return next
	}
	if previous.hash != next.hash {
		return Position{hash: next.hash}
	}
	commonLength := 0
	for commonLength < len(previous.key) && previous.key[commonLength] == next.key[commonLength] {
		commonLength++
	}
	return Position{hash: next.hash, key: next.key[:commonLength+1]}
}

// String formats p for logs and error messages.
func (p Position) String() string {
	switch {
	case p.isEnd:
		return "end"
	case p.key == "":
		return fmt.Sprintf("%016x", p.hash)
	}
	return fmt.Sprintf("%016x/%q", p.hash, p.key)
}

// The binary encoding is a kind byte, then the big-endian hash and the key.
const (
	kindBound = 0
	kindEnd   = 1

	// EncodedHeaderSize is the number of bytes before the key in an encoded position.
	EncodedHeaderSize = 9
	// maxEncodedSize admits the successor of the longest key.
	maxEncodedSize = EncodedHeaderSize + MaxKeySize + 1
)

// AppendEncodedKey appends the encoding of New(hash, key) to dst.
func AppendEncodedKey[Key string | []byte](dst []byte, hash uint64, key Key) []byte {
	return append(binary.BigEndian.AppendUint64(append(dst, kindBound), hash), key...)
}

// AppendEncoded appends the binary encoding of p to dst. Encodings sort as positions do under
// bytes.Compare, so storage needs no comparator of its own.
func (p Position) AppendEncoded(dst []byte) []byte {
	if p.isEnd {
		return append(dst, kindEnd)
	}
	return AppendEncodedKey(dst, p.hash, p.key)
}

// Encode returns the binary encoding of p.
func (p Position) Encode() []byte {
	return p.AppendEncoded(make([]byte, 0, EncodedHeaderSize+len(p.key)))
}

// Decode is the inverse of Encode.
func Decode(encoded []byte) (Position, error) {
	if len(encoded) == 1 && encoded[0] == kindEnd {
		return End(), nil
	}
	if len(encoded) < EncodedHeaderSize || len(encoded) > maxEncodedSize || encoded[0] != kindBound {
		return Position{}, fmt.Errorf("malformed position of %d bytes", len(encoded))
	}
	return New(binary.BigEndian.Uint64(encoded[1:]), encoded[EncodedHeaderSize:]), nil
}
