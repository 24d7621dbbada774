package server_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/simnet"
)

// The client also asks a follower once the leader is slow. For some of the sync delays, the leader's refusal overtakes that answer.
func TestReadOnlyClusterWithSlowSyncsRefusesABatchWithAKnownOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfSize(t, 3, 16)
		require.NoError(t, c.admin.SetSetting(t.Context(), "read-only", "on"))
		c.network.SetConditions(simnet.Conditions{MinDelay: 15 * time.Millisecond, MaxDelay: 15 * time.Millisecond})
		var mutations []kvclient.Mutation
		for index := range 100 {
			mutations = append(mutations, kvclient.Mutation{Key: fmt.Append(nil, "key", index)})
		}
		// With syncs of about 700 ms, leaderships change, and a write that outlasts the commit timeout has an unknown outcome.
		for delay := 100 * time.Millisecond; delay <= 500*time.Millisecond; delay += 10 * time.Millisecond {
			for _, node := range c.nodes {
				node.disk.syncDelay.Store(int64(delay))
			}
			_, err := c.store.Batch(t.Context(), mutations)
			require.ErrorIs(t, err, kvclient.ErrPermissionDenied, "syncs of %s", delay)
			require.NotErrorIs(t, err, kvclient.ErrOutcomeUnknown, "syncs of %s", delay)
		}
	})
}
