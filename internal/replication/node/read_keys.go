package node

import (
	"context"
	"errors"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/position"
)

// keyResults collects the results of a get, and stops after the one that takes it past maxSize bytes of values.
type keyResults struct {
	results       []*pb.GetResult
	size, maxSize int
}

func (k *keyResults) isFull() bool { return k.size > k.maxSize }

func (k *keyResults) readKeys(keys [][]byte, get func(key []byte) (value []byte, version uint64, err error)) error {
	for i := 0; i < len(keys) && !k.isFull(); i++ {
		value, version, err := get(keys[i])
		if err != nil {
			return err
		}
		k.results, k.size = append(k.results, &pb.GetResult{Version: version, Value: value}), k.size+len(value)
	}
	return nil
}

func (r *Reader) readKeys(ctx context.Context, request *pb.GetRequest) (*pb.GetResponse, error) {
	r.service.config.Hooks.Reach(testhook.ReadAfterBarrier)
	maxTotalSize := min(int(request.MaxTotalSize), limits.MaxBatchSize)
	read, err := r.readKeysUpTo(ctx, request, limits.MaxValueSize)
	// Sizes are unknown until the values are read, and few requests need more memory than one get.
	if err == nil && read.isFull() && maxTotalSize >= read.size {
		read, err = r.readKeysUpTo(ctx, request, maxTotalSize)
	}
	if err != nil {
		return nil, err
	}
	if maxTotalSize > 0 && read.size > maxTotalSize {
		return nil, pb.Errorf(pb.Code_CODE_TOO_LARGE, "the values of the keys have more than the limit of %d bytes", maxTotalSize)
	}
	return &pb.GetResponse{Results: read.results, Watermark: r.watermark, HasReadTagsAtOnce: maxTotalSize > 0}, nil
}

// readKeysUpTo takes one of the node's get slots for each limits.MaxValueSize of maxSize.
func (r *Reader) readKeysUpTo(ctx context.Context, request *pb.GetRequest, maxSize int) (keyResults, error) {
	s := r.service
	slotCount := admission.CountSlots(s.config.MaxConcurrentGets, s.config.Engine.EstimateReadShare())
	slotCount = min(max(slotCount, int64(maxSize/limits.MaxValueSize)), s.config.MaxConcurrentGets)
	if err := s.getSlots.Acquire(ctx, slotCount); err != nil {
		return keyResults{}, s.newOverloadError("the get was abandoned while it waited for other gets")
	}
	defer s.getSlots.Release(slotCount)
	read := keyResults{results: make([]*pb.GetResult, 0, len(request.Keys)), maxSize: maxSize}
	var err error
	if request.MaxTotalSize == 0 {
		err = read.readKeys(request.Keys, r.records.Get)
	} else {
		err = r.readEachHashAtOnce(request.Keys, &read)
	}
	if err != nil && !errors.Is(err, statemachine.ErrNotOwner) {
		err = s.reportReadError(r.replica, err)
	}
	return read, err
}

// readEachHashAtOnce reads each run of keys with equal hashes from one view.
func (r *Reader) readEachHashAtOnce(keys [][]byte, read *keyResults) (err error) {
	for len(keys) > 0 && err == nil && !read.isFull() {
		hash, count := position.HashKey(keys[0]), 1
		for count < len(keys) && position.HashKey(keys[count]) == hash {
			count++
		}
		if count == 1 {
			err = read.readKeys(keys[:1], r.records.Get)
		} else {
			err = r.readFromOneView(hash, keys[:count], read)
		}
		keys = keys[count:]
	}
	return err
}

func (r *Reader) readFromOneView(hash uint64, keys [][]byte, read *keyResults) error {
	interval := position.OfHash(hash).Intersect(r.records.GetInterval())
	if interval.IsEmpty() {
		return statemachine.ErrNotOwner
	}
	view, owned, err := r.records.OpenView(interval)
	if err != nil {
		return err
	}
	err = read.readKeys(keys, func(key []byte) ([]byte, uint64, error) {
		if !owned.ContainsKey(hash, key) {
			return nil, 0, statemachine.ErrNotOwner
		}
		return view.Get(hash, key)
	})
	if closeErr := view.Close(); closeErr != nil {
		return closeErr
	}
	return err
}
