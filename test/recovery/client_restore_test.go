package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/test/recoverytest"
)

func TestOpenClientFollowsARestoreThatUndoesARecoveryAndItsMoves(t *testing.T) {
	recoverytest.Run(t, 6, func(c *recoveryCluster) {
		restoreDisks, survivorID := c.SnapshotDisks(), c.VoterIDs[2]
		c.StopNodes(c.VoterIDs[:2]...)
		c.RecoverCluster()
		require.NoError(c, c.Admin.Decommission(c.Context(), survivorID, func(int) {}))
		time.Sleep(10 * time.Second) // Every directory then has the last route.
		require.ElementsMatch(c, c.SpareIDs, c.FetchStatus().Partitions[0].Replicas)
		store, err := kvclient.New(kvclient.Config{Endpoints: []string{c.Nodes[c.SpareIDs[0]-1].Config.Listen}, Network: c.Network.StartHost("late-client")})
		require.NoError(c, err)
		defer store.Close()
		_, err = store.Put(c.Context(), []byte("key"), nil)
		require.NoError(c, err)

		restoreDisks()
		_, err = store.Get(c.Context(), []byte("key"))
		require.ErrorIs(c, err, kvclient.ErrNotFound)
	})
}
