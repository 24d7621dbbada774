package server_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
)

// FuzzPartitionCall sends arbitrary bytes to each node as the request of a method that addresses a
// partition. Afterwards every node must still run, and the replicas must be equal.
func FuzzPartitionCall(f *testing.F) {
	const methodCount, partitionID = 9, 2
	key, start, end := []byte("key1"), position.Start().Encode(), position.Segment(0, 2).End.Encode()
	for methodIndex, request := range []proto.Message{
		&pb.WriteRequest{PartitionId: partitionID, ClientId: 1, IssuedAt: 1 << 60, Mutations: []*pb.Mutation{{Key: key, Value: key}}},
		&pb.GetRequest{PartitionId: partitionID, Keys: [][]byte{key}},
		&pb.SplitRequest{PartitionId: partitionID, Epoch: 1},
		&pb.MoveRequest{PartitionId: partitionID, Epoch: 1, AddNodeId: 4, RemoveNodeId: 1},
		&pb.TransferLeaderRequest{PartitionId: partitionID, NodeId: 2},
		&pb.PartitionRequest{PartitionId: partitionID},
	} {
		f.Add(uint8(methodIndex), pb.Marshal(request))
	}
	f.Add(uint8(0), pb.Marshal(&pb.WriteRequest{PartitionId: partitionID, IssuedAt: 1 << 60, Run: &pb.Run{Start: start, End: end, Blocks: key, RecordCount: 1}}))
	f.Fuzz(func(t *testing.T, methodIndex uint8, body []byte) {
		synctest.Test(t, func(t *testing.T) {
			c, request := startCluster(t), &pb.Empty{}
			request.ProtoReflect().SetUnknown(body)
			method := wire.NewMethod[*pb.Empty, *pb.Empty](1+methodIndex%methodCount, "Fuzzed", wire.RoleAdmin)
			pool := wire.NewPool(&wire.Dialer{Network: c.Nodes[0].Config.Network})
			defer pool.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			for _, node := range c.Nodes {
				_, _ = method.Call(ctx, pool, wire.Target{Address: node.Config.Listen}, request) // Most requests are refused.
			}
			report, err := c.Admin.CheckCluster(t.Context(), nil)
			require.NoError(t, err)
			require.Empty(t, report.Differences)
			for _, node := range c.Nodes {
				require.Empty(t, node.ListQuarantined(t))
				require.NoError(t, node.Stop())
			}
		})
	})
}
