package admin

import (
	"context"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// DeclareLost states that a node never returns. It succeeds once the system partition has recorded
// that, which requires that every partition of the node works without it. See package loss.
func (c *Client) DeclareLost(ctx context.Context, nodeID uint64) error {
	_, err := c.declareLoss(ctx, &pb.LossRequest{NodeId: nodeID})
	return err
}

// ForceLoss is DeclareLost without those requirements, so it can lose acknowledged writes. It still
// refuses a node that answers. Without a majority of the system partition's voters, the loss is
// provisional.
func (c *Client) ForceLoss(ctx context.Context, nodeID uint64) (isProvisional bool, err error) {
	response, err := c.declareLoss(ctx, &pb.LossRequest{NodeId: nodeID, Force: true})
	return response.GetIsProvisional(), err
}

func (c *Client) declareLoss(ctx context.Context, request *pb.LossRequest) (*pb.LossResponse, error) {
	return runOperation(ctx, c, func(o *operation) (response *pb.LossResponse, err error) {
		// With Force, the server also accepts a member of the system partition that the directory lacks.
		record, err := o.findNode(request.NodeId)
		if err != nil && !request.Force {
			return nil, err
		}
		// The first attempt waits for silent nodes, and must end in order to name the reason of a refusal.
		o.resetTimeout(max(c.config.Timeout, lossAttemptTimeout))
		deadline := time.Now().Add(c.config.Timeout)
		if record != nil && !record.IsLost() && o.isAnswering(o.ctx, record.Id) {
			return nil, pb.NewAnsweringError(record.Id, record.Address)
		}
		o.skipRemovedEndpoint()
		err = o.retry(func() (err error) {
			target := wire.Target{Address: o.config.Endpoints[o.endpointIndex.Load()]}
			response, err = wire.MethodDeclareLoss.Call(o.ctx, o.router.Pool, target, request)
			if request.Force && pb.HasCode(err, pb.Code_CODE_NOT_FOUND) {
				if informed, isFound := o.findEndpointWithNode(request.NodeId); isFound {
					o.resetTimeout(max(c.config.Timeout, lossAttemptTimeout))
					response, err = wire.MethodDeclareLoss.Call(o.ctx, o.router.Pool, informed, request)
				}
			}
			if err != nil {
				// The endpoint may run a release without this method. The refresh selects the next that answers.
				o.endpointIndex.Store((o.endpointIndex.Load() + 1) % int64(len(o.config.Endpoints)))
				_ = o.refreshDirectory()
				o.skipRemovedEndpoint()
				o.resetTimeout(max(time.Until(deadline), time.Millisecond))
			}
			return err
		})
		return response, err
	})
}

// findEndpointWithNode returns an endpoint whose directory continues the table's history and lists nodeID.
// The selected endpoint may have missed that node's join.
func (o *operation) findEndpointWithNode(nodeID uint64) (endpoint wire.Target, isFound bool) {
	defer o.resetTimeout(o.suspendTimeout())
	ctx, cancel := context.WithTimeout(o.ctx, nodeTimeout)
	defer cancel()
	lookups, _ := rpc.CallEach(o.config.Endpoints, func(address string) (rpc.Lookup, error) {
		return o.discovery.FetchWholeDirectory(ctx, o.router.Pool, []wire.Target{{Address: address}})
	})
	for _, lookup := range lookups {
		hasNode := slices.ContainsFunc(lookup.Update.GetNodes(), func(record *pb.NodeRecord) bool { return record.Id == nodeID })
		if hasNode {
			return lookup.Source, true
		}
	}
	return endpoint, false
}

// skipRemovedEndpoint selects another endpoint that answers, if the selected one is the address of only removed nodes.
// Release 195fd36 accepts a provisional loss on a decommissioned node, which no later command asks.
func (o *operation) skipRemovedEndpoint() {
	isRemoved := map[string]bool{}
	for _, record := range o.router.Table.ListNodes() {
		areOthersRemoved, isShared := isRemoved[record.Address]
		isRemoved[record.Address] = record.IsRemoved() && (areOthersRemoved || !isShared)
	}
	if !isRemoved[o.config.Endpoints[o.endpointIndex.Load()]] {
		return
	}
	var targets []wire.Target
	for _, address := range o.config.Endpoints {
		if !isRemoved[address] {
			targets = append(targets, wire.Target{Address: address})
		}
	}
	if len(targets) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(o.ctx, nodeTimeout)
	defer cancel()
	if lookup, err := o.discovery.FetchWholeDirectory(ctx, o.router.Pool, targets); err == nil {
		o.endpointIndex.Store(int64(slices.Index(o.config.Endpoints, lookup.Source.Address)))
	}
}

// lossAttemptTimeout covers the timeouts of one request to declare a loss.
const lossAttemptTimeout = 15 * time.Second

func (o *operation) isAnswering(ctx context.Context, nodeID uint64) bool {
	_, err := rpc.CallNode(ctx, o.router, nodeID, wire.MethodDescribe, &pb.Empty{})
	return err == nil || pb.HasCode(err, pb.Code_CODE_PERMISSION_DENIED)
}
