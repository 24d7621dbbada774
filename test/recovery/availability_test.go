package recovery

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/test/knownissue"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestOneOfThreeNodesReturnsAfterMinutesAsAnotherFails(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		c.CutOffNodes(3)
		c.WriteRecords()
		time.Sleep(2 * time.Minute)
		c.GetHost(1).Kill()
		c.ReconnectNode(3)
		require.NoError(c, c.PutRecordsWithin(5*time.Second))
	})
}

func TestLeaderCrashesAfterASplitThatAFollowerHasMissed(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		c.TransferLeaderToNode1()
		c.BlockLinks("n0", "n2")
		_, err := c.Admin.SplitPartition(c.Context(), c.PartitionID)
		require.NoError(c, err)
		c.WriteRecords()
		c.GetHost(1).Kill()
		c.ReconnectNode(1)
		require.NoError(c, c.PutRecordsWithin(time.Second))
	})
}

func TestSettingChangesAfterTheControllerLosesPower(t *testing.T) {
	recoverytest.Run(t, 5, func(c *recoveryCluster) {
		c.GetHost(c.FetchStatus().SystemPartition.Leader).PowerOff()
		require.NoError(c, c.Admin.SetSetting(c.NewTimeoutContext(5*time.Second), "dead-after", "10m"))
	})
}

func TestTwoIntactReplicasServeAfterAllMachinesReboot(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		c.StopNodes(1, 2, 3)
		c.StartNodes(2, 3)
		knownissue.ExpectFailure(c, c.PutRecordsWithin(20*time.Second))
		c.StartNodes(1)
		c.WriteRecords()
	})
}

func TestTwoRunningReplicasServeAfterAWitnessReboots(t *testing.T) {
	for name, rebootsWitness := range map[string]bool{"with the reboot": true, "without the reboot": false} {
		t.Run(name, func(t *testing.T) {
			recoverytest.Run(t, 4, func(c *recoveryCluster) {
				excludedID, failedID, witnessID := c.VoterIDs[0], c.VoterIDs[1], c.SpareIDs[0]
				c.CutOffNodes(excludedID)
				time.Sleep(10 * time.Second)
				c.GetHost(failedID).Kill()
				if rebootsWitness {
					require.NoError(c, c.Nodes[witnessID-1].Stop())
					c.StartNodes(witnessID)
				}
				c.ReconnectNode(excludedID)
				if err := c.PutRecordsWithin(20 * time.Second); rebootsWitness {
					knownissue.ExpectFailure(c, err)
				} else {
					require.NoError(c, err)
				}
			})
		})
	}
}

func TestWritesResumeWithinASecondBesideAFollowerThatIsFarBehind(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		const valueSize = 64 << 10
		c.RestartNode(3, func(node *virtualcluster.Node) {
			node.Config.Hooks = &testhook.Hooks{
				Sizes: map[testhook.Size]int64{testhook.ApplyLagSize: valueSize}, WriteRateLimit: func() float64 { return 256 << 10 },
			}
		})
		c.TransferLeaderToNode1()
		c.BlockLinks("n0", "n2")
		for index := range 128 {
			_, err := c.Store.Put(c.Context(), fmt.Append(nil, "large", index), make([]byte, valueSize))
			require.NoError(c, err)
		}
		c.GetHost(1).Kill()
		c.ReconnectNode(1)
		require.NoError(c, c.PutRecordsWithin(time.Second))
	})
}

func TestWriteDuringAFailoverHasAKnownOutcomeWithClockSkew(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		for _, nodeID := range []uint64{2, 3} {
			c.RestartNode(nodeID, func(node *virtualcluster.Node) {
				node.Config.Hooks = &testhook.Hooks{ClockOffset: func() time.Duration { return -time.Minute }}
			})
		}
		c.TransferLeaderToNode1()
		c.GetHost(1).PowerOff()
		require.NoError(c, c.PutRecordsWithin(20*time.Second))
		c.WriteRecords()
	})
}

// Only the clock of the replica that has not answered may raise the time of an entry.
func TestRepeatedWriteFromTheFutureIsRefusedWithoutClockSkew(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		c.TransferLeaderToNode1()
		time.Sleep(2 * time.Second)
		pool := wire.NewPool(&wire.Dialer{Network: c.Network.StartHost("skewed-client")})
		defer pool.Close()
		request := &pb.WriteRequest{PartitionId: c.PartitionID, ClientId: 1, Sequence: 1, IssuedAt: time.Now().Add(time.Minute).UnixMilli(),
			SilentNodeId: 2, Mutations: []*pb.Mutation{{Key: []byte("key")}}}
		_, err := wire.MethodWrite.Call(c.Context(), pool, wire.Target{Address: c.Nodes[0].Config.Listen}, request)
		require.True(c, pb.HasCode(err, pb.Code_CODE_REQUEST_EXPIRED), "unexpected result: %v", err)
	})
}

func TestWritesResumeWithinThreeSecondsOfABlockedPort(t *testing.T) {
	// The attempts cover the phase of the node's probes, and a client that has been idle for up to 5 s.
	for attempt := range 16 {
		recoverytest.Run(t, 3, func(c *recoveryCluster) {
			c.TransferLeaderToNode1()
			time.Sleep(time.Second + time.Duration(attempt)*250*time.Millisecond)
			c.Network.BlockPort(c.Nodes[0].Config.Listen)
			require.NoError(c, c.PutRecordsWithin(3*time.Second), "attempt %d", attempt)
			c.WriteRecords()
		})
	}
}

func TestNodeWithASlowNetworkLosesItsLeadership(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		c.TransferLeaderToNode1()
		for _, peer := range []string{"n1", "n2"} {
			c.Network.LimitLink("n0", peer, simnet.LinkLimits{BytesPerSecond: 128 << 10})
		}
		var latency time.Duration
		for range 60 {
			time.Sleep(time.Second)
			startTime := time.Now()
			_, err := c.Store.Put(c.Context(), []byte("key"), make([]byte, 8<<10))
			require.NoError(c, err)
			latency = time.Since(startTime)
		}
		require.NotEqualValues(c, 1, c.FetchStatus().Partitions[0].Leader)
		require.Less(c, latency, 50*time.Millisecond)
	})
}

func TestLastNodeToRecoverFromASharedSlowdownKeepsItsLeadership(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		c.TransferLeaderToNode1()
		writeBesideSlowNodes := func(slowNodeCount int, duration time.Duration) {
			for index, node := range c.Nodes {
				node.Disk.IsSlow.Store(index < slowNodeCount)
			}
			for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
				_, err := c.Store.Put(c.Context(), []byte("key"), nil)
				require.NoError(c, err)
			}
		}
		writeBesideSlowNodes(3, 15*time.Second)
		writeBesideSlowNodes(1, 15*time.Second)
		writeBesideSlowNodes(0, 5*time.Second)
		require.EqualValues(c, 1, c.FetchStatus().Partitions[0].Leader)
		writeBesideSlowNodes(0, 40*time.Second)
		require.EqualValues(c, 1, c.FetchStatus().Partitions[0].Leader, "the leadership moved over 5 s after the last slow sync")
	})
}
