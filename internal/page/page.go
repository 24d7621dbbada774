// Package page encodes the body of a scan page on the server and decodes it on the client.
//
// A body is a header followed by rows in position order. The package imports no storage code,
// because the client links it.
package page

import (
	"errors"

	"github.com/telwick/telwick/internal/limits"
)

// Record is one live key with its value and version.
type Record struct {
	Key     []byte
	Value   []byte
	Version uint64
}

// ErrChecksum reports bytes that fail a checksum or contradict their own counts and sizes.
var ErrChecksum = errors.New("page data is corrupt")

const (
	// TargetBodySize is the wire size at which the server ends a page. It makes the fixed cost of
	// a request negligible.
	TargetBodySize = 1 << 20
	// MaxBodySize bounds the wire size of a body: the target, one record of the largest size, and
	// framing.
	MaxBodySize = TargetBodySize + limits.MaxKeySize + limits.MaxValueSize + 128<<10

	formatVersion = 1
	// A header holds the format version (1 byte), the row count (4) and the XXH3 of the rows (8).
	headerSize = 13
	// A row holds the hash (8 bytes), version (8), key size (2) and value size (4), then the key
	// and the value.
	rowHeaderSize = 22
)
