package kvclient

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

func FuzzCheckChangeClaim(f *testing.F) {
	request := &pb.ChangeRequest{SinceVersion: 9, FallbackProof: uint32(page.ProofUnchangedVersions)}
	seed, err := proto.Marshal(&pb.ChangeClaim{Proof: uint32(page.ProofDeletedKeys), Keys: [][]byte{[]byte("{a}1"), []byte("{a}2")}, Versions: []uint64{8}})
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		claim := &pb.ChangeClaim{}
		if proto.Unmarshal(encoded, claim) != nil {
			return
		}
		deletions, _ := checkChangeClaim(request, claim, &Page{Interval: position.OfPrefix([]byte("{a}"))}) // A refusal has no deletions.
		for _, key := range deletions.Keys {
			require.Regexp(t, `^\{a\}`, string(key))
		}
		for _, version := range deletions.Versions {
			require.Less(t, version, request.SinceVersion)
		}
	})
}
