package node

import (
	"context"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

const defaultMaxConcurrentGets = 64

// ownership is the span that a group may read, for use outside the loop. A split changes it, and
// a removal or a snapshot revokes it, before any record changes.
type ownership struct {
	mutex sync.RWMutex
	// span is empty if the group has stopped. It only shrinks.
	span storage.Span
}

func (o *ownership) grant(span storage.Span) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.span = span
}

func (o *ownership) revoke() { o.grant(storage.Span{}) }

func (o *ownership) getSpan() storage.Span {
	o.mutex.RLock()
	defer o.mutex.RUnlock()
	return o.span
}

// Reader reads one replica after its read barrier. It holds no resources.
type Reader struct {
	node  *Node
	group *group
}

// WaitForBarrier waits until the local replica that owns from has applied every write that was
// acknowledged before the call.
func (n *Node) WaitForBarrier(ctx context.Context, from position.Position) (*Reader, error) {
	reader, err := callLoop(ctx, n, func(done func(*Reader, error)) {
		if g := n.groups.locateGroup(from); g != nil {
			g.load.recordOperations(1, func() position.Position { return from })
			g.queueBarrier(done)
		} else {
			done(nil, errNotOwner)
		}
	})
	if pb.HasCode(err, pb.Code_CODE_NOT_OWNER) {
		return nil, n.newNotOwnerError(from)
	}
	return reader, err
}

var errNotOwner = pb.Errorf(pb.Code_CODE_NOT_OWNER, "the replica does not own the requested position")

func (n *Node) newNotOwnerError(p position.Position) *pb.Error {
	err := pb.Errorf(pb.Code_CODE_NOT_OWNER, "node %d serves no replica that owns position %v", n.config.NodeID, p)
	err.Routes = n.findRoutesAt(p)
	n.metrics.countError(err)
	return err
}

// openView returns a view of the owned part of interval, and that part. The check and the view
// are under one lock, so the view holds every record of the part.
func (r *Reader) openView(interval position.Interval) (*storage.View, storage.Span, error) {
	o := r.group.ownership
	o.mutex.RLock()
	defer o.mutex.RUnlock()
	if !o.span.Interval.Contains(interval.Start) {
		return nil, storage.Span{}, errNotOwner
	}
	view, err := r.node.config.Engine.OpenView(storage.Span{Keyspace: o.span.Keyspace, Interval: interval.Intersect(o.span.Interval)})
	return view, o.span, err
}

// ReadPage returns the records in [interval.Start, next), where next is at most the end of the
// interval and of the partition. A page that ends at the partition's end comes with routes.
func (r *Reader) ReadPage(interval position.Interval, options storage.PageOptions) (body *page.Body, next position.Position, routes []*pb.Route, err error) {
	r.node.config.Hooks.Reach(testhook.ReadAfterBarrier)
	view, span, err := r.openView(interval)
	if pb.HasCode(err, pb.Code_CODE_NOT_OWNER) {
		r.node.metrics.pagesRefusedAfterBarrier.Inc()
		return nil, next, nil, r.node.newNotOwnerError(interval.Start)
	}
	if err == nil {
		r.node.config.Hooks.Reach(testhook.PageAfterView)
		body, next, err = view.ReadPage(options)
		if closeErr := view.Close(); err == nil && closeErr != nil {
			body.Release()
			err = closeErr
		}
	}
	if err != nil {
		return nil, next, nil, r.reportReadError(err)
	}
	r.countPage(span, body.RecordCount())
	if next == span.Interval.End && next != interval.End {
		routes = r.node.routes.FindRoutes(position.Interval{Start: interval.Start, End: next.Successor()})
		routes = r.node.recentChanges.appendRoutes(routes, r.node.config.Cluster.GetRoute)
	}
	return body, next, routes, nil
}

func (r *Reader) countPage(span storage.Span, recordCount int) {
	r.group.scannedRecordCount.Add(int64(recordCount))
	switch current := r.group.ownership.getSpan(); {
	case current.Interval.IsEmpty():
		r.node.metrics.pagesDuringRemoval.Inc()
	case current != span:
		r.node.metrics.pagesDuringSplit.Inc()
	}
}

// reportReadError takes the replica out of service, and returns a retryable error.
func (r *Reader) reportReadError(cause error) *pb.Error {
	r.node.post(func() { r.group.markDamaged(cause) })
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "node %d failed to read partition %d: %v", r.node.config.NodeID, r.group.partitionID, cause)
}

var errSystemPartition = pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "partition %d is the system partition", pb.SystemPartitionID)

func (n *Node) get(ctx context.Context, request *pb.GetRequest) (*pb.GetResponse, error) {
	if err := validateGet(request); err != nil {
		return nil, err
	}
	startTime := time.Now()
	reader, err := callGroup(ctx, n, request.PartitionId, func(g *group, done func(*Reader, error)) {
		g.load.recordOperations(len(request.Keys), func() position.Position { return position.OfKey(request.Keys[0]) })
		g.queueBarrier(done)
	})
	var response *pb.GetResponse
	if err == nil {
		response, err = reader.readKeys(ctx, request.Keys)
	}
	if err != nil {
		n.metrics.countError(err)
		return nil, n.addKeyRoutes(err, request.Keys...)
	}
	n.metrics.getSeconds.Observe(time.Since(startTime).Seconds())
	return response, nil
}

func validateGet(request *pb.GetRequest) error {
	if request.PartitionId == pb.SystemPartitionID {
		return errSystemPartition
	}
	if count := len(request.Keys); count == 0 || count > limits.MaxBatchMutations {
		return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "get request has %d keys; expected 1 to %d", count, limits.MaxBatchMutations)
	}
	for _, key := range request.Keys {
		if err := pb.ValidateKey(key); err != nil {
			return err
		}
	}
	return nil
}

// readKeys checks ownership after each read, so that no lock is held during I/O. Ownership only
// shrinks, so a key that is owned afterwards was owned throughout.
func (r *Reader) readKeys(ctx context.Context, keys [][]byte) (*pb.GetResponse, error) {
	r.node.config.Hooks.Reach(testhook.ReadAfterBarrier)
	if err := r.node.getSlots.Acquire(ctx, 1); err != nil {
		return nil, r.node.newOverloadError("the get was abandoned while it waited for other gets")
	}
	defer r.node.getSlots.Release(1)
	response := &pb.GetResponse{Results: make([]*pb.GetResult, 0, len(keys))}
	for size := 0; len(response.Results) < len(keys) && size <= limits.MaxValueSize; {
		key := keys[len(response.Results)]
		hash := position.HashKey(key)
		value, version, err := r.node.config.Engine.Get(storage.KeyspaceData, hash, key)
		if !r.group.ownership.getSpan().Interval.ContainsKey(hash, key) {
			return nil, errNotOwner
		}
		if err != nil {
			return nil, r.reportReadError(err)
		}
		response.Results, size = append(response.Results, &pb.GetResult{Version: version, Value: value}), size+len(value)
	}
	return response, nil
}
