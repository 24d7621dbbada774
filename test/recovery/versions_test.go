package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
)

func TestLostVersionSatisfiesNoConditionAfterARestoreOfEveryDisk(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		key, restoreDisks := []byte("key"), c.snapshotDisks()
		lostVersion, err := c.Store.Put(c.Context(), key, []byte("lost"))
		require.NoError(c, err)
		restoreDisks()
		store := c.newJobClient()
		defer store.Close()
		_, err = store.Put(c.Context(), key, []byte("later"))
		require.NoError(c, err)
		_, err = store.Put(c.Context(), key, nil, kvclient.IfVersion(lostVersion))
		require.ErrorIs(c, err, kvclient.ErrConditionFailed)
	})
}
