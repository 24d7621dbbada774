package kvclient_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// deleteBesidePendingAttempt makes node 1, the leader, refuse a write while a hedged attempt waits
// for hedgeDuration, and then fails with hedgeErr or is applied.
func deleteBesidePendingAttempt(t *testing.T, hedgeDuration time.Duration, hedgeErr error) (err error) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		hedged := make(chan struct{})
		interceptAll(m, func(ctx context.Context, nodeID uint64, _ *pb.WriteRequest) error {
			if nodeID == 1 {
				<-hedged
				return pb.Errorf(pb.Code_CODE_PERMISSION_DENIED, "the cluster is read-only")
			}
			close(hedged) // A third attempt would panic.
			_ = sleep(ctx, hedgeDuration)
			m.electLeader(position.Start(), nodeID)
			return hedgeErr
		})
		startTime := time.Now()
		err = m.newClient(t).Delete(t.Context(), testKey)
		require.Less(t, time.Since(startTime), time.Minute)
	})
	return err
}

func TestRefusalHasAKnownOutcomeOnceThePendingAttemptIsRefusedToo(t *testing.T) {
	err := deleteBesidePendingAttempt(t, 2*time.Second, pb.Errorf(pb.Code_CODE_NOT_LEADER, "another node leads"))
	require.ErrorIs(t, err, kvclient.ErrPermissionDenied)
	require.NotErrorIs(t, err, kvclient.ErrOutcomeUnknown)
}

func TestRefusalYieldsToTheSuccessOfThePendingAttempt(t *testing.T) {
	require.NoError(t, deleteBesidePendingAttempt(t, 2*time.Second, nil))
}

func TestRefusalHasAnUnknownOutcomeIfThePendingAttemptMayHaveApplied(t *testing.T) {
	for name, hedgeDuration := range map[string]time.Duration{"failure": time.Second, "silence": time.Hour} {
		err := deleteBesidePendingAttempt(t, hedgeDuration, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the leader has stepped down"))
		require.ErrorIs(t, err, kvclient.ErrOutcomeUnknown, name)
		require.ErrorIs(t, err, kvclient.ErrPermissionDenied, name)
	}
}
