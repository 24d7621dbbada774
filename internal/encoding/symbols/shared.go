package symbols

import (
	"bytes"
	"maps"
	"sync"
	"weak"

	"github.com/zeebo/xxh3"
)

// Shared is a table with its encoded form. It is immutable.
type Shared struct {
	*Table
	Encoded []byte
	// Digest is the XXH3 of Encoded.
	Digest uint64
}

var (
	sharedMutex    sync.Mutex
	sharedByDigest = map[uint64]weak.Pointer[Shared]{}
)

// ParseShared is ParseTable, except that all callers in a process share the table of equal bytes, and so its matcher.
func ParseShared(encoded []byte) (*Shared, error) {
	digest := xxh3.Hash(encoded)
	sharedMutex.Lock()
	defer sharedMutex.Unlock()
	if shared := sharedByDigest[digest].Value(); shared != nil && bytes.Equal(shared.Encoded, encoded) {
		return shared, nil
	}
	table, err := ParseTable(encoded)
	if err != nil {
		return nil, err
	}
	shared := &Shared{Table: table, Encoded: bytes.Clone(encoded), Digest: digest}
	maps.DeleteFunc(sharedByDigest, func(_ uint64, other weak.Pointer[Shared]) bool { return other.Value() == nil })
	sharedByDigest[digest] = weak.Make(shared)
	return shared, nil
}
