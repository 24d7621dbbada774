package kvclient_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// callLevel2Reads returns the error of each read that needs feature level 2.
func callLevel2Reads(ctx context.Context, c *kvclient.Client) map[string]error {
	errs := map[string]error{}
	_, errs["holds"] = c.CollectHolds(ctx, kvclient.HoldQuery{Interval: position.All()}, 1)
	_, errs["hold removal"] = c.RemoveCase(ctx, "case")
	_, errs["cuts"] = c.ListCuts(ctx)
	_, errs["clock"] = c.FetchClock(ctx)
	return errs
}

func TestClusterBelowLevel2GivesAnErrorInsteadOfAnEmptyResult(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		for name, err := range callLevel2Reads(t.Context(), m.newClient(t)) {
			require.ErrorIs(t, err, kvclient.ErrInvalidArgument, name)
			require.ErrorContains(t, err, "needs feature level 2", name)
		}
	})
}

func TestDirectoryOfOneNodeDoesNotDecideTheFeatureLevel(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		interceptAll(m, func(_ context.Context, nodeID uint64, _ *pb.DirectoryRequest) error {
			if nodeID != 1 {
				return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "no answer")
			}
			return nil
		})
		for name, err := range callLevel2Reads(t.Context(), m.newClient(t)) {
			require.ErrorIs(t, err, kvclient.ErrUnavailable, name)
		}
	})
}
