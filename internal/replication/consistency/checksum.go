package consistency

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/position"
)

// readsDiskFlag is set in the ID of a check that also verifies the disks. Any other check may read from caches.
const readsDiskFlag = 1

// computeChecksum reads all of snapshot, and closes it.
func computeChecksum(ctx context.Context, checkID uint64, snapshot statemachine.Snapshot) (*pb.ReplicaChecksum, error) {
	hasher, result, state := xxh3.New(), &pb.ReplicaChecksum{SourceNodeId: snapshot.State.Applied.SourceNodeId}, snapshot.State
	var buffer []byte
	addNumbers := func(numbers ...uint64) {
		buffer = buffer[:0]
		for _, number := range numbers {
			buffer = binary.AppendUvarint(buffer, number)
		}
		_, _ = hasher.Write(buffer) // A hasher returns no error.
	}
	addNumbers(state.Partition.Epoch, state.Applied.NextVersion, state.Applied.EvictedCount, uint64(len(state.Requests)))
	for _, lock := range state.Locks {
		addNumbers(uint64(lock.State), lock.Generation, lock.Interval().Start.Hash(), lock.Interval().End.Hash())
	}
	if snapshot.Holds != nil { // The checksum of a replica without holds is that of release 0.3.0.
		summary := snapshot.Holds.Summarize(position.All())
		addNumbers(summary.Count, summary.Digest)
	}
	iterate := snapshot.View.Iterate
	if checkID&readsDiskFlag != 0 {
		iterate = snapshot.View.IterateStored
	}
	err := iterate(ctx, func(_ uint64, key, value []byte, version uint64) error {
		addNumbers(uint64(len(key)), uint64(len(value)), version)
		_, _ = hasher.Write(key)
		_, _ = hasher.Write(value)
		result.RecordCount++
		return nil
	})
	checksum := hasher.Sum128().Bytes()
	result.Checksum = checksum[:]
	return result, errors.Join(err, snapshot.View.Close())
}
