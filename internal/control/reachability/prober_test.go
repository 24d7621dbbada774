package reachability

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
)

func TestNodesThatAreListedAsDownAreAskedLast(t *testing.T) {
	table := directory.New()
	table.Apply(&pb.DirectoryUpdate{ClusterId: "test", Version: 1, Nodes: []*pb.NodeRecord{{Id: 1}, {Id: 2, IsDown: true}, {Id: 3}, {Id: 4, IsDown: true}}})
	prober := &Prober{config: Config{NodeID: 1, Router: &rpc.Router{Table: table}, ListNodeIDs: func() []uint64 { return []uint64{1, 2, 3, 4} }}}
	assert.Equal(t, []uint64{3}, prober.chooseNodes(2, 1))
	assert.Equal(t, []uint64{3, 2, 4}, prober.chooseNodes(2, 3))
}
