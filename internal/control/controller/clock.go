package controller

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/base/clusterclock"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	clockInterval = 2 * time.Second
	clockTimeout  = time.Second
)

// trackClock keeps estimate at the cluster's time until ctx ends.
func trackClock(ctx context.Context, router *rpc.Router, estimate *clusterclock.Estimate) {
	for wakeup.Sleep(ctx, clockInterval) == nil {
		measureClock(ctx, router, estimate)
	}
}

// measureClock leaves estimate as it is if too few nodes answer.
func measureClock(ctx context.Context, router *rpc.Router, estimate *clusterclock.Estimate) {
	var upNodeIDs, downNodeIDs []uint64
	for _, node := range router.Table.ListNodes() {
		switch {
		case node.IsRemoved():
		case node.IsDown:
			downNodeIDs = append(downNodeIDs, node.Id)
		default:
			upNodeIDs = append(upNodeIDs, node.Id)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	var inherited atomic.Pointer[clusterclock.Clock]
	fetchTime := func(ctx context.Context, nodeID uint64) (time.Time, error) {
		reply, err := rpc.CallNode(ctx, router, nodeID, wire.MethodGetTime, &pb.Empty{})
		if reply.GetClusterUnixNs() != 0 {
			inherited.Store(new(clusterclock.StartAt(time.Unix(0, reply.ClusterUnixNs))))
		}
		return time.Unix(0, reply.GetUnixNs()), err
	}
	nodeIDs := slices.Concat(upNodeIDs, downNodeIDs)
	prior, isKnown := estimate.Get()
	clock, hasMajority, _ := clusterclock.Measure(ctx, prior, nodeIDs, fetchTime)
	// This node's wall clock may have broken a tie, which the time of an earlier controller should.
	if other := inherited.Load(); !isKnown && other != nil && other.Sub(clock).Abs() > clusterclock.MaxSkew {
		clock, hasMajority, _ = clusterclock.Measure(ctx, *other, nodeIDs, fetchTime)
	}
	if hasMajority {
		estimate.Set(&clock)
	}
}
