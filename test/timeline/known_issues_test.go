package timeline

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/test/knownissue"
	"github.com/telwick/telwick/test/recoverytest"
)

func TestRecoveryWithoutAFlagKeepsAReadOnlyModeThatNoPresentDiskHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := recoverytest.StartOfSize[recoveryCluster](t, 3, 2)
		c.StopNodes(1)
		require.NoError(t, c.Admin.SetSetting(t.Context(), "read-only", "on"))
		c.StopNodes(2, 3)
		c.StartNodes(1)
		c.RecoverCluster()
		settings, err := c.Admin.GetSettings(t.Context())
		require.NoError(t, err)
		var violation error
		if settings.Values["read-only"] != "on" {
			violation = errors.New("the recovery has ended read-only mode")
		}
		knownissue.ExpectFailure(t, violation)
	})
}

func TestManualRecoveryEvictsNoNodeThatAnotherPresentNodeReaches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &powerCutCluster{recoveryCluster: recoverytest.StartOfSize[recoveryCluster](t, 5, 10)}
		defer c.Network.Heal()
		time.Sleep(5 * time.Second)
		c.rebootNodes([]uint64{1, 2, 3, 4, 5}, []uint64{1, 2, 3, 4})
		time.Sleep(5 * time.Second)
		c.BlockLinks("n3", "n0", "n1", "command")
		c.BlockLinks("command", "n2") // Node 3 would be a better coordinator.
		result, err := c.newOperator("command", 1).RecoverCluster(t.Context(), admin.RecoverOptions{})
		var violation error
		if err == nil && slices.Contains(result.AbsentNodeIDs, 4) {
			violation = errors.New("the recovery has evicted node 4, which node 3 reaches")
		}
		knownissue.ExpectFailure(t, violation)
	})
}
