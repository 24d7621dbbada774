package kvclient

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// controllerCall is a request to the controller.
type controllerCall[Request, Response proto.Message] struct {
	client  *Client
	method  wire.Method[Request, Response]
	request Request
	// isFinal reports whether an error of the controller ends the call.
	isFinal func(error) bool
}

// run repeats the request until it has an answer, or the client's timeout ends. The client must be connected.
func (call controllerCall[Request, Response]) run(ctx context.Context) (response Response, err error) {
	c := call.client
	for state := c.newRetryState(); ; {
		if err := c.checkInterruption(ctx, &state); err != nil {
			return response, err
		}
		attemptCtx, cancel := context.WithTimeout(ctx, min(c.getAttemptTimeout(), time.Until(state.deadline)))
		response, err = call.send(attemptCtx)
		isInterrupted := attemptCtx.Err() != nil
		cancel()
		if call.isAnswer(err) {
			return response, err
		}
		// An attempt that the deadline has ended explains less than the one before it.
		if state.lastErr == nil || !isInterrupted {
			state.lastErr = err
		}
		c.refreshDirectory()
		_ = wakeup.Sleep(ctx, min(state.backoff.NextDelay(c.budget, err), time.Until(state.deadline))) // The loop checks the context.
	}
}

func (call controllerCall[Request, Response]) isAnswer(err error) bool {
	return err == nil || (!wire.IsNotSent(err) && call.isFinal(err))
}

// send asks each replica of the system partition at most once, the leader first.
func (call controllerCall[Request, Response]) send(ctx context.Context) (response Response, err error) {
	c := call.client
	route := c.table.GetRoute(pb.SystemPartitionID)
	var nodes []*pb.NodeRecord
	for _, member := range route.GetPartition().GetMembers() {
		if node := c.table.GetNode(member.NodeId); node != nil && node.Id == route.LeaderNodeId {
			nodes = append([]*pb.NodeRecord{node}, nodes...)
		} else if node != nil {
			nodes = append(nodes, node)
		}
	}
	if len(nodes) == 0 {
		return response, wrapf(ErrUnavailable, "no replica of the system partition is known")
	}
	result, err := rpc.CallHedged(ctx, nodes, jobHedgeDelay, func(ctx context.Context, node *pb.NodeRecord) (result attemptResult[Response], _ error) {
		result.response, result.err = call.method.Call(ctx, c.calls, c.getTarget(node), call.request)
		switch {
		case result.err == nil || isRefusalOfController(result.err):
			return result, nil
		case pb.HasCode(result.err, pb.Code_CODE_NOT_LEADER):
			c.table.MergeRoutes(pb.ToError(result.err).Routes)
		case !errors.Is(result.err, context.Canceled):
			c.startPathProbe(node.Id)
		}
		return result, result.err
	})
	if err != nil {
		return response, err
	}
	return result.response, result.err
}

// isRefusalOfController reports whether another replica of the system partition has no better answer than err.
func isRefusalOfController(err error) bool {
	coded := pb.ToError(err)
	isAmbiguous := coded.Code == pb.Code_CODE_NOT_LEADER || coded.Code == pb.Code_CODE_UNAVAILABLE || coded.Code == pb.Code_CODE_INTERNAL
	return !wire.IsNotSent(err) && (!isAmbiguous || coded.CutFailure != pb.CutFailure_CUT_FAILURE_NONE)
}
