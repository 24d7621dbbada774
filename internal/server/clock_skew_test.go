package server_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/health"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/server"
)

// clockCluster has three nodes in three zones, each with its own wall clock.
type clockCluster struct {
	*testCluster
	// offsets holds an *atomic.Int64 for each address.
	offsets sync.Map
}

func startClockCluster(t *testing.T) *clockCluster {
	c := &clockCluster{}
	c.testCluster = startCutCluster(t, 3, 1, func(config *server.Config) {
		offset := c.getOffset(config.Listen)
		config.Zone, config.Hooks = "zone-"+config.Listen[:2], &testhook.Hooks{ClockOffset: func() time.Duration { return time.Duration(offset.Load()) }}
	})
	return c
}

func (c *clockCluster) getOffset(address string) *atomic.Int64 {
	offset, _ := c.offsets.LoadOrStore(address, &atomic.Int64{})
	return offset.(*atomic.Int64)
}

func (c *clockCluster) setAllOffsets(offset time.Duration) {
	for _, node := range c.Nodes {
		c.getOffset(node.Config.Listen).Store(int64(offset))
	}
}

// runControllerWithOffset sets the clock of Nodes[1], and then moves the controller there.
func (c *clockCluster) runControllerWithOffset(offset time.Duration) (nodeID uint64) {
	address := c.Nodes[1].Config.Listen
	c.getOffset(address).Store(int64(offset))
	for _, node := range c.GetStatusAfter(2 * time.Second).Nodes {
		if node.Address == address {
			nodeID = node.ID
		}
	}
	require.NoError(c, c.Admin.TransferLeader(c.Context(), pb.SystemPartitionID, nodeID))
	require.Equal(c, nodeID, c.GetStatusAfter(time.Second).SystemPartition.Leader)
	return nodeID
}

func runWithClockOffsets(t *testing.T, offsets []time.Duration, run func(*testing.T, *clockCluster, time.Duration)) {
	for _, offset := range offsets {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { run(t, startClockCluster(t), offset) })
		})
	}
}

func TestControllerClockNeitherDatesNorExpiresACut(t *testing.T) {
	runWithClockOffsets(t, []time.Duration{-2 * time.Hour, -8 * time.Second, 2 * time.Hour}, func(t *testing.T, c *clockCluster, offset time.Duration) {
		long := c.createCut(kvclient.CutOptions{TTL: time.Hour})
		c.runControllerWithOffset(offset)
		short := c.createCut(kvclient.CutOptions{TTL: 20 * time.Second})
		require.WithinDuration(t, time.Now(), short.Time, time.Second)
		c.Restart(c.Nodes[1]) // The new process has no time from an earlier controller.
		c.runControllerWithOffset(offset)
		require.WithinDuration(t, time.Now(), c.createCut(kvclient.CutOptions{TTL: time.Second}).Time, time.Second)
		c.runControllerWithOffset(0)
		time.Sleep(20 * time.Second)
		require.Equal(t, []string{long.ID}, c.listCutIDs())
		require.NotEmpty(t, c.readCut(long.ID))
	})
}

func TestControllerWithAWrongClockKeepsTheTimeBesideOneOtherNode(t *testing.T) {
	runWithClockOffsets(t, []time.Duration{-2 * time.Hour, 2 * time.Hour}, func(t *testing.T, c *clockCluster, offset time.Duration) {
		c.runControllerWithOffset(offset)
		require.NoError(t, c.Nodes[2].Stop())
		time.Sleep(time.Minute)
		require.WithinDuration(t, time.Now(), c.createCut(kvclient.CutOptions{TTL: time.Hour}).Time, time.Second)
	})
}

func TestStepOfEveryClockChangesNoTTL(t *testing.T) {
	runWithClockOffsets(t, []time.Duration{-24 * time.Hour, 24 * time.Hour}, func(t *testing.T, c *clockCluster, offset time.Duration) {
		time.Sleep(5 * time.Second)
		named := c.createCut(kvclient.CutOptions{TTL: time.Minute})
		shared := c.createCut(kvclient.CutOptions{TTL: time.Minute, MaxSharedAge: time.Second})
		c.setAllOffsets(offset)
		time.Sleep(20 * time.Second)
		next := c.createCut(kvclient.CutOptions{TTL: time.Minute, MaxSharedAge: time.Second})
		require.NotEqual(t, shared.ID, next.ID)
		require.WithinDuration(t, time.Now().Add(offset), next.Time, time.Second)
		require.Equal(t, []string{named.ID, next.ID}, c.listCutIDs())
		time.Sleep(45 * time.Second)
		require.Equal(t, []string{next.ID}, c.listCutIDs())
	})
}

func TestControllerClockDoesNotExpireAMaintenance(t *testing.T) {
	runWithClockOffsets(t, []time.Duration{-2 * time.Hour, 2 * time.Hour}, func(t *testing.T, c *clockCluster, offset time.Duration) {
		_, err := c.Admin.StartMaintenance(t.Context(), c.Nodes[0].Config.Zone, time.Minute)
		require.NoError(t, err)
		c.runControllerWithOffset(offset)
		require.NotNil(t, c.GetStatusAfter(15*time.Second).Maintenance)
		require.Nil(t, c.GetStatusAfter(time.Minute).Maintenance)
	})
}

func TestStatusNamesTheNodeWithASkewedClock(t *testing.T) {
	runWithClockOffsets(t, []time.Duration{-8 * time.Second, 2 * time.Hour}, func(t *testing.T, c *clockCluster, offset time.Duration) {
		nodeID := c.runControllerWithOffset(offset)
		problems := c.GetStatusAfter(5 * time.Second).Problems
		require.Len(t, problems, 1)
		require.Equal(t, health.KindClockSkew, problems[0].Kind)
		require.Equal(t, nodeID, problems[0].NodeID)
		require.Contains(t, problems[0].Message, map[bool]string{true: "8s behind", false: "2h0m0s ahead"}[offset < 0])
		c.setAllOffsets(0)
		require.Empty(t, c.GetStatusAfter(10*time.Second).Problems)
	})
}

func TestBackupStateHasNoLaterWriteUnderAWrongControllerClock(t *testing.T) {
	runWithClockOffsets(t, []time.Duration{-8 * time.Second, 80 * time.Second}, func(t *testing.T, c *clockCluster, offset time.Duration) {
		b := c.exportBase()
		b.startFollower(segment.Segment{}, 0)
		c.runControllerWithOffset(offset)
		time.Sleep(20 * time.Second)
		beforeWrite := time.Now()
		time.Sleep(100 * time.Millisecond)
		_, err := c.Store.Put(t.Context(), []byte("mistake"), []byte("value"))
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		c.runControllerWithOffset(0)
		for range 20 {
			latest := b.openState(time.Time{})
			require.True(t, latest.IsConsistent)
			require.Contains(t, b.readState(latest), "mistake")
			time.Sleep(5 * time.Second)
		}
		require.NotContains(t, b.readState(b.openState(beforeWrite)), "mistake")
	})
}

func TestClientCorrectsAnOffsetBelowOneSecond(t *testing.T) {
	runWithClockOffsets(t, []time.Duration{-900 * time.Millisecond, 900 * time.Millisecond}, func(t *testing.T, c *clockCluster, offset time.Duration) {
		c.setAllOffsets(offset)
		c.getOffset(c.Nodes[0].Config.Listen).Store(0) // One node confirms the client's clock.
		for range 10 {
			clock, err := c.Store.FetchClock(t.Context())
			require.NoError(t, err)
			require.WithinDuration(t, time.Now().Add(offset), clock.Now(), 100*time.Millisecond)
		}
		require.False(t, slices.ContainsFunc(c.GetStatusAfter(5*time.Second).Problems, func(p health.Problem) bool { return p.Kind == health.KindClockSkew }))
	})
}
