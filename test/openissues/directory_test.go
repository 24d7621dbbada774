package openissues

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/knownissue"
)

// A new client gets the whole directory in one frame.
func TestDirectoryOfPartitionsWithLongBoundsFitsAFrame(t *testing.T) {
	const partitionCount = 4500
	update, prefix := &pb.DirectoryUpdate{ClusterId: "cluster", Version: 1}, "{tag}"+strings.Repeat("p", 4000)
	getBound := func(index uint64) position.Position { return position.OfKey(fmt.Appendf(nil, "%s%04d", prefix, index)) }
	for index := range uint64(partitionCount) {
		interval := position.Interval{Start: getBound(index), End: getBound(index + 1)}
		update.Routes = append(update.Routes, &pb.Route{Partition: pb.NewDescriptor(index+2, interval, []uint64{1, 2, 3})})
	}
	table := directory.New()
	require.True(t, table.Apply(update))
	response, _ := table.EncodeSince(0)
	var violation error
	if size := proto.Size(response); size > wire.MaxFrameSize {
		violation = fmt.Errorf("the response has %d bytes; wire.MaxFrameSize is %d", size, wire.MaxFrameSize)
	}
	knownissue.ExpectFailure(t, violation)
}
