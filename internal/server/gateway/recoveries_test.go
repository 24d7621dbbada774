package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/bufferpool"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

func TestProtoPageListsTheRecoveriesOfItsPartitionAndOfTheRoutes(t *testing.T) {
	newBound := func(hash int) position.Position { return position.New(uint64(hash), nil) }
	var routes []*pb.Route
	for i, epoch := range []uint64{0, 7, 7, 0, 7} {
		routes = append(routes, &pb.Route{Partition: &pb.Descriptor{PartitionId: uint64(i + 2), Start: newBound(i).Encode(),
			End: newBound(i + 1).Encode(), RecoveryEpoch: epoch}})
	}
	page := &kvclient.Page{Watermark: watermark.Watermark{Interval: routes[0].Partition.Interval(), RecoveryEpoch: 9}}
	g := &Gateway{buffers: bufferpool.New(0)}
	encoded, err := g.encodeProtoPage(page, pageMetadata{recoveries: listRecoveries(routes, page.Watermark)}, func() {})
	require.NoError(t, err)

	expected, actual := &telwickv1.ScanResponse{NextToken: page.Interval.End.Token(), Recoveries: []*telwickv1.Recovery{
		{Start: newBound(1).Token(), End: newBound(3).Token(), Epoch: 7},
		{Start: newBound(4).Token(), End: newBound(5).Token(), Epoch: 7},
		{Start: newBound(0).Token(), End: newBound(1).Token(), Epoch: 9},
	}}, &telwickv1.ScanResponse{}
	require.NoError(t, proto.Unmarshal(*encoded, actual))
	require.True(t, proto.Equal(expected, actual), "response: %v", actual)
}
