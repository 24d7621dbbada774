package jobrecovery

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestFollowingCopyRenewsAHoldAfterTheFeatureLevelHasRisen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var maxLevel atomic.Uint32
		maxLevel.Store(uint32(feature.Level2))
		c := &copyFixture{source: recoverytest.Start[recoveryCluster](t)}
		c.recoveryCluster = recoverytest.StartOfSize[recoveryCluster](t, 3, 2, func(config *server.Config) {
			config.Hooks = &testhook.Hooks{MaxFeatureLevel: maxLevel.Load}
		})
		c.source.replaceValues([]string{"key"}, "old")
		c.source.addKeyHold("key")
		options := c.newCopyOptions("", true)
		options.Overwrite = true
		destination, network := c.newStallingClient()
		result, _ := c.startCopy(destination, options)
		c.WaitUntil("the hold is carried", func() bool { return c.countHolds() == 1 })
		require.EqualValues(c, feature.Level2, c.FetchStatus().FeatureLevel)
		maxLevel.Store(uint32(feature.Level3))
		c.RestartEveryNode(func(*virtualcluster.Node) {})
		c.WaitUntil("the feature level rises", func() bool { return c.FetchStatus().FeatureLevel == uint32(feature.Level3) })

		// The copy must not see the source between the removal and the addition.
		network.stallAfter(0)
		require.True(c, network.waitForStall(t, result))
		c.source.removeHolds()
		c.source.replaceValues([]string{"key"}, "new")
		c.source.addKeyHold("key")
		network.resume()
		c.source.ApplySetting("read-only", "on")
		require.NoError(c, <-result)
		require.Equal(c, "new", c.readValues()["key"])
		c.requireHeld("key")
	})
}
