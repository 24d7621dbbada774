package consistency

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
)

func TestOnlyAMajorityOfAllVotersDefinesAMinority(t *testing.T) {
	// Each letter is a voter's checksum, and a hyphen is a voter that gave none.
	for checksums, expected := range map[string]struct {
		indexes       []int
		hasDifference bool
	}{
		"aaa": {}, "aa-": {}, "---": {},
		"aba": {[]int{1}, true}, "aabca": {[]int{2, 3}, true},
		"ab-": {nil, true}, "abc": {nil, true}, "aab--": {nil, true}, "aabb": {nil, true},
	} {
		var results []*pb.ReplicaChecksum
		for index, letter := range []byte(checksums) {
			result := &pb.ReplicaChecksum{NodeId: uint64(index + 1), Checksum: []byte{letter}}
			if letter == '-' {
				result = &pb.ReplicaChecksum{Failure: "timeout"}
			}
			results = append(results, result)
		}
		indexes, hasDifference := findMinority(results)
		require.Equal(t, expected.indexes, indexes, checksums)
		require.Equal(t, expected.hasDifference, hasDifference, checksums)
	}
}
