package consistency

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// A snapshot copies its sender's wrong records too. So replicas with the same source are one vote, until a comparison has found all voters equal.

// disputeSuffix ends the stored reason of a quarantine, so it must not change.
const disputeSuffix = ", which is copies of one replica and may be wrong itself"

// IsDisputedReason reports whether the replica that was quarantined for reason may have had the right records.
func IsDisputedReason(reason string) bool { return strings.HasSuffix(reason, disputeSuffix) }

// tally counts the replicas with one checksum, and their distinct sources.
type tally struct{ sourceCount, replicaCount int }

func countVotes(results []*pb.ReplicaChecksum, checksum []byte) (votes tally) {
	sourceNodeIDs := map[uint64]bool{}
	for _, result := range results {
		if result.Failure == "" && bytes.Equal(result.Checksum, checksum) {
			sourceNodeIDs[cmp.Or(result.SourceNodeId, result.NodeId)] = true
			votes.replicaCount++
		}
	}
	votes.sourceCount = len(sourceNodeIDs)
	return votes
}

// findMinority returns the indexes of the checksums that differ from the one with the most sources, and
// then the most replicas. It returns none unless some checksum is that of a majority of results.
func findMinority(results []*pb.ReplicaChecksum) (indexes []int, hasDifference bool) {
	var kept []byte
	var keptVotes tally
	hasMajority := false
	for _, result := range results {
		votes := countVotes(results, result.Checksum)
		hasMajority = hasMajority || votes.replicaCount > len(results)/2
		if cmp.Or(cmp.Compare(votes.sourceCount, keptVotes.sourceCount), cmp.Compare(votes.replicaCount, keptVotes.replicaCount)) > 0 {
			kept, keptVotes = result.Checksum, votes
		}
	}
	for i, result := range results {
		if result.Failure == "" && !bytes.Equal(result.Checksum, kept) {
			indexes = append(indexes, i)
		}
	}
	if !hasMajority {
		return nil, len(indexes) > 0
	}
	return indexes, len(indexes) > 0
}

// isDisputed reports whether no checksum has more sources than outvoted.
func isDisputed(results []*pb.ReplicaChecksum, outvoted *pb.ReplicaChecksum) bool {
	sourceCount := countVotes(results, outvoted.Checksum).sourceCount
	return !slices.ContainsFunc(results, func(result *pb.ReplicaChecksum) bool {
		return countVotes(results, result.Checksum).sourceCount > sourceCount
	})
}
