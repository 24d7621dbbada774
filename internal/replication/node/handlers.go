package node

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

var (
	methodGetChecksum = wire.NewMethod[*pb.ChecksumRequest, *pb.ReplicaChecksum](64, "GetChecksum", wire.RoleNode)
	methodQuarantine  = wire.NewMethod[*pb.QuarantineRequest, *pb.Empty](65, "Quarantine", wire.RoleNode)
)

func (n *Node) registerHandlers() {
	wire.MethodWrite.HandleAsync(n.server, n.write)
	wire.MethodGet.Handle(n.server, n.get)
	wire.MethodSplit.Handle(n.server, n.split)
	wire.MethodMove.Handle(n.server, n.move)
	wire.MethodTransferLeader.Handle(n.server, n.transferLeader)
	wire.MethodGetReplica.Handle(n.server, n.getReplica)
	wire.MethodCheck.Handle(n.server, n.checkPartition)
	wire.MethodRecover.Handle(n.server, n.recoverPartition)
	methodGetChecksum.Handle(n.server, n.getChecksum)
	methodQuarantine.Handle(n.server, n.quarantine)
	n.server.HandleChannel(pb.Channel_CHANNEL_SNAPSHOT, wire.RoleNode, n.serveSnapshot)
}

func callNode[Request, Response proto.Message](ctx context.Context, n *Node, nodeID uint64, method wire.Method[Request, Response], request Request) (response Response, err error) {
	target, err := n.findTarget(nodeID)
	if err != nil {
		return response, err
	}
	return method.Call(ctx, n.config.Pool, target, request)
}
