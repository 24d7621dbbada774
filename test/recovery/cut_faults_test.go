package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/test/recoverytest"
)

func TestLeaderWithAnOutdatedLogMakesNoCut(t *testing.T) {
	recoverytest.Run(t, 7, func(c *recoveryCluster) {
		c.restoreVotersAcrossSplit()
		c.waitForOutdatedLog()
		_, err := c.Store.CreateCut(c.Context(), kvclient.CutOptions{})
		require.ErrorIs(c, err, kvclient.ErrCutUnavailable)
		require.ErrorContains(c, err, "has no leader")
	})
}
