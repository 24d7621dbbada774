package pb

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A node of an earlier release ignores the cut, and its page of live records must not pass for one of the cut.
func TestPageChecksumCoversTheCut(t *testing.T) {
	checksums := map[uint64]bool{}
	for cutID := range uint64(3) {
		checksums[(&PageHeader{}).ComputeChecksum(&PageRequest{CutId: cutID}, nil)] = true
	}
	require.Len(t, checksums, 3)
}

// Such a node also ignores the filter.
func TestPageChecksumCoversTheFilter(t *testing.T) {
	checksums := map[uint64]bool{}
	for _, text := range []string{"", "a", "b", "ab"} {
		checksums[(&PageHeader{}).ComputeChecksum(&PageRequest{Contains: []byte(text)}, nil)] = true
	}
	require.Len(t, checksums, 4)
}
