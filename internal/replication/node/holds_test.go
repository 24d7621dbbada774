package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/protocol/pb"
)

func TestWriteRoleRemovesNoHoldOfAUser(t *testing.T) {
	for _, test := range []struct{ sourceID, lockGeneration uint64 }{{0, 0}, {0, 1}, {1, 0}, {1, 1}} {
		change := &pb.HoldChange{IsRemoval: true, Holds: hold.Append(nil, hold.Hold{Key: []byte("key"), Case: "case", SourceID: test.sourceID})}
		var refusal error
		new(service).writeWithoutAdminRole(&pb.WriteRequest{HoldChange: change, LockGeneration: test.lockGeneration}, func(_ *pb.WriteResponse, err error) { refusal = err })
		require.True(t, pb.HasCode(refusal, pb.Code_CODE_PERMISSION_DENIED), "%+v: %v", test, refusal)
	}
}

func TestWriteRoleSuspendsNoHold(t *testing.T) {
	change := &pb.HoldChange{Holds: hold.Append(nil, hold.Hold{Key: []byte("key"), Case: "case", SourceID: 1})}
	var refusal error
	new(service).writeWithoutAdminRole(&pb.WriteRequest{HoldChange: change, LockGeneration: 1}, func(_ *pb.WriteResponse, err error) { refusal = err })
	require.True(t, pb.HasCode(refusal, pb.Code_CODE_PERMISSION_DENIED), refusal)
}
