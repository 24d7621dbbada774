package jobrecovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/test/recoverytest"
)

func TestLostVersionSatisfiesNoConditionAfterARestoreOfEveryDisk(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		key, restoreDisks := []byte("key"), c.SnapshotDisks()
		lostVersion, err := c.Store.Put(c.Context(), key, []byte("lost"))
		require.NoError(c, err)
		restoreDisks()
		store := c.NewJobClient()
		defer store.Close()
		_, err = store.Put(c.Context(), key, []byte("later"))
		require.NoError(c, err)
		_, err = store.Put(c.Context(), key, nil, kvclient.IfVersion(lostVersion))
		require.ErrorIs(c, err, kvclient.ErrConditionFailed)
	})
}
