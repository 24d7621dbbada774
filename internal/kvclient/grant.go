package kvclient

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/base/chanlock"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// Grant holds the tokens under which one process writes its segment of a job. It is safe for concurrent use.
//
// A token is used only after a confirmation that follows its issue. So it was issued before any successor took the
// segment over, and that successor's own request to the partition revokes it.
type Grant struct {
	client           *Client
	scope, processID uint64
	confirm          func(context.Context) error
	// partitions maps a partition ID to a *partitionGrant.
	partitions sync.Map
}

type partitionGrant struct {
	// renewalLock lets concurrent writes share one renewal.
	renewalLock chanlock.Lock
	// token is nil until one is confirmed.
	token atomic.Pointer[grantToken]
	// unknownCount counts the writes that have ended with an unknown outcome, and revokedCount those that can no longer apply.
	unknownCount, revokedCount atomic.Uint64
}

type grantToken struct {
	value    uint64
	interval position.Interval
	// receiptTime follows the issue.
	receiptTime time.Time
}

const (
	// grantRenewalAge leaves a write the other half of the lifetime to reach its leader's log.
	grantRenewalAge = pb.GrantLifetime / 2
	// maxGrantAge allows for a leader's clock that is 1% slower.
	maxGrantAge = pb.GrantLifetime + pb.GrantLifetime/100
)

// NewGrant returns a grant without tokens. scope identifies the segment. confirm must fail unless processID still holds it.
func (c *Client) NewGrant(scope, processID uint64, confirm func(context.Context) error) *Grant {
	return &Grant{client: c, scope: scope, processID: processID, confirm: confirm}
}

func (g *Grant) getPartition(partitionID uint64) *partitionGrant {
	partition, isFound := g.partitions.Load(partitionID)
	if !isFound {
		partition, _ = g.partitions.LoadOrStore(partitionID, &partitionGrant{renewalLock: chanlock.New()})
	}
	return partition.(*partitionGrant)
}

// Open gets a token from each partition of interval. Afterwards, no write of an earlier process of the scope applies there.
// A write opens its own partition, so only a process with a predecessor needs this.
func (g *Grant) Open(ctx context.Context, interval position.Interval) error {
	var tokens sync.Map
	requests, requestCtx := errgroup.WithContext(ctx)
	requests.SetLimit(g.client.GetFanOut())
	for part := range g.client.divideByRoute(interval) {
		requests.Go(func() error {
			return Writer{Client: g.client}.writeToEachOwner(requestCtx, part, g.newRequest, func(request *pb.WriteRequest, response *pb.WriteResponse) {
				tokens.Store(request.PartitionId, &grantToken{value: response.GrantToken, interval: request.Interval(), receiptTime: time.Now()})
			})
		})
	}
	if err := requests.Wait(); err != nil {
		return err
	}
	if err := g.confirm(ctx); err != nil {
		return err
	}
	for partitionID, token := range tokens.Range {
		g.getPartition(partitionID.(uint64)).token.Store(token.(*grantToken))
	}
	return nil
}

func (g *Grant) newRequest(interval position.Interval) *pb.WriteRequest {
	return &pb.WriteRequest{GrantRequest: &pb.GrantRequest{
		Start: interval.Start.Encode(), End: interval.End.Encode(), Scope: g.scope, ProcessId: g.processID,
	}}
}

// RevokeUnknownWrites returns nil once no write that has ended with an unknown outcome can apply. Where a leader does
// not answer, it waits for the expiry of the token, so it takes at most about pb.GrantLifetime. Later writes get new tokens.
func (g *Grant) RevokeUnknownWrites(ctx context.Context) error {
	var requests errgroup.Group
	requests.SetLimit(g.client.GetFanOut())
	for _, value := range g.partitions.Range {
		partition := value.(*partitionGrant)
		if unknownCount := partition.unknownCount.Load(); unknownCount > partition.revokedCount.Load() {
			requests.Go(func() error {
				err := g.revokeToken(ctx, partition.token.Load())
				if err == nil {
					partition.revokedCount.Store(unknownCount)
				}
				return err
			})
		}
	}
	return requests.Wait()
}

// revokeToken also ends every earlier token of the partition. token may be nil.
func (g *Grant) revokeToken(ctx context.Context, token *grantToken) error {
	if token == nil {
		return nil
	}
	expiryTime, expires := token.receiptTime.Add(maxGrantAge), g.client.GetFeatureLevel() >= feature.Level3
	requestCtx := ctx
	if expires {
		var cancel context.CancelFunc
		requestCtx, cancel = context.WithDeadline(ctx, expiryTime)
		defer cancel()
	}
	other := Grant{scope: g.scope, processID: ^g.processID}
	err := Writer{Client: g.client}.writeToEachOwner(requestCtx, token.interval, other.newRequest, func(*pb.WriteRequest, *pb.WriteResponse) {})
	if err == nil || !expires || g.client.lifetime.Err() != nil {
		return err
	}
	return wakeup.Sleep(ctx, time.Until(expiryTime))
}

// runWithGrant runs the exchange of request, and repeats it with a new token whenever a leader has refused the last one.
func runWithGrant(ctx context.Context, e *exchange[*pb.WriteResponse], request *pb.WriteRequest) (_ *pb.WriteResponse, err error) {
	if e.state.grant == nil {
		return e.run(ctx)
	}
	defer func() {
		// An earlier owner refuses the write, because it no longer owns the keys.
		if err != nil && e.state.mayHaveEffect {
			e.state.grant.getPartition(e.state.lastPartitionID).unknownCount.Add(1)
		}
	}()
	for fresh, refusedToken := *e, uint64(0); ; *e, refusedToken = fresh, request.GrantToken {
		if err := e.state.grant.prepareToken(ctx, e.locate, refusedToken); err != nil {
			return nil, err
		}
		e.state.isGrantMissing = false
		if response, err := e.run(ctx); err == nil || ctx.Err() != nil || !e.state.isGrantMissing {
			return response, err
		}
	}
}

// prepareToken opens the partition that locate returns, unless it has a recent token other than refusedToken.
// It leaves a missing route to the write.
func (g *Grant) prepareToken(ctx context.Context, locate func() (*pb.Route, error), refusedToken uint64) error {
	route, _ := locate()
	if route == nil {
		return nil
	}
	partition := g.getPartition(route.Partition.PartitionId)
	if err := partition.renewalLock.LockContext(ctx); err != nil {
		return err
	}
	defer partition.renewalLock.Unlock()
	if token := partition.token.Load(); token != nil && token.value != refusedToken && time.Since(token.receiptTime) < grantRenewalAge {
		return nil
	}
	return g.Open(ctx, route.Partition.Interval())
}
