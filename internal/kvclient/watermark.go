package kvclient

import (
	"context"
	"iter"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
)

// One FetchWatermarks call has watermarkRequestsPerNode requests in flight for each node, or
// minWatermarkRequests if that is more.
const (
	minWatermarkRequests     = 64
	watermarkRequestsPerNode = 2
)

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

// observeWrite adds the versions that request has used to w, and passes it to the observer.
func (c *Client) observeWrite(request *pb.WriteRequest, response *pb.WriteResponse, w watermark.Watermark) error {
	versionCount := request.Run.GetRecordCount()
	if request.Run == nil {
		versionCount = request.Mutations[len(request.Mutations)-1].Ordinal + 1
	}
	if w.NextVersion != 0 {
		w.NextVersion = max(w.NextVersion, response.BaseVersion+uint64(versionCount))
	}
	if err := c.observeWatermark(w); err != nil {
		return newOutcomeUnknownError(err)
	}
	return nil
}

// decodeWatermark returns the watermark of the reply to attempt. If the node sent none, the route
// of the attempt supplies the interval and the recovery epoch.
func decodeWatermark(sent *pb.Watermark, attempt pendingAttempt) watermark.Watermark {
	if sent == nil {
		descriptor := attempt.route.Partition
		return watermark.Watermark{Interval: descriptor.Interval(), RecoveryEpoch: descriptor.RecoveryEpoch, SendTime: attempt.startTime}
	}
	interval, _ := pb.DecodeInterval(sent.Start, sent.End) // Malformed bounds contain nothing.
	return watermark.Watermark{
		Interval: interval, RecoveryEpoch: sent.RecoveryEpoch, MinVersion: sent.NextVersion, NextVersion: sent.NextVersion, SendTime: attempt.startTime,
		IsReadOnly: sent.IsReadOnly, Head: watermark.Head{BranchID: sent.HeadBranchId, Version: sent.HeadVersion},
	}
}

// ListKnownWatermarks returns the recovery epochs of the cached routes in interval, without
// versions. It sends no request.
func (c *Client) ListKnownWatermarks(interval position.Interval) (watermarks []watermark.Watermark) {
	for part, route := range c.divideByRoute(interval) {
		if route != nil {
			watermarks = append(watermarks, watermark.Watermark{Interval: part, RecoveryEpoch: route.Partition.RecoveryEpoch})
		}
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
	if _, err := c.GetClusterID(ctx); err != nil {
		return nil, err
	}
	var mu sync.Mutex
	var watermarks []watermark.Watermark
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(max(minWatermarkRequests, watermarkRequestsPerNode*len(c.table.ListNodes())))
	// A part needs several requests if its partition has split.
	fetchPart := func(part position.Interval) error {
		for !part.IsEmpty() {
			w, err := c.fetchWatermark(ctx, part.Start)
			if err != nil {
				return err
			}
			w.Interval = w.Interval.Intersect(part)
			part.Start = w.Interval.End
			mu.Lock()
			watermarks = append(watermarks, w)
			mu.Unlock()
		}
		return nil
	}
	for _, interval := range intervals {
		for part := range c.divideByRoute(interval) {
			requests.Go(func() error { return fetchPart(part) })
		}
	}
	err := requests.Wait()
	return watermarks, err
}

// fetchWatermark returns the watermark of the partition that owns p.
func (c *Client) fetchWatermark(ctx context.Context, p position.Position) (watermark.Watermark, error) {
	state, request := c.newRetryState(), &pb.GetRequest{WatermarkPosition: p.Encode()}
	e := exchange[*pb.GetResponse]{
		client: c, kind: kindGet, state: &state,
		locate: func() (*pb.Route, error) { return c.table.Locate(p), nil },
		send: func(_ uint64, target wire.Target, done func(*pb.GetResponse, error)) {
			wire.MethodGet.Start(c.calls, target, request, c.getAttemptTimeout(), func(response *pb.GetResponse, err error) {
				if pb.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT) {
					// A node of the first release has no watermarks, and refuses a get without keys.
					response, err = &pb.GetResponse{}, nil
				}
				done(response, err)
			})
		},
	}
	if _, err := e.run(ctx); err != nil {
		return watermark.Watermark{}, err
	}
	if !e.watermark.Interval.Contains(p) {
		return watermark.Watermark{}, wrapf(ErrUnavailable, "the watermark for position %v has the interval %v", p, e.watermark.Interval)
	}
	return e.watermark, nil
}
