package statemachine

import (
	"fmt"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

// Outcome is the result of a write request: a response, or a rejection that had no effect.
type Outcome struct {
	Response  *pb.WriteResponse
	Rejection *pb.Error
}

// writeResult is an Outcome without its messages, which only the leader needs.
type writeResult struct {
	baseVersion uint64
	mutationResults
	rejection *pb.Error
}

// ApplyWrite adds the effects of request to batch. commandTime is the leader's clock in the
// entry. A request with a run needs a batch to itself. After an error, which comes from storage,
// the state and the batch must be discarded.
func (s *State) ApplyWrite(batch *storage.Batch, request *pb.WriteRequest, commandTime int64) (Outcome, error) {
	watermark := s.NewWatermark()
	result, err := s.executeWrite(batch, request, commandTime)
	if err != nil || result.rejection != nil {
		return Outcome{Rejection: result.rejection}, err
	}
	return Outcome{Response: &pb.WriteResponse{BaseVersion: result.baseVersion, FailedOrdinals: result.failedOrdinals,
		Details: result.details, Watermark: s.history.AddHead(watermark)}}, nil
}

// executeWrite is ApplyWrite without a response.
func (s *State) executeWrite(batch *storage.Batch, request *pb.WriteRequest, commandTime int64) (writeResult, error) {
	// The request may have been proposed before a split.
	if rejection := CheckOwnership(s.descriptor, s.span, request); rejection != nil {
		return writeResult{rejection: rejection}, nil //nolint:nilerr // A rejection is an outcome.
	}
	if request.Kind() == pb.WriteGrant { // It is only a barrier.
		return writeResult{}, nil
	}
	record := requestRecord{requestID{request.ClientId, request.Sequence}, request.IssuedAt, s.applied.NextVersion}
	if result, isApplied := s.requests.findResult(record.id); isApplied {
		return result, nil
	}
	if rejection := s.checkIssueTime(request, commandTime); rejection != nil {
		return writeResult{rejection: rejection}, nil //nolint:nilerr // A rejection is an outcome.
	}
	if rejection := s.checkAtomicity(request); rejection != nil {
		return writeResult{rejection: rejection}, nil //nolint:nilerr // A rejection is an outcome.
	}
	if rejection := s.checkWriteAccess(request); rejection != nil {
		return writeResult{rejection: rejection}, nil //nolint:nilerr // A rejection is an outcome.
	}
	if rejection := s.table.checkRequest(request); rejection != nil {
		return writeResult{rejection: rejection}, nil //nolint:nilerr // A rejection is an outcome.
	}
	rejection, err := s.checkHolds(batch, request)
	if rejection != nil || err != nil {
		return writeResult{rejection: rejection}, err
	}
	var results mutationResults
	//exhaustive:enforce
	switch request.Kind() {
	case pb.WriteMutations:
		results, err = s.applyMutations(batch, request)
	case pb.WriteRun:
		results.failedOrdinals, err = s.applyRun(batch, request)
	case pb.WriteLockChange:
		results.failedOrdinals = s.applyLockChange(request)
	case pb.WriteFence:
		record.issuedAt = max(record.issuedAt, commandTime) // The fenced client may have adopted the partition's clock.
		results.failedOrdinals = s.applyLockChange(request)
	case pb.WriteHoldChange:
		rejection = s.applyHoldChange(request)
	case pb.WriteGrant:
	}
	if rejection != nil || err != nil {
		return writeResult{rejection: rejection}, err
	}
	unwrittenOrdinals := results.listUnwrittenOrdinals(request)
	s.locks.recordWrite(request, unwrittenOrdinals)
	s.applied.WriteTime = commandTime
	batch.ObserveWriteTime(commandTime)
	s.history.addWrite(record.id, s.applied.NextVersion, s.applied.Term, commandTime)
	s.recent.addRequest(request, record.baseVersion, s.applied.NextVersion, unwrittenOrdinals)
	s.requests.addRecord(record, results)
	s.requests.evictRecords(s.applied, commandTime)
	return writeResult{baseVersion: record.baseVersion, mutationResults: results}, nil
}

// CheckOwnership returns NOT_OWNER if a key or the interval of request reaches outside span, which is
// the span of descriptor. Only the first key of an atomic request counts; see checkAtomicity.
func CheckOwnership(descriptor *pb.Descriptor, span storage.Span, request *pb.WriteRequest) *pb.Error {
	if containsRequest(span.Interval, request) {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_NOT_OWNER, "partition %d at epoch %d does not own every key of the request", descriptor.PartitionId, descriptor.Epoch)
}

func containsRequest(owned position.Interval, request *pb.WriteRequest) bool {
	if len(request.Mutations) == 0 {
		interval := request.Interval()
		return owned.Intersect(interval) == interval
	}
	mutations := request.Mutations
	if request.IsAtomic {
		mutations = mutations[:1]
	}
	return !slices.ContainsFunc(mutations, func(mutation *pb.Mutation) bool {
		return !owned.ContainsKey(position.HashKey(mutation.Key), mutation.Key)
	})
}

// checkIssueTime rejects a request whose record may have been evicted, and one from so far in the
// future that its eviction would raise the floor above other clients' clocks.
func (s *State) checkIssueTime(request *pb.WriteRequest, commandTime int64) *pb.Error {
	partitionTime := s.GetPartitionTime(commandTime)
	if request.IssuedAt > s.applied.EvictionFloor && request.IssuedAt <= partitionTime+MaxClockLeadMilliseconds {
		return nil
	}
	rejection := pb.Errorf(pb.Code_CODE_REQUEST_EXPIRED, "partition %d cannot deduplicate a request issued at %d: its eviction floor is %d and its time is %d",
		s.descriptor.PartitionId, request.IssuedAt, s.applied.EvictionFloor, partitionTime)
	rejection.PartitionTime = partitionTime
	return rejection
}

func (s *State) applyRun(batch *storage.Batch, request *pb.WriteRequest) (failedOrdinals []uint32, err error) {
	run := storage.Run{
		Span:   storage.Span{Keyspace: s.span.Keyspace, Interval: request.Run.Interval()},
		Blocks: request.Run.Blocks, FirstVersion: s.applied.NextVersion, IfAbsent: request.Run.IfAbsent,
	}
	s.applied.NextVersion += uint64(request.Run.RecordCount)
	failedOrdinals, err = batch.PutRun(run)
	if err != nil {
		return nil, fmt.Errorf("apply a run in partition %d: %w", s.descriptor.PartitionId, err)
	}
	return failedOrdinals, nil
}

// GetPartitionTime returns an issued_at that the partition accepts when its leader's clock is now.
func (s *State) GetPartitionTime(now int64) int64 {
	return max(now, s.applied.EvictionFloor+floorMarginMilliseconds)
}

// PutInitialRecords adds the records that a new partition starts with to batch.
func (s *State) PutInitialRecords(batch *storage.Batch, records []*pb.Mutation) {
	for _, record := range records {
		batch.Put(s.span.Keyspace, position.HashKey(record.Key), record.Key, record.Value, s.applied.NextVersion)
	}
	s.applied.NextVersion++
}
