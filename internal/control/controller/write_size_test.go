package controller

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// validatingStore checks each write as a node does.
type validatingStore struct {
	Store
	mutationCount int
}

func (s *validatingStore) WriteSystem(_ context.Context, _ uint64, mutations []*pb.Mutation) error {
	for index, mutation := range mutations {
		mutation.Ordinal = uint32(index)
	}
	s.mutationCount += len(mutations)
	return (&pb.WriteRequest{PartitionId: pb.SystemPartitionID, ClientId: 1, Sequence: 1, Mutations: mutations}).Validate()
}

func TestLargeSystemRecordsFitIntoTheirWrites(t *testing.T) {
	store, mutations := &validatingStore{}, []*pb.Mutation{{Key: []byte("a"), Value: make([]byte, 500<<10)}, {Key: []byte("b"), Value: make([]byte, 600<<10)}}
	require.NoError(t, writeMutations(t.Context(), Config{Store: store}, mutations))
	require.Equal(t, len(mutations), store.mutationCount)
}
