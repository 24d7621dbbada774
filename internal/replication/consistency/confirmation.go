package consistency

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/group"
)

// minCheckBytesPerSecond extends the timeout of a comparison by the partition's size, so that a large one on busy nodes can move.
const minCheckBytesPerSecond = 1 << 20

// ConfirmOwnReplica checks a partition of size bytes that the node leads, before a move copies its replica. It calls done once: as soon
// as a replica with another source has the same checksum, which confirms it, or else at the end of the check. Without
// an error, no other replica contradicts it.
func (c *Checker) ConfirmOwnReplica(ctx context.Context, partitionID uint64, size int64, done func(isConfirmed bool, err error)) {
	ctx, cancel := context.WithTimeout(ctx, requestedCheckTimeout+time.Duration(size/minCheckBytesPerSecond)*time.Second)
	defer cancel()
	var ownVotes tally
	checkID := max(rand.Uint64()&^readsDiskFlag, 2) // 0 is no check.
	response, err := c.compareVoters(ctx, partitionID, checkID, func(received []*pb.ReplicaChecksum) {
		index := slices.IndexFunc(received, func(result *pb.ReplicaChecksum) bool { return result.NodeId == c.NodeID })
		if index < 0 || ownVotes.sourceCount > 1 {
			return
		}
		if ownVotes = countVotes(received, received[index].Checksum); ownVotes.sourceCount > 1 {
			done(true, nil)
		}
	})
	switch {
	case ownVotes.sourceCount > 1:
	case err != nil:
		done(false, err)
	case response.HasDifference:
		done(false, fmt.Errorf("partition %d at index %d: %w", partitionID, response.Index, group.ErrSourceDiffers))
	case ownVotes.replicaCount < 2:
		done(false, fmt.Errorf("fewer than two replicas of partition %d gave a checksum", partitionID))
	default:
		done(AreAllEqual(response), nil)
	}
}
