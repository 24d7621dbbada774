package timeline

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

const absentNodeID = 5

var recoveryPoints = map[string]testhook.Point{
	"exclusion": testhook.RecoveryAfterExclusion, "seal": testhook.RecoveryAfterSeal, "plan": testhook.RecoveryBeforeStore, "store": testhook.RecoveryAfterStore,
	"vote": testhook.RecoveryAfterVote, "decision": testhook.RecoveryAfterDecision, "apply": testhook.RecoveryAfterApply,
}

// powerCutCluster has five nodes. Node 5 has not returned from a power cut, so its partitions wait, and the others serve.
type powerCutCluster struct {
	*recoveryCluster
	// breakpoint is nil, or where a node stops until resumeSignal is closed.
	breakpoint                  atomic.Pointer[breakpoint]
	reachedSignal, resumeSignal chan struct{}
	// healthyKey is in a partition without a replica on node 5.
	healthyKey string
}

type breakpoint struct {
	nodeID uint64
	point  testhook.Point
}

func runPowerCutCluster(t *testing.T, prepare, test func(c *powerCutCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &powerCutCluster{reachedSignal: make(chan struct{}), resumeSignal: make(chan struct{})}
		nodeCount := uint64(0)
		c.recoveryCluster = recoverytest.StartOfSize[recoveryCluster](t, 5, 10, func(config *server.Config) {
			nodeCount++
			config.Markers, config.Hooks = &lineage.MemoryMarkers{}, c.newBreakpointHooks(nodeCount)
		})
		defer c.Network.Heal()
		require.NoError(t, c.Admin.SetSetting(t.Context(), "balancer", "off"))
		for index := 0; c.healthyKey == ""; index++ {
			partition, err := c.Admin.LocatePartition(t.Context(), fmt.Append(nil, "key", index))
			require.NoError(t, err)
			if !slices.Contains(partition.Replicas, absentNodeID) {
				c.healthyKey = fmt.Sprint("key", index)
			}
		}
		if prepare != nil {
			prepare(c)
		}
		time.Sleep(5 * time.Second)
		c.rebootNodes([]uint64{1, 2, 3, 4, 5}, []uint64{1, 2, 3, 4})
		require.NotZero(t, c.GetStatusAfter(10*time.Second).UnavailablePartitionCount)
		test(c)
	})
}

func (c *powerCutCluster) newBreakpointHooks(nodeID uint64) *testhook.Hooks {
	return &testhook.Hooks{OnPoint: func(point testhook.Point) {
		if armed := c.breakpoint.Load(); armed != nil && *armed == (breakpoint{nodeID, point}) && c.breakpoint.CompareAndSwap(armed, nil) {
			close(c.reachedSignal)
			<-c.resumeSignal
		}
	}}
}

func (c *powerCutCluster) rebootNodes(stoppedIDs, startedIDs []uint64) {
	// No node sees another's absence for long enough to exclude it.
	for _, nodeID := range stoppedIDs {
		c.CutOffNodes(nodeID)
		c.Nodes[nodeID-1].Cancel()
	}
	c.StopNodes(stoppedIDs...)
	for _, nodeID := range stoppedIDs {
		c.Nodes[nodeID-1].Config.Markers = &lineage.MemoryMarkers{}
	}
	c.StartNodes(startedIDs...)
}

// startCommandUntil starts a recovery, which node 1 coordinates, and returns when nodeID has stopped at point.
func (c *powerCutCluster) startCommandUntil(nodeID uint64, point testhook.Point) (result <-chan error, kill func()) {
	c.breakpoint.Store(&breakpoint{nodeID, point})
	ctx, kill := context.WithCancel(c.Context())
	operator, errs := c.newOperator("command", 1), make(chan error, 1)
	go func() {
		_, err := operator.RecoverCluster(ctx, admin.RecoverOptions{})
		errs <- err
	}()
	select {
	case <-c.reachedSignal:
	case err := <-errs:
		require.Fail(c, "the command has ended before the breakpoint", "error: %v", err)
	}
	return errs, kill
}

// newOperator returns a client on host, whose endpoints are nodeIDs.
func (c *recoveryCluster) newOperator(host string, nodeIDs ...uint64) *admin.Client {
	config := admin.Config{Network: c.Network.StartHost(host)}
	for _, nodeID := range nodeIDs {
		config.Endpoints = append(config.Endpoints, c.Nodes[nodeID-1].Config.Listen)
	}
	operator := admin.New(config)
	c.Cleanup(operator.Close)
	return operator
}

// crashAtBreakpoint stops nodeIDs, and gives each the disk and the marker that it had at the breakpoint.
func (c *powerCutCluster) crashAtBreakpoint(nodeIDs ...uint64) {
	// The process runs on until it has stopped, and none of its later messages may arrive.
	for _, nodeID := range nodeIDs {
		c.GetHost(nodeID).PowerOff()
	}
	synctest.Wait() // No file changes during the copies.
	var configs []server.Config
	for _, nodeID := range nodeIDs {
		config := c.Nodes[nodeID-1].Config
		config.FS, config.Markers = c.CopyDisk(c.Nodes[nodeID-1]), config.Markers.(*lineage.MemoryMarkers).Clone()
		configs = append(configs, config)
		c.Nodes[nodeID-1].Cancel()
	}
	close(c.resumeSignal)
	for index, nodeID := range nodeIDs {
		node := c.Nodes[nodeID-1]
		_ = node.Stop() // It can fail without its network.
		node.Config, node.Disk = configs[index], configs[index].FS.(*virtualcluster.Disk)
	}
}

// StartNodes gives each node a new host, since a crash leaves the former one without power.
func (c *powerCutCluster) StartNodes(nodeIDs ...uint64) {
	for _, nodeID := range nodeIDs {
		c.Nodes[nodeID-1].Config.Network = c.Network.StartHost(fmt.Sprint("n", nodeID-1))
	}
	c.recoveryCluster.StartNodes(nodeIDs...)
}

func (c *powerCutCluster) isSealed(nodeID uint64) bool {
	_, body := c.Send(c.Nodes[nodeID-1], http.MethodGet, "/readyz")
	return strings.Contains(body, "sealed")
}

// requireNoPause requires that a partition with a quorum serves within 15 s.
func (c *powerCutCluster) requireNoPause() {
	time.Sleep(time.Second) // A node that is about to be sealed has then stopped serving.
	_, err := c.Store.Put(c.NewTimeoutContext(14*time.Second), []byte(c.healthyKey), []byte("value"))
	require.NoError(c, err)
}

// requireOneRecovery requires a repaired cluster with every record, in which only node 5 has lost its identity.
func (c *powerCutCluster) requireOneRecovery() {
	c.StartNodes(absentNodeID)
	c.WaitUntil("the absent node has set its data aside", func() bool { return len(c.Nodes[absentNodeID-1].ListQuarantined(c.T)) > 0 })
	c.WaitForReadiness(c.Nodes[absentNodeID-1], http.StatusOK)
	c.RequireFullReplication()
	c.WriteRecords()
	status := c.FetchStatus()
	require.NotEmpty(c, status.Recoveries)
	for _, recovery := range status.Recoveries {
		require.Equal(c, "present", recovery.Quorum)
		require.Equal(c, status.Recoveries[0].Time, recovery.Time)
	}
	require.Len(c, status.Nodes, 6)
	for _, node := range status.Nodes {
		require.Equal(c, node.ID == absentNodeID, node.Membership == "lost", "node %d", node.ID)
	}
	for _, node := range c.Nodes[:absentNodeID-1] {
		require.Empty(c, node.ListQuarantined(c.T))
	}
}

// finishRecovery repeats a command whose attempt may have been aborted.
func (c *powerCutCluster) finishRecovery() {
	time.Sleep(40 * time.Second)
	if len(c.FetchStatus().Recoveries) == 0 {
		_, err := c.Admin.RecoverCluster(c.Context(), admin.RecoverOptions{})
		require.NoError(c, err)
	}
	c.requireOneRecovery()
}

func TestRecoveryAfterAPowerCutPausesHealthyPartitionsBriefly(t *testing.T) {
	runPowerCutCluster(t, nil, func(c *powerCutCluster) {
		preview, err := c.Admin.PreviewRecovery(c.Context())
		require.NoError(c, err)
		require.Equal(c, []uint64{absentNodeID}, preview.AbsentNodeIDs)
		require.Len(c, preview.Intervals, c.FetchStatus().UnavailablePartitionCount)

		var result *admin.RecoveryResult
		var isDone atomic.Bool
		go func() {
			defer isDone.Store(true)
			result, err = c.Admin.RecoverCluster(c.Context(), admin.RecoverOptions{})
		}()
		for ; !isDone.Load(); time.Sleep(20 * time.Millisecond) {
			_, err := c.Store.Put(c.NewTimeoutContext(3*time.Second), []byte(c.healthyKey), []byte("value"))
			require.NoError(c, err)
		}
		require.NoError(c, err)
		require.Equal(c, preview.Intervals, result.Intervals)
		require.Zero(c, c.FetchStatus().UnavailablePartitionCount)
		_, err = c.Admin.RecoverCluster(c.Context(), admin.RecoverOptions{})
		require.ErrorIs(c, err, pb.ErrNothingToRecover)
		c.requireOneRecovery()
	})
}

// runAtEachStep runs test for each step of the protocol, on the coordinator and on another node.
func runAtEachStep(t *testing.T, test func(c *powerCutCluster, nodeID uint64, point testhook.Point)) {
	for step, point := range recoveryPoints {
		for role, nodeID := range map[string]uint64{"coordinator": 1, "participant": 3} {
			t.Run(role+" after the "+step, func(t *testing.T) {
				t.Parallel()
				runPowerCutCluster(t, nil, func(c *powerCutCluster) { test(c, nodeID, point) })
			})
		}
	}
}

func TestOneCommandOutlastsTheRestartOfANodeAtEachStep(t *testing.T) {
	runAtEachStep(t, func(c *powerCutCluster, nodeID uint64, point testhook.Point) {
		result, kill := c.startCommandUntil(nodeID, point)
		defer kill()
		c.crashAtBreakpoint(nodeID)
		c.StartNodes(nodeID)
		require.NoError(c, <-result)
		c.requireOneRecovery()
	})
}

func TestCrashOfANodeAndTheCommandAtEachStepEndsThePause(t *testing.T) {
	runAtEachStep(t, func(c *powerCutCluster, nodeID uint64, point testhook.Point) {
		_, kill := c.startCommandUntil(nodeID, point)
		kill()
		c.crashAtBreakpoint(nodeID)
		c.requireNoPause()
		c.StartNodes(nodeID)
		c.finishRecovery()
	})
}

func TestCutOffOfANodeAtEachStepEndsThePause(t *testing.T) {
	runAtEachStep(t, func(c *powerCutCluster, nodeID uint64, point testhook.Point) {
		_, kill := c.startCommandUntil(nodeID, point)
		kill()
		c.CutOffNodes(nodeID)
		close(c.resumeSignal)
		c.requireNoPause()
		time.Sleep(time.Minute)
		c.Network.Heal() // The delayed messages arrive.
		c.finishRecovery()
	})
}

// No node can answer with an abort, so the takeover needs both phases of a ballot.
func TestCutOffOfTheCoordinatorAfterEveryNodeStoredThePlanEndsThePause(t *testing.T) {
	runPowerCutCluster(t, nil, func(c *powerCutCluster) {
		_, kill := c.startCommandUntil(1, testhook.RecoveryAfterStore)
		kill()
		synctest.Wait() // The others then store the plan too.
		c.CutOffNodes(1)
		close(c.resumeSignal)
		c.requireNoPause()
		c.Network.Heal()
		c.finishRecovery()
	})
}

func TestCrashOfEveryNodeAtEachStepEndsThePause(t *testing.T) {
	runAtEachStep(t, func(c *powerCutCluster, nodeID uint64, point testhook.Point) {
		_, kill := c.startCommandUntil(nodeID, point)
		kill()
		c.crashAtBreakpoint(1, 2, 3, 4)
		c.StartNodes(1, 2, 3, 4)
		c.requireNoPause()
		c.finishRecovery()
	})
}

func TestRecoveryOutlastsItsCommand(t *testing.T) {
	runPowerCutCluster(t, nil, func(c *powerCutCluster) {
		_, kill := c.startCommandUntil(1, testhook.RecoveryAfterExclusion)
		kill()
		close(c.resumeSignal)
		require.Zero(c, c.GetStatusAfter(30*time.Second).UnavailablePartitionCount)
		c.requireOneRecovery()
	})
}

func TestConcurrentCommandsMakeOneRecovery(t *testing.T) {
	runPowerCutCluster(t, nil, func(c *powerCutCluster) {
		errs := make(chan error)
		for nodeID := uint64(1); nodeID <= 3; nodeID++ {
			operator := c.newOperator(fmt.Sprint("command", nodeID), nodeID)
			go func() {
				_, err := operator.RecoverCluster(c.Context(), admin.RecoverOptions{})
				errs <- err
			}()
		}
		for range 3 {
			require.NoError(c, <-errs)
		}
		c.requireOneRecovery()
	})
}

func TestNodeThatReturnsDuringTheLeaseWaitKeepsItsData(t *testing.T) {
	runPowerCutCluster(t, nil, func(c *powerCutCluster) {
		result, kill := c.startCommandUntil(1, testhook.RecoveryAfterExclusion)
		defer kill()
		close(c.resumeSignal)
		c.StartNodes(absentNodeID)
		require.ErrorIs(c, <-result, pb.ErrNothingToRecover)
		c.RequireFullReplication()
		require.Empty(c, c.FetchStatus().Recoveries)
		require.Empty(c, c.Nodes[absentNodeID-1].ListQuarantined(c.T))
	})
}

// Nodes 1 and 2 cannot tell whether the others have committed the plan, and nodes 3 and 4 never return.
func TestMinorityWithAnUndecidedPlanContinuesOnlyAsANewCluster(t *testing.T) {
	runPowerCutCluster(t, nil, func(c *powerCutCluster) {
		_, kill := c.startCommandUntil(3, testhook.RecoveryAfterStore)
		kill()
		synctest.Wait() // The others then store the plan too.
		c.crashAtBreakpoint(1, 2, 3, 4)
		c.StartNodes(1, 2)
		time.Sleep(time.Minute)
		require.True(c, c.isSealed(1) && c.isSealed(2))
		require.Contains(c, fmt.Sprint(c.FetchStatus().Nodes[0].Alarms), "sealed")
		operator := c.newOperator("second-command", 1, 2)
		_, err := operator.RecoverCluster(c.Context(), admin.RecoverOptions{AbandonsIntervals: true})
		require.ErrorContains(c, err, "--new-cluster-id")
		result, err := operator.RecoverCluster(c.Context(), admin.RecoverOptions{AbandonsIntervals: true, CreatesCluster: true})
		require.NoError(c, err)
		require.Equal(c, []uint64{3, 4, 5}, result.AbsentNodeIDs)
		require.False(c, c.isSealed(1) || c.isSealed(2))
	})
}

// The coordinator and node 4 fail, while nodes 2 and 3 keep running.
func TestRunningHalfWithAnUndecidedPlanContinuesAsANewCluster(t *testing.T) {
	runPowerCutCluster(t, nil, func(c *powerCutCluster) {
		_, kill := c.startCommandUntil(1, testhook.RecoveryAfterStore)
		kill()
		synctest.Wait() // The others then store the plan too.
		c.crashAtBreakpoint(1, 4)
		time.Sleep(time.Minute)
		require.True(c, c.isSealed(2) && c.isSealed(3))
		_, err := c.Admin.RecoverCluster(c.Context(), admin.RecoverOptions{AbandonsIntervals: true, CreatesCluster: true})
		require.NoError(c, err)
	})
}

func TestNodeThatMissesTheCommitAndALaterRecoverySetsItsDataAside(t *testing.T) {
	runPowerCutCluster(t, nil, func(c *powerCutCluster) {
		_, kill := c.startCommandUntil(3, testhook.RecoveryAfterVote)
		kill()
		c.crashAtBreakpoint(3)
		c.requireNoPause()
		c.rebootNodes([]uint64{1, 2, 4}, []uint64{1, 2, 4})
		_, err := c.Admin.RecoverCluster(c.Context(), admin.RecoverOptions{})
		require.NoError(c, err)
		c.StartNodes(3)
		c.WaitUntil("node 3 has set its data aside", func() bool { return len(c.Nodes[2].ListQuarantined(c.T)) > 0 })
		c.RequireFullReplication()
	})
}

func TestPresentNodeThatIsRestoredToTheEarlierTimelineSetsItsDataAside(t *testing.T) {
	runPowerCutCluster(t, nil, func(c *powerCutCluster) {
		synctest.Wait()
		oldDisk := c.CopyDisk(c.Nodes[2])
		_, err := c.Admin.RecoverCluster(c.Context(), admin.RecoverOptions{})
		require.NoError(c, err)
		c.RequireFullReplication()
		c.RestartOnDisks([]uint64{3}, oldDisk)
		c.WaitUntil("node 3 has set its data aside", func() bool { return len(c.Nodes[2].ListQuarantined(c.T)) > 0 })
		c.WaitForReadiness(c.Nodes[2], http.StatusOK)
		c.RequireFullReplication()
	})
}

func TestDataOfFeatureLevel1IsRecoveredOnceThePresentNodesAreUpgraded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &powerCutCluster{recoveryCluster: recoverytest.StartOfSize[recoveryCluster](t, 5, 10, func(config *server.Config) {
			config.Hooks = &testhook.Hooks{MaxFeatureLevel: func() uint32 { return uint32(feature.Level1) }}
		})}
		time.Sleep(5 * time.Second)
		c.rebootNodes([]uint64{1, 2, 3, 4, 5}, nil)
		for _, node := range c.Nodes {
			node.Config.Hooks = nil
		}
		c.StartNodes(1, 2, 3, 4)
		_, err := c.Admin.RecoverCluster(t.Context(), admin.RecoverOptions{})
		require.NoError(t, err)
		require.GreaterOrEqual(t, c.FetchStatus().FeatureLevel, uint32(feature.Level2))
		c.requireOneRecovery()
	})
}

func enableAutomaticRecovery(c *powerCutCluster) {
	require.NoError(c, c.Admin.SetSetting(c.Context(), "auto-recover-after", "1m"))
}

func TestAutomaticRecoveryFollowsItsDelay(t *testing.T) {
	runPowerCutCluster(t, enableAutomaticRecovery, func(c *powerCutCluster) {
		require.Empty(c, c.GetStatusAfter(time.Minute).Recoveries)
		require.Zero(c, c.GetStatusAfter(30*time.Second).UnavailablePartitionCount)
		c.requireOneRecovery()
	})
}

func TestAutomaticRecoveryIsOffByDefault(t *testing.T) {
	runPowerCutCluster(t, nil, func(c *powerCutCluster) {
		require.Empty(c, c.GetStatusAfter(10*time.Minute).Recoveries)
	})
}

func TestAutomaticRecoveryLeavesALostQuorumToTheOperator(t *testing.T) {
	runPowerCutCluster(t, enableAutomaticRecovery, func(c *powerCutCluster) {
		c.StopNodes(4)
		preview, err := c.Admin.PreviewRecovery(c.Context())
		require.NoError(c, err)
		require.True(c, slices.ContainsFunc(preview.Intervals, func(interval admin.RecoveredInterval) bool { return interval.Quorum == "lost" }))
		require.Empty(c, c.GetStatusAfter(5*time.Minute).Recoveries)
		c.StartNodes(4)
		require.NotEmpty(c, c.GetStatusAfter(3*time.Minute).Recoveries)
		c.requireOneRecovery()
	})
}
