package timeline

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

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
