package statemachine

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

const testKeySize = 40

// recentWriter writes one key for each version.
type recentWriter struct {
	*RecentWrites
	nextVersion uint64
}

func newRecentWriter(budget *RecentWriteBudget) *recentWriter {
	w := &recentWriter{newRecentWrites(1), 1}
	w.budget = budget
	return w
}

func formatWrittenKey(version uint64) []byte { return fmt.Appendf(nil, "%*d", testKeySize, version) }

func (w *recentWriter) writeBatches(batchCount, batchSize int) {
	for range batchCount {
		request := &pb.WriteRequest{}
		for ordinal := range uint32(batchSize) {
			request.Mutations = append(request.Mutations, &pb.Mutation{Key: formatWrittenKey(w.nextVersion + uint64(ordinal)), Ordinal: ordinal})
		}
		w.addRequest(request, w.nextVersion, w.nextVersion+uint64(batchSize), nil)
		w.nextVersion += uint64(batchSize)
	}
}

// knowsLastWrites also requires that the pages list exactly the last count keys.
func (w *recentWriter) knowsLastWrites(t *testing.T, count uint64) bool {
	var expected, actual []position.Position
	for rest := position.All(); !rest.IsEmpty(); {
		written, end, isKnown := w.ListWritten(rest, w.nextVersion-count)
		if !isKnown {
			return false
		}
		require.LessOrEqual(t, len(written), maxListedKeyCount)
		actual, rest.Start = append(actual, written...), end
	}
	for version := w.nextVersion - count; version < w.nextVersion; version++ {
		expected = append(expected, position.OfKey(formatWrittenKey(version)))
	}
	slices.SortFunc(expected, position.Position.Compare)
	require.True(t, slices.Equal(expected, actual), "%d keys are listed; expected the last %d", len(actual), count)
	return true
}

func (w *recentWriter) measureRetainedSize() (size int) {
	for _, chunk := range w.retained {
		if entries := chunk.entries.Load(); entries != nil {
			size += cap(*entries)
		}
	}
	return size
}

func TestRecentWritesKeepUpWithAFollowerAndShrinkWithoutOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newRecentWriter(NewRecentWriteBudget(8 << 20))
		w.writeBatches(1000, 1)
		require.False(t, w.knowsLastWrites(t, 1000))
		for _, batchSize := range []int{1, 7, 1000} {
			w.writeBatches(30_000/batchSize, batchSize)
			for _, count := range []uint64{0, 1, 200, 1500, 29_000} {
				require.True(t, w.knowsLastWrites(t, count), "the last %d writes, in batches of %d", count, batchSize)
			}
		}
		time.Sleep(followDuration)
		w.writeBatches(1000, 1)
		require.Empty(t, w.retained)
		require.LessOrEqual(t, cap(w.older.entries)+cap(w.newer.entries), 2*chunkSize)
		require.False(t, w.knowsLastWrites(t, 1000))
	})
}

func TestReplicasAndPinsShareOneBudgetOfRecentWrites(t *testing.T) {
	const budgetSize, roundCount = 1 << 20, 1000
	budget := NewRecentWriteBudget(budgetSize)
	busy, quiet := newRecentWriter(budget), newRecentWriter(budget)
	busy.MarkFollowed()
	quiet.MarkFollowed()
	writeRounds := func() {
		for range roundCount {
			busy.writeBatches(1, 30)
			quiet.writeBatches(1, 3)
		}
	}
	writeRounds()
	pin := &recentWriter{busy.clone(), busy.nextVersion}
	require.True(t, pin.knowsLastWrites(t, 30*roundCount/2))
	writeRounds()
	require.LessOrEqual(t, busy.measureRetainedSize()+quiet.measureRetainedSize()+pin.measureRetainedSize(), budgetSize)
	require.False(t, pin.knowsLastWrites(t, 30*roundCount/2))
	require.True(t, busy.knowsLastWrites(t, 30*roundCount/2))
	require.True(t, quiet.knowsLastWrites(t, 3*roundCount/2))
	require.False(t, quiet.knowsLastWrites(t, 3*roundCount))
}

func TestPinTrustsNoMarkWhoseHolderHasLaterWrites(t *testing.T) {
	r := newTestReplica(t)
	r.apply(1, testTime, testTime, newPut("before"))
	pinned, sinceVersion := r.history.clone(), r.applied.NextVersion
	continues := func() bool {
		head := r.history.AddHead(&pb.Watermark{})
		return pinned.Continues(&pb.ChangeRequest{SinceVersion: sinceVersion, HeadBranchId: head.HeadBranchId, HeadVersion: head.HeadVersion})
	}
	require.True(t, continues())
	r.apply(2, testTime, testTime, newPut("after"))
	require.False(t, continues())
}
