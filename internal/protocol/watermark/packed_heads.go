package watermark

import (
	"encoding/binary"
	"errors"

	"github.com/telwick/telwick/position"
)

// A packed head is packedNumberCount uvarints, and then its bounds. The start is left out if it is the end of the previous head.
const packedNumberCount = 5

var errInvalidPackedHeads = errors.New("the packed heads are damaged")

// PackHeads appends heads to dst, in about 25 bytes each.
func PackHeads(dst []byte, heads []SeenHead) []byte {
	previousEnd := position.Start()
	for _, head := range heads {
		var start []byte
		if head.Interval.Start != previousEnd {
			start = head.Interval.Start.Encode()
		}
		end := head.Interval.End.Encode()
		for _, number := range [packedNumberCount]uint64{head.RecoveryEpoch, head.BranchID, head.Version, uint64(len(start)), uint64(len(end))} {
			dst = binary.AppendUvarint(dst, number)
		}
		dst, previousEnd = append(append(dst, start...), end...), head.Interval.End
	}
	return dst
}

// UnpackHeads is the inverse of PackHeads.
func UnpackHeads(packed []byte) (heads []SeenHead, err error) {
	for previousEnd := position.Start(); len(packed) > 0; {
		var numbers [packedNumberCount]uint64
		for i := range numbers {
			var size int
			if numbers[i], size = binary.Uvarint(packed); size <= 0 {
				return nil, errInvalidPackedHeads
			}
			packed = packed[size:]
		}
		bounds := [2]position.Position{previousEnd, previousEnd}
		for i, size := range numbers[3:] {
			if size > uint64(len(packed)) {
				return nil, errInvalidPackedHeads
			}
			if size > 0 {
				if bounds[i], err = position.Decode(packed[:size]); err != nil {
					return nil, errInvalidPackedHeads
				}
			}
			packed = packed[size:]
		}
		head := SeenHead{Interval: position.Interval{Start: bounds[0], End: bounds[1]}, RecoveryEpoch: numbers[0], Head: Head{numbers[1], numbers[2]}}
		if head.Interval.IsEmpty() {
			return nil, errInvalidPackedHeads
		}
		heads, previousEnd = append(heads, head), head.Interval.End
	}
	return heads, nil
}

// SplitHeads returns a set that shares the entries of s and has no heads, and those heads for AddPackedHeads.
func (s *Set) SplitHeads() (withoutHeads Set, packed []byte) {
	return Set{entries: s.entries}, PackHeads(nil, s.heads)
}

// AddPackedHeads adds the heads in a result of PackHeads.
func (s *Set) AddPackedHeads(packed []byte) error {
	heads, err := UnpackHeads(packed)
	s.AddHeadsOf(&Set{heads: heads})
	return err
}
