package server_test

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/simnet"
)

// findUnknownOutcome sends a batch to a read-only cluster for each sync delay from minDelay to maxDelay, until one has an unknown outcome.
func findUnknownOutcome(t *testing.T, minDelay, maxDelay time.Duration) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfSize(t, 3, 16)
		require.NoError(t, c.Admin.SetSetting(t.Context(), "read-only", "on"))
		c.Network.SetConditions(simnet.Conditions{MinDelay: 15 * time.Millisecond, MaxDelay: 15 * time.Millisecond})
		var mutations []kvclient.Mutation
		for index := range 100 {
			mutations = append(mutations, kvclient.Mutation{Key: fmt.Append(nil, "key", index)})
		}
		for delay := minDelay; delay <= maxDelay; delay += 10 * time.Millisecond {
			for _, node := range c.Nodes {
				node.Disk.SyncDelay.Store(int64(delay))
			}
			_, err := c.Store.Batch(t.Context(), mutations)
			if errors.Is(err, kvclient.ErrOutcomeUnknown) {
				violation = fmt.Errorf("syncs of %s: %w", delay, err)
				return
			}
			require.ErrorIs(t, err, kvclient.ErrPermissionDenied, "syncs of %s", delay)
		}
	})
	return violation
}

// The client also asks a follower once the leader is slow. For some of the sync delays, the leader's refusal overtakes that answer.
func TestReadOnlyClusterWithSlowSyncsRefusesABatchWithAKnownOutcome(t *testing.T) {
	require.NoError(t, findUnknownOutcome(t, 100*time.Millisecond, 500*time.Millisecond))
}

// From about 700 ms, leaderships change, and a write can outlast the leader's commit timeout.
func TestBatchHasAKnownOutcomeWithSyncsOfUpToASecond(t *testing.T) {
	// The result depends on random timeouts.
	for range 8 {
		require.NoError(t, findUnknownOutcome(t, 510*time.Millisecond, 990*time.Millisecond))
	}
}
