package kvclient

import (
	"cmp"
	"context"
	"iter"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
)

// A call to every partition has fanOutPerNode requests in flight for each node, or minFanOut if that is more.
const (
	minFanOut     = 64
	fanOutPerNode = 2
)

// minRestoreDuration is how long after the start the uptime of the answering replica suffices, which spares a healthy scan the
// requests for witnesses. A later answer needs a majority: a paused leader may lack a write that the restored others had.
const minRestoreDuration = watermark.InitialTimeout + 2*initialWatermarkDelay

// WatermarkObserver receives the watermark of every page and write reply, concurrently, before the
// call returns. Its error fails the call; a write then fails with ErrOutcomeUnknown, which wraps it.
type WatermarkObserver func(watermark.Watermark) error

// SetWatermarkObserver replaces the client's observer. Nil removes it.
func (c *Client) SetWatermarkObserver(observe WatermarkObserver) { c.watermarkObserver.Store(&observe) }

func (c *Client) observeWatermark(w watermark.Watermark) error {
	if observe := c.watermarkObserver.Load(); observe != nil && *observe != nil {
		return (*observe)(w)
	}
	return nil
}

// observeWrite passes the watermark of a write reply to the observer.
func (c *Client) observeWrite(w watermark.Watermark) error {
	if err := c.observeWatermark(w); err != nil {
		return newOutcomeUnknownError(err)
	}
	return nil
}

// decodeWatermark returns the watermark of the reply to attempt.
func decodeWatermark(sent *pb.Watermark, attempt pendingAttempt) (watermark.Watermark, error) {
	if sent == nil {
		return watermark.Watermark{}, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the reply has no watermark")
	}
	interval, _ := pb.DecodeInterval(sent.Start, sent.End) // Malformed bounds contain nothing.
	var maxRecoveryTime time.Time
	if sent.MinRecoveryAge > 0 {
		maxRecoveryTime = time.Now().Add(-time.Duration(sent.MinRecoveryAge))
	}
	return watermark.Watermark{
		Interval: interval, RecoveryEpoch: sent.RecoveryEpoch, MinVersion: sent.NextVersion, NextVersion: sent.NextVersion, SendTime: attempt.startTime,
		IsReadOnly: sent.IsReadOnly, WriteDigest: sent.WriteDigest, Head: watermark.Head{BranchID: sent.HeadBranchId, Version: sent.HeadVersion},
		IsHeadShared: sent.IsHeadShared, HeadPosition: interval.Start, MaxRecoveryTime: maxRecoveryTime,
		MaxBootTime: computeMaxBootTime(min(cmp.Or(sent.Uptime, math.MaxInt64), int64(minRestoreDuration))),
	}, nil
}

// ListKnownWatermarks covers interval with the recovery epochs of the cached routes. It sends no request.
func (c *Client) ListKnownWatermarks(interval position.Interval) (watermarks []watermark.Watermark) {
	if len(c.table.ListRecoveredRoutes()) == 0 {
		return []watermark.Watermark{{Interval: interval}}
	}
	for part, route := range c.divideByRoute(interval) {
		watermarks = append(watermarks, watermark.Watermark{Interval: part, RecoveryEpoch: route.GetPartition().GetRecoveryEpoch()})
	}
	return watermarks
}

// divideByRoute yields the consecutive parts of interval, each with its cached route or nil.
func (c *Client) divideByRoute(interval position.Interval) iter.Seq2[position.Interval, *pb.Route] {
	return func(yield func(position.Interval, *pb.Route) bool) {
		for rest := interval; !rest.IsEmpty(); {
			route, bounds := c.table.LocateInterval(rest.Start)
			if !yield(rest.Intersect(bounds), route) {
				return
			}
			rest.Start = bounds.End
		}
	}
}

// FetchWatermarks returns the watermark of every partition in intervals, limited to them, in no
// particular order. Each reflects every write that was acknowledged before the call. With an error,
// it returns those that have arrived. It does not call the observer.
func (c *Client) FetchWatermarks(ctx context.Context, intervals ...position.Interval) ([]watermark.Watermark, error) {
	var watermarks []watermark.Watermark
	err := c.queryPartitions(ctx, intervals, false, func(w watermark.Watermark, _ *pb.GetResponse) { watermarks = append(watermarks, w) })
	return watermarks, err
}

// GetFanOut returns how many requests a call to every partition should have in flight.
func (c *Client) GetFanOut() int { return max(minFanOut, fanOutPerNode*len(c.table.ListNodes())) }

// queryPartitions calls collect, one call at a time, for each partition in intervals, with its watermark limited to them.
func (c *Client) queryPartitions(ctx context.Context, intervals []position.Interval, listsLocks bool,
	collect func(watermark.Watermark, *pb.GetResponse),
) error {
	if _, err := c.GetClusterID(ctx); err != nil {
		return err
	}
	var mu sync.Mutex
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(c.GetFanOut())
	collectWithLock := func(w watermark.Watermark, response *pb.GetResponse) {
		mu.Lock()
		defer mu.Unlock()
		collect(w, response)
	}
	for _, interval := range intervals {
		for part := range c.divideByRoute(interval) {
			requests.Go(func() error { return c.queryPart(ctx, part, listsLocks, collectWithLock) })
		}
	}
	return requests.Wait()
}

// queryPart queries the owners of part in order. There are several if the partition of its route has split.
func (c *Client) queryPart(ctx context.Context, part position.Interval, listsLocks bool, collect func(watermark.Watermark, *pb.GetResponse)) error {
	for !part.IsEmpty() {
		w, response, err := c.queryPartition(ctx, part.Start, &pb.GetRequest{ListsLocks: listsLocks})
		if err != nil {
			return err
		}
		w.Interval = w.Interval.Intersect(part)
		part.Start = w.Interval.End
		collect(w, response)
	}
	return nil
}

// VerifyHead asks the owner of p whether it still has the writes up to head, and returns its present watermark.
func (c *Client) VerifyHead(ctx context.Context, p position.Position, head watermark.Head) (watermark.Watermark, pb.HeadVerdict, error) {
	w, response, err := c.queryPartition(ctx, p, &pb.GetRequest{HeadBranchId: head.BranchID, HeadVersion: head.Version})
	return w, response.GetHeadVerdict(), err
}

// queryPartition sends request, which has no keys, to the partition that owns p.
func (c *Client) queryPartition(ctx context.Context, p position.Position, request *pb.GetRequest) (watermark.Watermark, *pb.GetResponse, error) {
	return c.queryPartitionWithState(ctx, p, request, c.newRetryState())
}

func (c *Client) queryPartitionWithState(ctx context.Context, p position.Position, request *pb.GetRequest, state retryState) (watermark.Watermark, *pb.GetResponse, error) {
	request.WatermarkPosition = p.Encode()
	e := exchange[*pb.GetResponse]{
		client: c, kind: kindGet, state: &state,
		locate: func() (*pb.Route, error) { return c.table.Locate(p), nil },
		send: func(_ uint64, target wire.Target, done func(*pb.GetResponse, error)) wire.StartedCall {
			return wire.MethodGet.Start(c.calls, target, request, c.getAttemptTimeout(), func(response *pb.GetResponse, err error) {
				done(response, cmp.Or(err, checkOwnership(response.GetWatermark(), p)))
			})
		},
	}
	response, err := e.run(ctx)
	return e.watermark, response, err
}

// checkOwnership returns a retryable error unless sent contains p. A partition can split while a query waits for its read barrier.
func checkOwnership(sent *pb.Watermark, p position.Position) error {
	if interval, _ := pb.DecodeInterval(sent.GetStart(), sent.GetEnd()); !interval.Contains(p) { // Malformed bounds contain nothing.
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the watermark for position %v has the interval %v", p, interval)
	}
	return nil
}
