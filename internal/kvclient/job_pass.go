package kvclient

import (
	"context"
	"errors"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// ErrNoJobPasses reports a cluster whose feature level is too low for UpdateJobPass.
var ErrNoJobPasses = errors.New("the upgrade of the cluster is unfinished")

// UpdateJobPass repeats update until the controller answers, or the client's timeout ends. The client must be connected.
func (c *Client) UpdateJobPass(ctx context.Context, update *pb.JobPassUpdate) (*pb.JobPass, error) {
	if feature.Level(c.table.GetFeatureLevels().GetActive()) < feature.Level1 {
		return nil, ErrNoJobPasses
	}
	for state := c.newRetryState(); ; {
		if err := c.checkInterruption(ctx, &state); err != nil {
			return nil, err
		}
		attemptCtx, cancel := context.WithTimeout(ctx, min(c.getAttemptTimeout(), time.Until(state.deadline)))
		pass, err := c.sendJobPassUpdate(attemptCtx, update)
		cancel()
		if isAnswerOfController(err) {
			return pass, err
		}
		state.lastErr = err
		c.refreshDirectory()
		_ = wakeup.Sleep(ctx, state.backoff.NextDelay(c.budget, err)) // The loop checks the context.
	}
}

func isAnswerOfController(err error) bool {
	return err == nil || (!wire.IsNotSent(err) && (pb.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT) || pb.HasCode(err, pb.Code_CODE_PERMISSION_DENIED)))
}

// sendJobPassUpdate asks each replica of the system partition at most once.
func (c *Client) sendJobPassUpdate(ctx context.Context, update *pb.JobPassUpdate) (*pb.JobPass, error) {
	var nodes []*pb.NodeRecord
	for _, member := range c.table.GetRoute(pb.SystemPartitionID).GetPartition().GetMembers() {
		if node := c.table.GetNode(member.NodeId); node != nil {
			nodes = append(nodes, node)
		}
	}
	if len(nodes) == 0 {
		return nil, wrapf(ErrUnavailable, "no replica of the system partition is known")
	}
	method := wire.MethodUpdateJobPass
	if update.IsDryRun {
		method = wire.MethodPreviewJobPass
	}
	result, err := rpc.CallHedged(ctx, nodes, jobHedgeDelay, func(ctx context.Context, node *pb.NodeRecord) (result attemptResult[*pb.JobPass], _ error) {
		result.response, result.err = method.Call(ctx, c.calls, c.getTarget(node), update)
		if isAnswerOfController(result.err) {
			return result, nil
		}
		if !pb.HasCode(result.err, pb.Code_CODE_NOT_LEADER) && !errors.Is(result.err, context.Canceled) {
			c.startPathProbe(node.Id)
		}
		return result, result.err
	})
	if err != nil {
		return nil, err
	}
	return result.response, result.err
}
