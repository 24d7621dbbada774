package admin

import (
	"context"
	"fmt"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// DescribeOtherNodeAtAddress says which other node answers at the address of nodeID, or returns "".
// It uses the directory of the previous operation.
func (c *Client) DescribeOtherNodeAtAddress(ctx context.Context, nodeID uint64) string {
	record := c.router.Table.GetNode(nodeID)
	if record == nil {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, downNodeTimeout)
	defer cancel()
	_, err := wire.MethodDescribe.Call(ctx, c.router.Pool, wire.Target{Address: record.Address, NodeID: nodeID}, &pb.Empty{})
	return describeOtherNode(record.Address, err)
}

// describeOtherNode returns "" unless err, of a direct call to a node at address, shows that another node has that address.
func describeOtherNode(address string, err error) string {
	var otherNode string
	switch nodeID, isOtherNode := wire.ParseUnexpectedNodeID(err); {
	case pb.HasCode(err, pb.Code_CODE_WRONG_CLUSTER):
		otherNode = "a node of another cluster"
	case !isOtherNode:
		return ""
	case nodeID == 0:
		otherNode = "a node that has not joined a cluster"
	default:
		otherNode = fmt.Sprintf("node %d", nodeID)
	}
	return fmt.Sprintf("%s answers at its address %s", otherNode, address)
}
