package timeline

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/test/recoverytest"
)

// No present disk has the setting.
func TestRecoveryCanKeepTheClusterReadOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := recoverytest.StartOfSize[recoveryCluster](t, 3, 2)
		c.StopNodes(1)
		require.NoError(t, c.Admin.SetSetting(t.Context(), "read-only", "on"))
		c.StopNodes(2, 3)
		c.StartNodes(1)
		result, err := c.Admin.RecoverCluster(t.Context(), admin.RecoverOptions{CreatesCluster: true, IsReadOnly: true})
		require.NoError(t, err)
		c.ConnectClients(result.ClusterID)
		settings, err := c.Admin.GetSettings(t.Context())
		require.NoError(t, err)
		require.Equal(t, "on", settings.Values["read-only"])
		require.Equal(t, 2, c.FetchStatus().ReadOnlyPartitionCount)
	})
}

func TestRebuiltIntervalStartsReadOnlyAlsoIfTheCommandIsKilled(t *testing.T) {
	recoverytest.RunWithMinorityPartition(t, func(c *recoveryCluster) {
		c.StopNodes(1, 2)
		time.Sleep(10 * time.Second)
		ctx, kill := context.WithCancel(c.Context())
		defer kill()
		_, err := c.Admin.RecoverCluster(ctx, admin.RecoverOptions{IsReadOnly: true, OnStep: func(string) { kill() }})
		require.ErrorIs(c, err, context.Canceled)
		time.Sleep(2 * time.Minute)
		_, err = c.Store.Put(c.Context(), []byte("key"), nil)
		require.ErrorContains(c, err, "read-only")
	})
}
