package statemachine

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

// mutationResults is what a response says about single mutations. It is immutable once its request is applied.
type mutationResults struct {
	failedOrdinals []uint32
	// details is nil unless the request has an add.
	details *pb.WriteDetails
}

func (r mutationResults) isEmpty() bool { return len(r.failedOrdinals) == 0 && r.details == nil }

// addVerdict records the verdict of the next mutation.
func (r *mutationResults) addVerdict(mutation *pb.Mutation, v verdict) {
	if v.reason != pb.FailureReason_FAILURE_REASON_CONDITION || (v.hasFailed && len(r.details.GetFailureReasons()) > 0) {
		r.details = cmp.Or(r.details, &pb.WriteDetails{})
		omittedReasons := make([]pb.FailureReason, len(r.failedOrdinals)-len(r.details.FailureReasons))
		r.details.FailureReasons = append(append(r.details.FailureReasons, omittedReasons...), v.reason)
	}
	if v.hasFailed {
		r.failedOrdinals = append(r.failedOrdinals, mutation.Ordinal)
	} else if mutation.Add != nil {
		if r.details == nil {
			r.details = &pb.WriteDetails{}
		}
		r.details.SumOrdinals, r.details.Sums = append(r.details.SumOrdinals, mutation.Ordinal), append(r.details.Sums, v.sum)
	}
}

// removeSums describes an atomic request that has failed.
func (r *mutationResults) removeSums() {
	if reasons := r.details.GetFailureReasons(); len(reasons) > 0 {
		r.details = &pb.WriteDetails{FailureReasons: reasons}
	} else {
		r.details = nil
	}
}

// listUnwrittenOrdinals returns the ordinals of the applied request that have changed no record.
func (r mutationResults) listUnwrittenOrdinals(request *pb.WriteRequest) (ordinals []uint32) {
	if !request.IsAtomic {
		return r.failedOrdinals
	}
	for _, mutation := range request.Mutations {
		if mutation.CheckOnly || len(r.failedOrdinals) > 0 {
			ordinals = append(ordinals, mutation.Ordinal)
		}
	}
	return ordinals
}

// verdict is the result of evaluating one mutation against its record.
type verdict struct {
	hasFailed bool
	reason    pb.FailureReason
	// sum is the new value of an add.
	sum int64
}

// applyMutations evaluates all mutations of an atomic request before it writes any, because a batch cannot undo a
// write. Their keys are distinct, so no verdict depends on another mutation.
func (s *State) applyMutations(batch *storage.Batch, request *pb.WriteRequest) (results mutationResults, err error) {
	baseVersion := s.applied.NextVersion
	for _, mutation := range request.Mutations {
		hash, version := position.HashKey(mutation.Key), baseVersion+uint64(mutation.Ordinal)
		s.applied.NextVersion = version + 1
		var v verdict
		if mutation.ReadsRecord() {
			if v, err = s.evaluateMutation(batch, hash, mutation); err != nil {
				return results, fmt.Errorf("evaluate a condition or an add in partition %d: %w", s.descriptor.PartitionId, err)
			}
			results.addVerdict(mutation, v)
		}
		if !request.IsAtomic && !v.hasFailed {
			s.writeMutation(batch, hash, mutation, version, v.sum)
		}
	}
	if request.IsAtomic && len(results.failedOrdinals) > 0 {
		results.removeSums()
	} else if request.IsAtomic {
		for _, mutation := range request.Mutations {
			s.writeMutation(batch, position.HashKey(mutation.Key), mutation, baseVersion+uint64(mutation.Ordinal), results.details.GetSum(mutation.Ordinal))
		}
	}
	return results, nil
}

func (s *State) evaluateMutation(batch *storage.Batch, hash uint64, mutation *pb.Mutation) (verdict, error) {
	if mutation.Add == nil {
		version, err := batch.GetVersion(s.span.Keyspace, hash, mutation.Key)
		return verdict{hasFailed: !isConditionSatisfied(mutation, version)}, err
	}
	value, version, err := batch.Get(s.span.Keyspace, hash, mutation.Key)
	switch {
	case err != nil || !isConditionSatisfied(mutation, version):
		return verdict{hasFailed: true}, err
	case version == 0:
		return verdict{sum: *mutation.Add}, nil
	}
	return evaluateAdd(value, *mutation.Add), nil
}

// isConditionSatisfied takes the version of the stored record, which is 0 if it is absent.
func isConditionSatisfied(mutation *pb.Mutation, version uint64) bool {
	switch mutation.Condition {
	case pb.Condition_CONDITION_NONE:
		return true
	case pb.Condition_CONDITION_ABSENT:
		return version == 0
	default:
		return version != 0 && version == mutation.ExpectedVersion
	}
}

func evaluateAdd(value []byte, addend int64) verdict {
	stored, err := strconv.ParseInt(string(value), 10, 64)
	sum := stored + addend
	switch {
	case err != nil:
		return verdict{hasFailed: true, reason: pb.FailureReason_FAILURE_REASON_NOT_INTEGER}
	case (sum > stored) != (addend > 0):
		return verdict{hasFailed: true, reason: pb.FailureReason_FAILURE_REASON_OVERFLOW}
	}
	return verdict{sum: sum}
}

func (s *State) writeMutation(batch *storage.Batch, hash uint64, mutation *pb.Mutation, version uint64, sum int64) {
	switch {
	case mutation.CheckOnly:
	case mutation.Delete:
		batch.Delete(s.span.Keyspace, hash, mutation.Key)
	case mutation.Add != nil:
		batch.Put(s.span.Keyspace, hash, mutation.Key, strconv.AppendInt(nil, sum, 10), version)
	case mutation.RawSize != 0:
		batch.PutEncoded(s.span.Keyspace, hash, mutation.Key, storage.EncodedValue{Codes: mutation.Value, Size: int(mutation.RawSize), Table: s.GetSharedTable().Table}, version)
	default:
		batch.Put(s.span.Keyspace, hash, mutation.Key, mutation.Value, version)
	}
}

func readsRecords(request *pb.WriteRequest) bool {
	return slices.ContainsFunc(request.Mutations, (*pb.Mutation).ReadsRecord)
}

// checkAtomicity rejects an atomic request of several keys unless the partition owns their whole tag. It follows the search of
// the deduplication table and the check of the issue time, and a partition only shrinks, so no attempt has applied or ever will.
func (s *State) checkAtomicity(request *pb.WriteRequest) *pb.Error {
	if !request.IsAtomic || len(request.Mutations) < 2 {
		return nil
	}
	key, owned := request.Mutations[0].Key, s.span.Interval
	if hash := position.HashKey(key); owned.Start.Hash() != hash && owned.End.Hash() != hash {
		return nil
	}
	tag, _ := position.FindTag(key)
	if interval := position.OfPrefix(key[:len("{}")+len(tag)]); owned.Intersect(interval) == interval {
		return nil
	}
	rejection := pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, "partition %d owns only a part of the tag; `telwick cluster status` lists the divided tags", s.descriptor.PartitionId)
	rejection.IsNotAtomic = true
	return rejection
}
