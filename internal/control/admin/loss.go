package admin

import (
	"context"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// DeclareLost states that a node never returns. It succeeds once the system partition has recorded
// that, which requires that every partition of the node works without it. See package loss.
func (c *Client) DeclareLost(ctx context.Context, nodeID uint64) error {
	return c.run(ctx, func(o *operation) error {
		record, err := o.findNode(nodeID)
		if err != nil {
			return err
		}
		// The first attempt waits for silent nodes, and must end in order to name the reason of a refusal.
		o.resetTimeout(max(c.config.Timeout, lossAttemptTimeout))
		deadline := time.Now().Add(c.config.Timeout)
		if !record.IsLost() && o.isAnswering(o.ctx, nodeID) {
			return pb.NewAnsweringError(nodeID, record.Address)
		}
		return o.retry(func() error {
			target := wire.Target{Address: o.config.Endpoints[o.endpointIndex.Load()]}
			_, err := wire.MethodDeclareLoss.Call(o.ctx, o.router.Pool, target, &pb.LossRequest{NodeId: nodeID})
			if err != nil {
				// The endpoint may be cut off. The refresh selects the next that answers.
				o.endpointIndex.Store((o.endpointIndex.Load() + 1) % int64(len(o.config.Endpoints)))
				_ = o.refreshDirectory()
				o.resetTimeout(max(time.Until(deadline), time.Millisecond))
			}
			return err
		})
	})
}

// lossAttemptTimeout covers the timeouts of one request to declare a loss.
const lossAttemptTimeout = 15 * time.Second

func (o *operation) isAnswering(ctx context.Context, nodeID uint64) bool {
	_, err := rpc.CallNode(ctx, o.router, nodeID, wire.MethodDescribe, &pb.Empty{})
	return err == nil || pb.HasCode(err, pb.Code_CODE_PERMISSION_DENIED)
}
