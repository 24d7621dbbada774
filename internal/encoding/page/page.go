// Package page encodes the body of a scan page on the server and decodes it on the client.
//
// A body is a header, uncompressed rows, and compressed blocks exactly as the server stores them.
// The server sends only live records of the page's interval, and the client merges them by position.
// The format also admits rows that replace or delete records of the blocks, and blocks that reach
// outside the interval. Servers of the first release send those, so the decoder drops such records.
//
// The package imports no storage code, because the client links it.
package page

import (
	"errors"

	"github.com/telwick/telwick/internal/base/limits"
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
	// MaxRawSize bounds the uncompressed size of the blocks in a body.
	MaxRawSize = 4 << 20
)
