package recovery

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

type partialRestore struct {
	restoredCount int
	// isFirstVoterBehind keeps the put from that voter.
	isFirstVoterBehind bool
	// movesVoter replaces the first voter after the restore.
	movesVoter bool
	// leaderIndex is the voter that leads during that move. With movesLastVoter, the move replaces the last voter.
	leaderIndex    int
	movesLastVoter bool
	// isTargetNew gives the target of that move an uptime that begins after the restore, as that of a new node does.
	isTargetNew bool
}

// runAcrossPartialRestore starts a history, a checkpoint and a job while the first partition is unavailable, and then restores
// its last restoredCount voters. It returns whether each of the three reports a loss. Most nodes are not among the stored witnesses.
func runAcrossPartialRestore(t *testing.T, restore partialRestore, options ...func(*server.Config)) (isReported []bool) {
	const nodeCount, partitionCount = 12, 20
	synctest.Test(t, func(t *testing.T) {
		c := recoverytest.StartOfSize[recoveryCluster](t, nodeCount, partitionCount, options...)
		require.NoError(t, c.Admin.SetSetting(t.Context(), "balancer", "off"))
		partitions := c.FetchStatus().Partitions
		index := 0
		// Node 1 serves the histories, and the last one may hold the feature level.
		for slices.Contains(partitions[index].Replicas, 1) || slices.Contains(partitions[index].Replicas, nodeCount) {
			index++
		}
		interval, voterIDs := position.Segment(uint64(index), partitionCount), partitions[index].Replicas
		for nodeID := uint64(1); nodeID <= nodeCount; nodeID++ {
			c.CaptureImage(nodeID) // The node keeps its marker from now on.
		}
		time.Sleep(time.Minute)
		synctest.Wait() // No file changes during the copies.
		restoredIDs, snapshots := voterIDs[len(voterIDs)-restore.restoredCount:], map[uint64]*virtualcluster.Disk{}
		for _, nodeID := range restoredIDs {
			snapshots[nodeID] = c.CopyDisk(c.Nodes[nodeID-1])
		}
		if restore.isFirstVoterBehind {
			c.StopNodes(voterIDs[0])
		}
		key := []byte(recoverytest.FindTagIn(interval) + "lost")
		_, err := c.Store.Put(t.Context(), key, nil)
		require.NoError(t, err)
		c.StopNodes(voterIDs[1:]...)
		if restore.isFirstVoterBehind {
			c.StartNodes(voterIDs[0])
		}
		time.Sleep(5 * time.Second)

		history := c.listHistories("")[0]
		require.False(t, history.IsComplete)
		var checkpoint *kvclient.Checkpoint
		errStopped := errors.New("the handler has stopped the scan")
		require.ErrorIs(t, c.Store.ScanParallel(t.Context(), kvclient.ParallelOptions{Workers: 1, ScanOptions: kvclient.ScanOptions{FailsOnRollback: true}},
			func(_ context.Context, page *kvclient.Page) error {
				checkpoint = page.Checkpoint()
				return errStopped
			}), errStopped)
		monitor := continuity.Start(t.Context(), c.Store, continuity.Options{Interval: interval})
		defer monitor.Stop()
		monitor.MarkUsed(interval)

		c.StopNodes(voterIDs[0])
		for nodeID, snapshot := range snapshots {
			node := c.Nodes[nodeID-1]
			node.Disk, node.Config.FS, node.Config.Markers = snapshot, snapshot, nil
		}
		c.StartNodes(voterIDs...)
		c.WaitForHealthyPartitions()
		targetID := uint64(1)
		if restore.isTargetNew {
			targetID = nodeCount
			c.StopNodes(targetID)
			c.Nodes[targetID-1].Config.Markers = nil
			c.StartNodes(targetID)
			c.WaitForHealthyPartitions()
		}
		if restore.movesVoter {
			c.TransferLeadership(partitions[index].ID, voterIDs[restore.leaderIndex])
			c.MovePartition(partitions[index].ID, map[bool]uint64{false: voterIDs[0], true: voterIDs[2]}[restore.movesLastVoter], targetID)
			time.Sleep(time.Minute) // The client learns of the move.
		}
		_, err = c.Store.Get(t.Context(), key)
		require.Equal(t, restore.restoredCount == len(voterIDs) || restore.isFirstVoterBehind, errors.Is(err, kvclient.ErrNotFound), "get: %v", err)
		status := c.verifyHistory(history.History)
		require.Contains(t, []int{http.StatusOK, http.StatusPreconditionFailed}, status)
		rollbacks, err := c.Store.FindRollbacks(t.Context(), checkpoint)
		require.NoError(t, err)
		if err = monitor.Check(t.Context()); err != nil {
			require.ErrorAs(t, err, new(*continuity.RollbackError))
		}
		isReported = []bool{status != http.StatusOK, len(rollbacks) > 0, err != nil}
	})
	return isReported
}

func TestHistoryFailsAfterARestoreOfOnlyTheDisksOfAnUnavailablePartition(t *testing.T) {
	require.Equal(t, []bool{true, true, true}, runAcrossPartialRestore(t, partialRestore{restoredCount: 3}))
}

func limitToLevel2(config *server.Config) {
	config.Hooks = &testhook.Hooks{MaxFeatureLevel: func() uint32 { return 2 }}
}

// holdLevel keeps the cluster of runAcrossPartialRestore at feature level 2, by a node without a replica of the restored partition.
func holdLevel(config *server.Config) {
	if config.Listen == "n11:7400" {
		limitToLevel2(config)
	}
}

func TestHistoryFailsAfterARestoreOfOnlyTheDisksOfAnUnavailablePartitionAtFeatureLevel2(t *testing.T) {
	require.Equal(t, []bool{true, true, true}, runAcrossPartialRestore(t, partialRestore{restoredCount: 3}, holdLevel))
	require.Equal(t, []bool{false, false, false}, runAcrossPartialRestore(t, partialRestore{restoredCount: 1}, holdLevel))
}

func TestHistoryFailsAfterARestoreOfAnUnavailablePartitionWithAVoterOfTheLastRelease(t *testing.T) {
	require.Equal(t, []bool{true, true, true}, runAcrossPartialRestore(t, partialRestore{restoredCount: 3}, limitToLevel2))
}

func TestVoterThatIsAddedAfterARestoreIsNoWitness(t *testing.T) {
	require.Equal(t, []bool{true, true, true}, runAcrossPartialRestore(t, partialRestore{restoredCount: 3, movesVoter: true}))
}

func TestVoterThatIsAddedAtFeatureLevel2AfterARestoreIsNoWitness(t *testing.T) {
	require.Equal(t, []bool{true, true, true}, runAcrossPartialRestore(t, partialRestore{restoredCount: 3, movesVoter: true}, holdLevel))
	require.Equal(t, []bool{false, false, false}, runAcrossPartialRestore(t, partialRestore{restoredCount: 1, movesVoter: true}, holdLevel))
}

// The first two voters have not rebooted, and one of them is replaced.
func TestVoterThatReplacesAWitnessIsAWitness(t *testing.T) {
	for leaderIndex := range 3 {
		require.Equal(t, []bool{false, false, false}, runAcrossPartialRestore(t, partialRestore{restoredCount: 1, movesVoter: true, leaderIndex: leaderIndex}))
	}
}

func TestVoterOnANewNodeIsAWitnessOnlyIfAMajorityWas(t *testing.T) {
	for name, test := range map[string]struct {
		restore    partialRestore
		isReported bool
	}{
		"majority of witnesses":    {partialRestore{restoredCount: 1}, false},
		"leader without the write": {partialRestore{restoredCount: 2, isFirstVoterBehind: true, movesLastVoter: true}, true},
		"no witness":               {partialRestore{restoredCount: 3}, true},
	} {
		t.Run(name, func(t *testing.T) {
			test.restore.movesVoter, test.restore.isTargetNew = true, true
			require.Equal(t, slices.Repeat([]bool{test.isReported}, 3), runAcrossPartialRestore(t, test.restore))
		})
	}
}

// Below feature level 3, the inherited time is that of the leader alone.
func TestVoterOnANewNodeIsNoWitnessAtFeatureLevel2(t *testing.T) {
	restore := partialRestore{restoredCount: 2, isFirstVoterBehind: true, movesVoter: true, movesLastVoter: true, isTargetNew: true}
	require.Equal(t, []bool{true, true, true}, runAcrossPartialRestore(t, restore, holdLevel))
}

func TestVoterThatALeaderWithoutALostWriteAddsIsNoWitness(t *testing.T) {
	restore := partialRestore{restoredCount: 2, isFirstVoterBehind: true, movesVoter: true, movesLastVoter: true}
	require.Equal(t, []bool{true, true, true}, runAcrossPartialRestore(t, restore))
}

// It is no majority, so the loss is reported.
func TestVoterThatLacksALostWriteIsAWitnessOfAnUnavailablePartition(t *testing.T) {
	require.Equal(t, []bool{true, true, true}, runAcrossPartialRestore(t, partialRestore{restoredCount: 2, isFirstVoterBehind: true}))
}

// The third voter has the write, so nothing is lost, but every reply is as if it lacked one.
func TestOneVoterThatHasNotRebootedIsNoSufficientWitness(t *testing.T) {
	require.Equal(t, []bool{true, true, true}, runAcrossPartialRestore(t, partialRestore{restoredCount: 2}))
}

func TestMajorityOfVotersThatHasNotRebootedRulesOutARestore(t *testing.T) {
	require.Equal(t, []bool{false, false, false}, runAcrossPartialRestore(t, partialRestore{restoredCount: 1}))
}
