package statemachine

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
)

func splitInHalf(t *testing.T, left *State, rightID uint64) *State {
	bound, _ := left.span.Interval.FindMidpoint()
	right := left.ApplySplit(&pb.Split{Epoch: left.descriptor.Epoch, Position: bound.Encode(), RightPartitionId: rightID})
	require.NotNil(t, right)
	return right
}

// countAllocatedRecords returns the number of records for which states hold memory.
func countAllocatedRecords(states []*State) (count int) {
	isCounted := map[*requestRecord]bool{}
	for _, state := range states {
		for _, list := range state.requests.lists {
			if last := &list.records[len(list.records)-1]; !isCounted[last] {
				isCounted[last], count = true, count+list.peakCount
			}
		}
	}
	return count
}

func TestSplitsShareRequestRecordsUntilTheirEviction(t *testing.T) {
	const requestCount, partitionCount = 16*fullChunkCount + 100, 16
	r := newTestReplica(t)
	for i := range uint64(requestCount) {
		r.apply(i, testTime, testTime, newPut("key"))
	}
	states := []*State{r.State}
	for i := 0; len(states) < partitionCount; i++ {
		states = append(states, splitInHalf(t, states[i/2], uint64(100+i)))
		states[i+1].Store(r.batch)
	}
	require.Equal(t, requestCount, countAllocatedRecords(states))

	r.commit()
	stored, err := r.engine.LoadMetadata()
	require.NoError(t, err)
	name := formatChunkName(fullChunkCount)
	require.Same(t, &stored[100][name][0], &stored[101][name][0])
	loaded := make([]*State, len(states))
	for i, state := range states {
		loaded[i], err = Load(stored[state.descriptor.PartitionId])
		require.NoError(t, err)
	}
	require.Less(t, countAllocatedRecords(loaded), 2*requestCount)

	for _, state := range states {
		state.requests.evictRecords(state.applied, testTime+retentionMilliseconds+1)
	}
	require.Equal(t, partitionCount*minRecordCount, countAllocatedRecords(states))
}

func TestSnapshotsShareRequestRecords(t *testing.T) {
	const requestCount, evictedCount = 32*fullChunkCount + 100, 77
	r := newTestReplica(t)
	exported := r.Export()
	exported.Applied.EvictedCount = evictedCount
	for i := range uint64(requestCount) {
		exported.Requests = append(exported.Requests, &pb.RequestRecord{ClientId: 1, Sequence: i, IssuedAt: testTime, BaseVersion: i})
	}
	var states []*State
	for i := range uint32(16) {
		snapshot := proto.CloneOf(exported)
		snapshot.Requests[fullChunkCount].FailedOrdinals = []uint32{i % 2}
		snapshot.Requests, snapshot.Applied.EvictedCount = snapshot.Requests[i:], uint64(evictedCount+i)
		states = append(states, Import(proto.CloneOf(snapshot)))
		require.True(t, proto.Equal(snapshot, states[i].Export()))
	}
	require.Less(t, countAllocatedRecords(states), 2*requestCount)

	states[0].requests.evictRecords(states[0].applied, testTime+retentionMilliseconds+1)
	for i, state := range states {
		_, isFound := state.requests.findResult(requestID{1, 4 * fullChunkCount})
		require.Equal(t, i > 0, isFound)
	}
}

// copyUnshared returns a copy of state whose records are in one list of its own.
func copyUnshared(state *State) *State {
	copied := Import(state.exportWithoutRequests())
	for _, record := range state.Export().Requests {
		copied.requests.addRecord(importRecord(record))
	}
	return copied
}

// Each state has a twin that shares nothing and is never reloaded.
func TestSharedRequestRecordsBehaveLikeCopies(t *testing.T) {
	r, random := newTestReplica(t), rand.New(rand.NewPCG(1, 1))
	states, twins := []*State{r.State}, []*State{copyUnshared(r.State)}
	now := int64(testTime)
	for step := range uint64(60) {
		i := random.IntN(len(states))
		now += random.Int64N(retentionMilliseconds / 4)
		for range random.IntN(3 * fullChunkCount) {
			// An evicted ID can return with a later issue time.
			record := requestRecord{requestID{1, random.Uint64N(8 * fullChunkCount)}, now + random.Int64N(1000), random.Uint64()}
			expected, isExpected := twins[i].requests.findResult(record.id)
			actual, isFound := states[i].requests.findResult(record.id)
			require.True(t, isExpected == isFound && expected.baseVersion == actual.baseVersion && slices.Equal(expected.failedOrdinals, actual.failedOrdinals))
			if isFound {
				continue
			}
			failedOrdinals := make([]uint32, random.IntN(20)/19*ordinalsPerWeight)
			for _, state := range []*State{states[i], twins[i]} {
				state.requests.addRecord(record, mutationResults{failedOrdinals: failedOrdinals})
				state.requests.evictRecords(state.applied, now)
			}
		}
		if step%8 == 0 {
			states = append(states, splitInHalf(t, states[i], 100+step))
			twins = append(twins, copyUnshared(splitInHalf(t, twins[i], 100+step)))
			twins[i] = copyUnshared(twins[i])
			states[len(states)-1].Store(r.batch)
		}
		states[i].Store(r.batch)
		require.NoError(t, r.batch.Commit())
		if step%10 != 9 {
			continue
		}
		stored, err := r.engine.LoadMetadata()
		require.NoError(t, err)
		for j, twin := range twins {
			states[j], err = Load(stored[twin.descriptor.PartitionId])
			require.NoError(t, err)
			require.True(t, proto.Equal(twin.Export(), states[j].Export()), "state %d after step %d", j, step)
			require.Equal(t, twin.requests.weight, states[j].requests.weight)
		}
	}
}
