package recovery

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/health"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

// Such a controller gets no reports, and so marks every node as down. The node that it asks first
// for a connection does not answer, which delays its own diagnosis beyond that.
func TestControllerBehindABlockedPortIsReplacedBesideADeadNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount = 5
		c := recoverytest.StartOfSize[recoveryCluster](t, nodeCount, 10)
		require.NoError(t, c.Admin.SetSetting(t.Context(), "dead-after", "1m"))
		controllerID := c.GetStatusAfter(0).SystemPartition.Leader
		deadIndex := controllerID % nodeCount
		c.Network.BlockPort(c.Nodes[controllerID-1].Config.Listen)
		c.Network.Block(fmt.Sprint("n", controllerID-1), fmt.Sprint("n", deadIndex))
		require.NoError(t, c.Nodes[deadIndex].Stop())

		status := c.GetStatusAfter(20 * time.Second)
		require.Contains(t, virtualcluster.ListProblems(status), fmt.Sprint(controllerID, " ", health.KindInboundBlocked))
		require.Zero(t, status.UnavailablePartitionCount)
		require.Zero(t, c.GetStatusAfter(2 * time.Minute).Nodes[deadIndex].ReplicaCount)
	})
}

func TestNodeBehindAWrongMTUIsNamedAndLosesItsReplicas(t *testing.T) {
	for _, direction := range []string{"inbound", "outbound", "both"} {
		t.Run(direction, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const nodeCount = 5
				c := recoverytest.StartOfSize[recoveryCluster](t, nodeCount, 10)
				require.NoError(t, c.Admin.SetSetting(t.Context(), "dead-after", "10s"))
				status := c.GetStatusAfter(5 * time.Second)
				faultyIndex := status.SystemPartition.Leader % nodeCount
				require.Positive(t, status.Nodes[faultyIndex].ReplicaCount)
				faultyHost, limits := fmt.Sprint("n", faultyIndex), simnet.LinkLimits{MaxWriteSize: 1400}
				for index := range nodeCount {
					if direction != "outbound" {
						c.Network.LimitLink(fmt.Sprint("n", index), faultyHost, limits)
					}
					if direction != "inbound" {
						c.Network.LimitLink(faultyHost, fmt.Sprint("n", index), limits)
					}
				}
				defer c.Network.Heal()

				require.Contains(t, virtualcluster.ListProblems(c.GetStatusAfter(30*time.Second)), fmt.Sprint(faultyIndex+1, " ", health.KindInboundBlocked))
				require.Zero(t, c.GetStatusAfter(2 * time.Minute).Nodes[faultyIndex].ReplicaCount)
			})
		})
	}
}

func TestWrongMTUBetweenTwoNodesIsNamedAndSeparatesTheirReplicas(t *testing.T) {
	for name, isBidirectional := range map[string]bool{"from the leader": false, "both directions": true} {
		t.Run(name, func(t *testing.T) {
			recoverytest.Run(t, 4, func(c *recoveryCluster) {
				require.NoError(c, c.Admin.SetSetting(c.Context(), "dead-after", "20s"))
				leaderID, followerID := c.VoterIDs[0], c.VoterIDs[1]
				require.NoError(c, c.Admin.TransferLeader(c.Context(), c.PartitionID, leaderID))
				leaderHost, followerHost, limits := fmt.Sprint("n", leaderID-1), fmt.Sprint("n", followerID-1), simnet.LinkLimits{MaxWriteSize: 1400}
				c.Network.LimitLink(leaderHost, followerHost, limits)
				if isBidirectional {
					c.Network.LimitLink(followerHost, leaderHost, limits)
				}
				putAndFetchStatus := func() *admin.Status {
					_, err := c.Store.Put(c.Context(), []byte("key"), make([]byte, 8<<10))
					require.NoError(c, err)
					return c.FetchStatus()
				}
				c.WaitUntil("the status names the link", func() bool {
					problems := virtualcluster.ListProblems(putAndFetchStatus())
					return slices.Contains(problems, fmt.Sprint(leaderID, " ", health.KindPeerUnreachable)) &&
						slices.Contains(problems, fmt.Sprint(followerID, " ", health.KindPeerUnreachable))
				})
				c.WaitUntil("one of the two replicas has moved", func() bool {
					partition := putAndFetchStatus().Partitions[0]
					return partition.Move == nil && slices.Contains(partition.Replicas, c.SpareIDs[0]) && !partition.IsUnderReplicated
				})
				c.Network.Heal()
				require.Empty(c, virtualcluster.ListProblems(c.GetStatusAfter(10*time.Second)))
			})
		})
	}
}

// Congestion drops the packets of a few probes, on the links of all nodes at once.
func TestBriefLossOfFullPacketsBlocksNoNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := recoverytest.StartOfSize[recoveryCluster](t, 3, 1)
		c.GetStatusAfter(5 * time.Second)
		for second := range 60 {
			switch second % 20 {
			case 0:
				for index := range 9 {
					c.Network.LimitLink(fmt.Sprint("n", index/3), fmt.Sprint("n", index%3), simnet.LinkLimits{MaxWriteSize: 8000})
				}
			case 10:
				c.Network.Heal()
			}
			require.NotContains(t, fmt.Sprint(virtualcluster.ListProblems(c.GetStatusAfter(time.Second))), fmt.Sprint(health.KindInboundBlocked))
		}
	})
}

func TestWritesResumeWithinFiveSecondsOfABlockedPort(t *testing.T) {
	// The delays cover the interval between two probes. The bound leaves 0.5 s for a real network and disk.
	for delay := time.Duration(0); delay < 2*time.Second; delay += 250 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			c := recoverytest.StartOfSize[recoveryCluster](t, 3, 1)
			c.WriteRecords()
			time.Sleep(5*time.Second + delay)
			key := []byte("key")
			partition, err := c.Admin.LocatePartition(t.Context(), key)
			require.NoError(t, err)
			c.Network.BlockPort(c.Nodes[partition.Leader-1].Config.Listen)
			defer c.Network.Heal()
			startTime := time.Now()
			_, err = c.Store.Put(t.Context(), key, nil)
			require.NoError(t, err)
			assert.Less(t, time.Since(startTime), 4500*time.Millisecond)
		})
	}
}

// Raft uses the connection that the blocked node opens, but its peer's own polls get no answer.
func TestBlockedPortBesideADownNodeEndsNoLease(t *testing.T) {
	for variant := range 4 {
		blockedIndex, isBlockedFirst := variant%2, variant < 2
		recoverytest.Run(t, 3, func(c *recoveryCluster) {
			if isBlockedFirst {
				c.Network.BlockPort(c.Nodes[blockedIndex].Config.Listen)
				time.Sleep(30 * time.Second)
			}
			require.NoError(c, c.Nodes[2].Stop())
			time.Sleep(10 * time.Second)
			c.Network.BlockPort(c.Nodes[blockedIndex].Config.Listen)
			time.Sleep(20 * time.Second)
			timeout := 5 * time.Second // The client's idle connection can lead to the blocked port.
			for range 40 {
				_, err := c.Store.Put(c.NewTimeoutContext(timeout), []byte("key"), nil)
				require.NoError(c, err, "variant %d", variant)
				timeout = time.Second
				time.Sleep(time.Second)
			}
		})
	}
}
