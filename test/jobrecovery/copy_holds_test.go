package jobrecovery

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/ratelimit"
	"github.com/telwick/telwick/internal/job/copyjob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/test/virtualcluster"
)

// The tag of divideTag has these keys in different partitions.
const firstTagKey, lastTagKey = "{u}/1000", "{u}/1999"

var tagHold = hold.Hold{Key: []byte("{u}/"), IsPrefix: true, Case: "case"}

func (c *recoveryCluster) putTagKeys() {
	var keys []string
	for index := 1000; index < 2000; index++ {
		keys = append(keys, fmt.Sprint("{u}/", index))
	}
	c.replaceValues(keys, "old")
}

func (c *recoveryCluster) divideTag() {
	c.ApplySetting("max-atomic-tag-size", "0")
	c.WaitUntil("the tag spans two partitions", func() bool {
		first, firstErr := c.Admin.LocatePartition(c.Context(), []byte(firstTagKey))
		last, lastErr := c.Admin.LocatePartition(c.Context(), []byte(lastTagKey))
		if firstErr == nil && first.ID == last.ID {
			_, _ = c.Admin.SplitPartition(c.Context(), first.ID) // The next attempt repeats it.
		}
		return firstErr == nil && lastErr == nil && first.ID != last.ID
	})
}

// removeTagHoldAt has the effect of an interrupted change of tagHold, after which the partition of key lacks it.
func (c *recoveryCluster) removeTagHoldAt(key string) {
	partition, err := c.Admin.LocatePartition(c.Context(), []byte(key))
	require.NoError(c, err)
	pool := wire.NewPool(&wire.Dialer{Network: c.Network.StartHost("interrupted")})
	defer pool.Close()
	request := &pb.WriteRequest{PartitionId: partition.ID, ClientId: 1, Sequence: uint64(time.Now().UnixNano()), IssuedAt: time.Now().UnixMilli(),
		HoldChange: &pb.HoldChange{Start: partition.Start.Encode(), End: partition.End.Encode(), Holds: hold.Append(nil, tagHold), IsRemoval: true}}
	c.WaitUntil("the leader has removed the hold", func() bool {
		return slices.ContainsFunc(c.Nodes, func(node *virtualcluster.Node) bool {
			_, err := wire.MethodRemoveHolds.Call(c.Context(), pool, wire.Target{Address: node.Config.Listen}, request)
			return err == nil
		})
	})
}

func (c *recoveryCluster) requireHeld(keys ...string) {
	c.Helper()
	for _, key := range keys {
		require.ErrorIs(c, c.Store.Delete(c.Context(), []byte(key)), kvclient.ErrHeld, key)
	}
}

// runWithHeldTag has copied a held tag, which spans partitions in both clusters.
func runWithHeldTag(t *testing.T, test func(c *copyFixture)) {
	runWithEmptyDestination(t, func(c *copyFixture) {
		c.source.putTagKeys()
		c.source.divideTag()
		require.NoError(c, c.source.Store.AddHolds(c.Context(), []hold.Hold{tagHold}))
		require.NoError(c, c.runCopy(c.newCopyOptions("", false)))
		c.divideTag()
		test(c)
	})
}

func TestCopyCompletesAHoldThatAPartOfTheDestinationLacks(t *testing.T) {
	runWithHeldTag(t, func(c *copyFixture) {
		for _, key := range []string{lastTagKey, firstTagKey} {
			c.removeTagHoldAt(key)
			require.NoError(c, c.runCopy(c.newCopyOptions("", false)))
			c.requireHeld(firstTagKey, lastTagKey)
		}
	})
}

func TestCopyReleasesAHoldThatOnlyTheEndOfItsPrefixHas(t *testing.T) {
	runWithHeldTag(t, func(c *copyFixture) {
		c.removeTagHoldAt(firstTagKey)
		c.source.removeHolds()
		c.source.replaceValues([]string{lastTagKey}, "new")
		require.NoError(c, c.runCopy(c.newCopyOptions("", false)))
		require.Equal(c, c.source.readValues(), c.readValues())
	})
}

func TestCopyCarriesAHoldThatAPartOfTheSourceLacks(t *testing.T) {
	for heldKey, freeKey := range map[string]string{firstTagKey: lastTagKey, lastTagKey: firstTagKey} {
		runWithHeldTag(t, func(c *copyFixture) {
			c.source.removeTagHoldAt(freeKey)
			for pass := range 2 {
				c.source.replaceValues([]string{freeKey}, fmt.Sprint("pass", pass))
				require.NoError(c, c.runCopy(c.newCopyOptions("", false)))
				require.Equal(c, c.source.readValues(), c.readValues())
				c.requireHeld(heldKey)
			}
			result, _ := c.startCopy(c.NewJobClient(), c.newCopyOptions("", true))
			c.putAndWait(freeKey, "first")
			c.putAndWait(freeKey, "second")
			c.source.ApplySetting("read-only", "on")
			require.NoError(c, <-result)
			c.requireHeld(heldKey)
		})
	}
}

func TestAbandonedCopyLeavesARenewedHoldEnforced(t *testing.T) {
	runWithEmptyDestination(t, func(c *copyFixture) {
		key := c.keys[0]
		c.source.addKeyHold(key)
		require.NoError(c, c.runCopy(c.newCopyOptions("", false)))
		c.source.removeHolds()
		c.source.replaceValues([]string{key}, "new")
		c.source.addKeyHold(key)
		options := c.newCopyOptions("", false)
		options.Delete, options.Limiter = false, ratelimit.New(1)
		_, stop := c.startCopy(c.NewJobClient(), options)
		time.Sleep(5 * time.Second)
		stop()
		jobNames, err := copyjob.Unlock(c.Context(), c.Store)
		require.NoError(c, err)
		require.Len(c, jobNames, 1)
		c.requireHeld(key)

		options = c.newCopyOptions("", false)
		options.Overwrite = true
		require.NoError(c, c.runCopy(options))
		require.Equal(c, "new", c.readValues()[key])
		c.requireHeld(key)
	})
}

func TestCopyRestoresHoldsThatAreRemovedInTheDestinationWhileItRuns(t *testing.T) {
	for name, shouldFollow := range map[string]bool{"pass": false, "follow": true} {
		t.Run(name, func(t *testing.T) {
			runWithEmptyDestination(t, func(c *copyFixture) {
				c.source.addKeyHold(c.keys[0])
				require.NoError(c, c.runCopy(c.newCopyOptions("", false)))
				options := c.newCopyOptions("", shouldFollow)
				options.Limiter = ratelimit.New(2)
				result, _ := c.startCopy(c.NewJobClient(), options)
				time.Sleep(5 * time.Second)
				require.Empty(c, result, "the copy must still be running")
				c.removeHolds()
				c.source.ApplySetting("read-only", "on")
				require.NoError(c, <-result)
				c.requireHeld(c.keys[0])
			})
		})
	}
}
