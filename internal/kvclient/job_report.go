package kvclient

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	// A report goes to the first that answers of maxJobNodeCount nodes.
	maxJobNodeCount = 8
	jobHedgeDelay   = 250 * time.Millisecond
)

// IsConnected reports whether any call has reached the cluster. It sends no request.
func (c *Client) IsConnected() bool { return c.table.GetClusterID() != "" }

// ReportJob sends report once, and returns what an operator has asked of the process. Rendezvous
// hashing leads all processes of a job to the same node.
func (c *Client) ReportJob(ctx context.Context, report *pb.JobReport) (*pb.JobCommand, error) {
	nodes := c.listServingNodes()
	if len(nodes) == 0 {
		return nil, wrapf(ErrUnavailable, "no node is known to be up")
	}
	slices.SortFunc(nodes, func(a, b *pb.NodeRecord) int {
		return cmp.Compare(xxh3.HashStringSeed(report.JobId, a.Id), xxh3.HashStringSeed(report.JobId, b.Id))
	})
	return rpc.CallHedged(ctx, nodes[:min(len(nodes), maxJobNodeCount)], jobHedgeDelay, func(ctx context.Context, node *pb.NodeRecord) (*pb.JobCommand, error) {
		return wire.MethodReportJob.Call(ctx, c.calls, c.getTarget(node), report)
	})
}
