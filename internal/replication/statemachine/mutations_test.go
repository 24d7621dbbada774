package statemachine

import (
	"fmt"
	"maps"
	"math"
	"math/big"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/writecodec"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

func newRequest(sequence uint64, isAtomic bool, mutations ...*pb.Mutation) *pb.WriteRequest {
	for i, mutation := range mutations {
		mutation.Ordinal = uint32(i)
	}
	return &pb.WriteRequest{ClientId: 3, Sequence: sequence, IssuedAt: testTime, IsAtomic: isAtomic, Mutations: mutations}
}

func newAdd(key string, addend int64) *pb.Mutation {
	return &pb.Mutation{Key: []byte(key), Add: &addend}
}

func (r *testReplica) applyTo(state *State, request *pb.WriteRequest) Outcome {
	require.NoError(r.t, request.Validate())
	outcome, err := state.ApplyWrite(r.batch, request, testTime)
	require.NoError(r.t, err)
	return outcome
}

type modelRecord struct {
	value   string
	version uint64
}

// applyToModel returns the records after request, the reason of each failure and the sum of each applied add.
func applyToModel(records map[string]modelRecord, request *pb.WriteRequest, baseVersion uint64) (map[string]modelRecord, map[uint32]pb.FailureReason, map[uint32]int64) {
	next, failures, sums := maps.Clone(records), map[uint32]pb.FailureReason{}, map[uint32]int64{}
	for _, m := range request.Mutations {
		key, version := string(m.Key), baseVersion+uint64(m.Ordinal)
		record, isPresent := next[key]
		sum, isInteger := new(big.Int).SetString(record.value, 10)
		if !isPresent {
			sum, isInteger = new(big.Int), true
		}
		switch {
		case m.Condition == pb.Condition_CONDITION_ABSENT && isPresent,
			m.Condition == pb.Condition_CONDITION_VERSION && (!isPresent || record.version != m.ExpectedVersion):
			failures[m.Ordinal] = pb.FailureReason_FAILURE_REASON_CONDITION
		case m.CheckOnly:
		case m.Delete:
			delete(next, key)
		case m.Add == nil:
			next[key] = modelRecord{string(m.Value), version}
		case !isInteger || !sum.IsInt64():
			failures[m.Ordinal] = pb.FailureReason_FAILURE_REASON_NOT_INTEGER
		case !sum.Add(sum, big.NewInt(*m.Add)).IsInt64():
			failures[m.Ordinal] = pb.FailureReason_FAILURE_REASON_OVERFLOW
		default:
			next[key], sums[m.Ordinal] = modelRecord{sum.String(), version}, sum.Int64()
		}
	}
	if request.IsAtomic && len(failures) > 0 {
		return records, failures, nil
	}
	return next, failures, sums
}

func drawMutation(random *rand.Rand, key string, version uint64, isAtomic bool) *pb.Mutation {
	values := []string{"0", "-7", "+007", "", "1.5", "5\n", "9223372036854775807", "-9223372036854775808", "9223372036854775808"}
	addends := []int64{0, 1, -1, 40, math.MaxInt64, math.MinInt64}
	m := &pb.Mutation{Key: []byte(key)}
	switch random.IntN(8) {
	case 0:
		m.Condition = pb.Condition_CONDITION_ABSENT
	case 1, 2:
		m.Condition, m.ExpectedVersion = pb.Condition_CONDITION_VERSION, version+random.Uint64N(4)/3
	}
	switch action := random.IntN(6); {
	case action == 0:
		m.Delete = true
	case action == 1 && isAtomic && m.ReadsRecord():
		m.CheckOnly = true
	case action <= 3:
		m.Add = &addends[random.IntN(len(addends))]
	default:
		m.Value = []byte(values[random.IntN(len(values))])
	}
	return m
}

// Every request is also repeated, on the state as it is stored and as a snapshot carries it.
func TestMutationsMatchAModel(t *testing.T) {
	const keyCount = 6
	r, random, records := newTestReplica(t), rand.New(rand.NewPCG(1, 2)), map[string]modelRecord{}
	reasonCounts := map[pb.FailureReason]int{}
	for sequence := range uint64(600) {
		isAtomic := random.IntN(2) == 0
		var mutations []*pb.Mutation
		for _, index := range random.Perm(keyCount)[:1+random.IntN(4)] {
			if !isAtomic {
				index = random.IntN(keyCount)
			}
			key := fmt.Sprint("{tag}", index)
			mutations = append(mutations, drawMutation(random, key, records[key].version, isAtomic))
		}
		request := newRequest(sequence, isAtomic, mutations...)
		response := r.applyTo(r.State, request).Response
		next, failures, sums := applyToModel(records, request, response.BaseVersion)
		records = next
		require.Len(t, response.Details.GetSums(), len(sums))
		for _, m := range mutations {
			expectedReason, isFailureExpected := failures[m.Ordinal]
			reason, hasFailed := response.FindFailure(m.Ordinal)
			require.Equal(t, []any{isFailureExpected, expectedReason, sums[m.Ordinal]}, []any{hasFailed, reason, response.Details.GetSum(m.Ordinal)}, "%v", request)
			reasonCounts[reason]++
		}
		if random.IntN(4) > 0 {
			continue
		}
		loaded, err := Load(r.commit())
		require.NoError(t, err)
		for _, state := range []*State{r.State, loaded, Import(r.Export())} {
			repeated := r.applyTo(state, request).Response
			repeated.Watermark = response.Watermark
			require.True(t, proto.Equal(response, repeated), "%v and %v", response, repeated)
			require.Equal(t, r.requests.weight, state.requests.weight)
		}
		for index := range keyCount {
			key := fmt.Append(nil, "{tag}", index)
			value, version, err := r.batch.Get(storage.KeyspaceData, position.HashKey(key), key)
			require.NoError(t, err)
			require.Equal(t, records[string(key)].version, version)
			require.Equal(t, records[string(key)].value, string(value))
		}
	}
	require.Len(t, reasonCounts, 3)
}

func TestSplitInsideATagKeepsEarlierResultsAndRefusesNewRequests(t *testing.T) {
	r := newTestReplica(t)
	applied := newRequest(1, true, newAdd("{tag}z", 5), newAdd("{tag}a", -5))
	expected := r.applyTo(r.State, applied).Response
	right := r.ApplySplit(&pb.Split{Epoch: r.descriptor.Epoch, Position: position.OfKey([]byte("{tag}m")).Encode(), RightPartitionId: 9})

	require.Equal(t, pb.Code_CODE_NOT_OWNER, r.applyTo(r.State, applied).Rejection.GetCode())
	repeated := r.applyTo(right, applied).Response
	require.Equal(t, expected.BaseVersion, repeated.BaseVersion)
	require.Equal(t, []int64{5, -5}, repeated.Details.Sums)

	size := r.batch.Size()
	for state, keys := range map[*State][2]string{r.State: {"{tag}a", "{tag}z"}, right: {"{tag}y", "{tag}z"}} {
		rejection := r.applyTo(state, newRequest(2, true, newAdd(keys[0], 1), newAdd(keys[1], 1))).Rejection
		require.True(t, rejection.GetIsNotAtomic())
		require.False(t, rejection.IsRetryable())
	}
	require.Equal(t, size, r.batch.Size())
	require.Equal(t, []int64{6}, r.applyTo(right, newRequest(3, true, newAdd("{tag}z", 1))).Response.Details.Sums)

	right.applied.EvictionFloor = testTime
	require.Equal(t, pb.Code_CODE_REQUEST_EXPIRED, r.applyTo(right, newRequest(4, true, newAdd("{tag}z", 1), newAdd("{tag}a", 1))).Rejection.GetCode(),
		"an evicted request may have applied before the split")
}

func TestBoundAtTheStartOfATagDoesNotDivideIt(t *testing.T) {
	r := newTestReplica(t)
	right := r.ApplySplit(&pb.Split{Epoch: r.descriptor.Epoch, Position: position.OfKey([]byte("{tag}")).Encode(), RightPartitionId: 9})
	require.Nil(t, r.applyTo(right, newRequest(1, true, newAdd("{tag}", 1), newAdd("{tag}\xff", 1))).Rejection)
}

func TestAddReadsAnEncodedValue(t *testing.T) {
	value := []byte(strings.Repeat("0", 200) + "41")
	table := symbols.Train([][]byte{value, value, value}, func() {})
	codes := table.Codes()
	for _, isCommitted := range []bool{false, true} {
		r := newTestReplica(t)
		r.table.set(&pb.SharedTable{Symbols: table.AppendEncoded(nil, &codes), SampleTime: testTime})
		put := newRequest(1, false, &pb.Mutation{Key: []byte("counter"), Value: value})
		put.Mutations, _ = writecodec.Encode(put.Mutations, table.GetMatcher())
		put.TableId = uint64(table.ID())
		require.NotZero(t, put.Mutations[0].RawSize)
		require.Nil(t, r.applyTo(r.State, put).Rejection)
		if isCommitted {
			r.commit()
		}
		require.Equal(t, []int64{42}, r.applyTo(r.State, newRequest(2, false, newAdd("counter", 1))).Response.Details.GetSums())
	}
}

func TestOnlyEntriesThatReadRecordsNeedAWorker(t *testing.T) {
	r := newTestReplica(t)
	getAccess := func(mutations ...*pb.Mutation) Access {
		return NewApplier(r.engine, r.State).GetAccess([]Entry{{Command: &pb.Command{Writes: []*pb.WriteRequest{newRequest(1, true, mutations...)}}}})
	}
	require.Equal(t, AccessMemory, getAccess(newPut("{tag}a"), newPut("{tag}b")))
	require.Equal(t, AccessRead, getAccess(newPut("{tag}a"), newAdd("{tag}b", 0)))
}
