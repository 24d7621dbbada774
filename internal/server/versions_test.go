package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
)

func TestLostVersionSatisfiesNoConditionAfterARestoreOfEveryDisk(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		key, restoreDisks := []byte("key"), c.snapshotDisks()
		var lostVersions []uint64
		// The first lost write continues the term of the snapshot, and the others are the first of their terms.
		for range 4 {
			store := c.newJobClient()
			version, err := store.Put(c.Context(), key, []byte("value"))
			require.NoError(c, err)
			for _, lostVersion := range lostVersions {
				_, err := store.Put(c.Context(), key, nil, kvclient.IfVersion(lostVersion))
				require.ErrorIs(c, err, kvclient.ErrConditionFailed)
			}
			require.NoError(c, store.Close())
			lostVersions = append(lostVersions, version)
			restoreDisks()
		}
	})
}
