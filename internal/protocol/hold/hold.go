// Package hold defines legal holds, their encoding, and the table in which a partition keeps them.
//
// A hold covers one key, or every key under a prefix that contains a whole tag, and so one interval of the order.
// A key is held while it exists and a hold covers it.
package hold

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// MaxCaseSize is the longest case ID, in bytes.
const MaxCaseSize = 256

// Hold is identified by its key, its kind and its case.
type Hold struct {
	// Key is the covered key, or with IsPrefix the prefix of the covered keys.
	Key      []byte
	IsPrefix bool
	Case     string
	// SourceID is 0, or the ComputeSourceID of the cluster from which a copy has carried the hold.
	SourceID uint64
	// Generation changes when the hold is removed and added again. A partition assigns it, and a carried hold has that of its source.
	Generation uint32
}

// IsSuspended reports whether h lets the copy that has the lock change its keys. It refuses every other writer.
// A suspension ends with the generation of that lock.
func (h Hold) IsSuspended() bool { return h.SourceID != 0 && h.Generation == 0 }

// New returns a valid hold on key or on prefix, or a non-retryable error.
func New(caseID string, key, prefix []byte) (Hold, error) {
	h := Hold{Key: key, Case: caseID}
	if (len(key) == 0) == (len(prefix) == 0) {
		return Hold{}, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "expected exactly one of a key and a prefix")
	} else if len(prefix) > 0 {
		h.Key, h.IsPrefix = prefix, true
	}
	return h, h.Validate()
}

// ComputeSourceID returns Hold.SourceID for the holds of a cluster. It is never 0.
func ComputeSourceID(clusterID string) uint64 { return max(xxh3.HashString(clusterID), 1) }

// ValidateCase returns a non-retryable error unless caseID can name a case.
func ValidateCase(caseID string) error {
	switch {
	case caseID == "":
		return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "the case ID is empty")
	case len(caseID) > MaxCaseSize:
		return pb.Errorf(pb.Code_CODE_TOO_LARGE, "the case ID has %d bytes; the limit is %d", len(caseID), MaxCaseSize)
	case !utf8.ValidString(caseID) || strings.ContainsFunc(caseID, unicode.IsControl):
		return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "the case ID %q is not printable UTF-8", caseID)
	}
	return nil
}

// Validate returns a non-retryable error if no partition can enforce h.
func (h Hold) Validate() error {
	if h.IsPrefix && h.Interval() == position.All() {
		return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "the prefix %.80q does not start with a whole tag, such as {u42}", h.Key)
	}
	return cmp.Or(pb.ValidateKey(h.Key), ValidateCase(h.Case))
}

// Interval returns the positions of the covered keys.
func (h Hold) Interval() position.Interval {
	if h.IsPrefix {
		return position.OfPrefix(h.Key)
	}
	start := position.OfKey(h.Key)
	return position.Interval{Start: start, End: start.Successor()}
}

// GetKindName returns "key" or "prefix".
func (h Hold) GetKindName() string {
	if h.IsPrefix {
		return "prefix"
	}
	return "key"
}

// GetKeyOrPrefix is the inverse of New. One result is nil.
func (h Hold) GetKeyOrPrefix() (key, prefix []byte) {
	if h.IsPrefix {
		return nil, h.Key
	}
	return h.Key, nil
}

// String formats h for messages.
func (h Hold) String() string { return fmt.Sprintf("%s %q of case %q", h.GetKindName(), h.Key, h.Case) }

// Compare orders holds by the position of Key, then prefixes before keys, then by case. It ignores SourceID and Generation.
func Compare(a, b Hold) int {
	if hashA, hashB := position.HashKey(a.Key), position.HashKey(b.Key); hashA != hashB {
		return cmp.Compare(hashA, hashB)
	}
	return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(b.getFlags()&prefixFlag, a.getFlags()&prefixFlag), strings.Compare(a.Case, b.Case))
}

// Sort orders holds by Compare, in place, and returns the distinct ones.
func Sort(holds []Hold) []Hold {
	slices.SortFunc(holds, Compare)
	return slices.CompactFunc(holds, func(a, b Hold) bool { return Compare(a, b) == 0 })
}

// An encoded hold is a byte of flags, the sizes of the key and the case in 2 bytes each, the key, the case,
// with generationFlag the 4 bytes of Generation, and with sourceFlag the 8 bytes of SourceID. Integers are little-endian.
const (
	prefixFlag = 1 << iota
	sourceFlag
	generationFlag

	headerSize     = 5
	sourceIDSize   = 8
	generationSize = 4
)

func (h Hold) getFlags() (flags byte) {
	if h.IsPrefix {
		flags |= prefixFlag
	}
	if h.SourceID != 0 {
		flags |= sourceFlag
	}
	if h.Generation != 0 {
		flags |= generationFlag
	}
	return flags
}

// getTrailerSize returns the bytes that follow the case.
func getTrailerSize(flags byte) (size int) {
	if flags&generationFlag != 0 {
		size += generationSize
	}
	if flags&sourceFlag != 0 {
		size += sourceIDSize
	}
	return size
}

// GetEncodedSize returns the bytes that Append adds for h.
func (h Hold) GetEncodedSize() int {
	return headerSize + len(h.Key) + len(h.Case) + getTrailerSize(h.getFlags())
}

// Append appends the encoding of valid holds to dst.
func Append(dst []byte, holds ...Hold) []byte {
	for _, h := range holds {
		dst = binary.LittleEndian.AppendUint16(append(dst, h.getFlags()), uint16(len(h.Key)))
		dst = append(append(binary.LittleEndian.AppendUint16(dst, uint16(len(h.Case))), h.Key...), h.Case...)
		if h.Generation != 0 {
			dst = binary.LittleEndian.AppendUint32(dst, h.Generation)
		}
		if h.SourceID != 0 {
			dst = binary.LittleEndian.AppendUint64(dst, h.SourceID)
		}
	}
	return dst
}

// encodedHold starts with the encoding of a hold, and may continue with others.
type encodedHold []byte

func (e encodedHold) isPrefix() bool { return e[0]&prefixFlag != 0 }

func (e encodedHold) isSuspended() bool { return e[0]&(sourceFlag|generationFlag) == sourceFlag }

func (e encodedHold) getKeyEnd() int { return headerSize + int(binary.LittleEndian.Uint16(e[1:])) }

func (e encodedHold) getCaseEnd() int { return e.getKeyEnd() + int(binary.LittleEndian.Uint16(e[3:])) }

func (e encodedHold) getKey() []byte { return slices.Clip(e[headerSize:e.getKeyEnd()]) }

func (e encodedHold) getCase() []byte { return e[e.getKeyEnd():e.getCaseEnd()] }

func (e encodedHold) getSize() int { return e.getCaseEnd() + getTrailerSize(e[0]) }

// decode shares the memory of previousCase if the hold has that case.
func (e encodedHold) decode(previousCase string) Hold {
	h := Hold{Key: e.getKey(), IsPrefix: e.isPrefix(), Case: previousCase}
	if string(e.getCase()) != previousCase {
		h.Case = string(e.getCase())
	}
	if e[0]&generationFlag != 0 {
		h.Generation = binary.LittleEndian.Uint32(e[e.getCaseEnd():])
	}
	if e[0]&sourceFlag != 0 {
		h.SourceID = binary.LittleEndian.Uint64(e[e.getSize()-sourceIDSize:])
	}
	return h
}

// Decode is the inverse of Append for holds that are sorted and distinct. Their keys alias data.
func Decode(data []byte) (holds []Hold, err error) {
	var previous Hold
	for rest := encodedHold(data); len(rest) > 0; rest = rest[rest.getSize():] {
		if len(rest) < headerSize || len(rest) < rest.getSize() {
			return nil, errors.New("the encoded holds are truncated")
		}
		h := rest.decode(previous.Case)
		if err := h.Validate(); err != nil {
			return nil, fmt.Errorf("hold %d: %w", len(holds), err)
		}
		if rest[0] != h.getFlags() || (len(holds) > 0 && Compare(previous, h) >= 0) {
			return nil, fmt.Errorf("hold %d has the unknown flags %#x, or is out of order", len(holds), rest[0])
		}
		holds, previous = append(holds, h), h
	}
	return holds, nil
}
