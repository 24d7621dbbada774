package lineage

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
)

func TestTrimStampsKeepsThoseOfFencedReplicasWithinABound(t *testing.T) {
	stamps := make([]*pb.Stamp, 2*maxFencedStampCount)
	for index := range stamps {
		stamps[index] = &pb.Stamp{Sequence: uint64(index)}
	}
	recentIndex := len(stamps) - recentStampCount
	for minCompleteSequence, expected := range map[int][]*pb.Stamp{
		0:               stamps[recentIndex:],
		len(stamps) - 2: stamps[recentIndex:],
		recentIndex - 5: stamps[recentIndex-5:],
		7:               slices.Concat(stamps[7:7+maxFencedStampCount], stamps[recentIndex:]),
	} {
		require.True(t, slices.Equal(expected, trimStamps(stamps, uint64(minCompleteSequence))), "minCompleteSequence %d", minCompleteSequence)
	}
}
