package lineage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
)

func TestMarkerDistinguishesCrashFromOldDisk(t *testing.T) {
	runCluster(t, "---", 3, func(c *testCluster, first *testNode) {
		first.stop()
		c.start(1)
		require.True(t, first.getState().IsIntactSince(1))

		first.manager.Load().ObserveLogSync(first.logPosition + 1)
		first.stop()
		c.start(1)
		require.False(t, first.getState().IsIntactSince(2), "the log lacks its last sync")

		first.stop()
		c.start(1)
		require.False(t, first.getState().IsIntactSince(2), "a restart closes no earlier gap")
		require.True(t, first.getState().IsIntactSince(3))
	})
}

func TestLogThatIsNewerThanTheRecordIsNotIntact(t *testing.T) {
	const completeSequence = 5
	state := Start(1, 1, Disk{Record: &pb.LineageRecord{}, LogSequence: completeSequence})
	require.False(t, state.IsIntactSince(completeSequence))
	require.True(t, state.IsOldSince(completeSequence))
}

func TestCloneOnAnotherMachineRefutesTheMarker(t *testing.T) {
	runCluster(t, "---", 3, func(c *testCluster, first *testNode) {
		record, marker := first.record.Load(), first.marker
		c.reboot(1)
		first.stop()
		first.record.Store(record)
		first.marker = marker
		c.start(1)
		require.False(t, first.getState().IsIntactSince(1))
		require.True(t, first.getState().IsOldSince(1))

		c.reboot(1)
		require.True(t, first.getState().IsOldSince(1), "the peers no longer store the clone's stamp")
	})
}

func TestNodeWithoutReplicasLearnsOfItsCloneAtTheStart(t *testing.T) {
	runCluster(t, "----", 3, func(c *testCluster, _ *testNode) {
		c.stopForOutage(3)
		c.start(3)
		time.Sleep(2 * exclusionDelay)
		original := c.nodes[4]
		record, marker := original.record.Load(), original.marker
		c.reboot(4)
		original.stop()
		original.record.Store(record)
		original.marker = marker
		c.start(4)
		require.False(t, original.getState().IsIntactSince(1))
	})
}

func TestStampIsNotConfirmedUntilItIsSaved(t *testing.T) {
	runCluster(t, "---", 3, func(c *testCluster, first *testNode) {
		c.nodes[2].isDiskFull.Store(true)
		first.stop()
		c.start(1)
		require.False(t, first.getState().isConfirmedBy(2, 0))
		require.False(t, first.getState().IsCurrent(c.nodes[2].getState().GetAnswerStamp(1)))
		c.nodes[2].isDiskFull.Store(false)
		time.Sleep(2 * pollInterval)
		require.True(t, first.getState().isConfirmedBy(2, 0))
	})
}

func TestRebootIsNoEvidenceOfAnOldDisk(t *testing.T) {
	runCluster(t, "----", 4, func(c *testCluster, first *testNode) {
		c.reboot(1)
		require.False(t, first.getState().IsIntactSince(1))
		require.False(t, first.getState().IsOldSince(1))
		require.True(t, first.getState().IsOldSince(0))
	})
}

func TestDiskThatContradictedItsMarkerStaysOldAfterAReboot(t *testing.T) {
	runCluster(t, "---", 3, func(c *testCluster, first *testNode) {
		first.manager.Load().ObserveLogSync(first.logPosition + 1)
		first.stop()
		c.start(1)
		c.reboot(1)
		require.True(t, first.getState().IsOldSince(1))
	})
}

func TestEvictionEndsAnExclusionAfterAllWitnessesHaveRebooted(t *testing.T) {
	runCluster(t, "----", 3, func(c *testCluster, first *testNode) {
		c.stopForOutage(3)
		c.stop(2)
		c.reboot(1, 4)
		c.start(3)
		require.True(t, first.getState().IsExcluded(3, testDescriptor))
		c.evictedNodeID.Store(2)
		first.stop()
		c.start(1)
		require.False(t, first.getState().IsExcluded(3, testDescriptor))
	})
}

func TestClusterOfThreeExcludesNoNode(t *testing.T) {
	runCluster(t, "---", 3, func(c *testCluster, first *testNode) {
		c.stop(3)
		time.Sleep(5 * time.Minute)
		require.False(t, first.getState().IsExcluded(3, testDescriptor))
	})
}

func TestExclusionCoversRebootsUntilTheNodeReturns(t *testing.T) {
	runCluster(t, "-----", 5, func(c *testCluster, first *testNode) {
		c.stop(3)
		time.Sleep(exclusionDelay - pollInterval)
		require.False(t, first.getState().IsExcluded(3, testDescriptor))
		time.Sleep(3 * pollInterval)
		require.True(t, first.getState().IsExcluded(3, testDescriptor))

		c.reboot(1)
		require.False(t, first.getState().IsIntactSince(1))
		require.True(t, first.getState().IsCoveredSince(1, 3))

		oldRecord := first.record.Load()
		c.start(3)
		require.Empty(t, first.getState().GetRecord().Exclusions)
		c.stop(3)
		c.restore(1, oldRecord)
		require.False(t, first.getState().IsCoveredSince(1, 3), "the old disk has forgotten the end of the exclusion")
	})
}

func TestOwnZoneEndsAnExclusionDuringTheOutageOfAnother(t *testing.T) {
	runCluster(t, "cbacba", 6, func(c *testCluster, first *testNode) {
		c.stopForOutage(3, 6)
		require.Equal(t, []uint64{3, 6}, first.getState().ListExcludedNodes())
		c.stopForOutage(2, 5)
		c.start(3, 6)
		require.False(t, first.getState().IsExcluded(3, testDescriptor))
	})
}

func TestPeerThatWasDownBeforeTheStartIsExcludedWithoutDelay(t *testing.T) {
	runCluster(t, "----", 4, func(c *testCluster, first *testNode) {
		c.stop(1, 3)
		c.start(1)
		time.Sleep(firstContactTimeout)
		c.reboot(1)
		require.True(t, first.getState().IsCoveredSince(1, 3))
	})
}

func TestPeerThatTheDirectoryListsAsDownIsExcludedAtTheStart(t *testing.T) {
	table := contactTable{startTime: time.Now()}
	table.setContacts(map[uint64]Contact{2: ContactUnknown, 3: ContactUnknown, 4: ContactAlive}, time.Now())
	view := table.buildView([]*pb.NodeRecord{{Id: 2}, {Id: 3, IsDown: true}, {Id: 4, IsDown: true}}, nil, table.startTime)
	require.Equal(t, map[uint64]Contact{2: ContactUnknown, 3: ContactDown, 4: ContactAlive}, view.Peers)
}

// The nodes 4 and 5 have no replica, so no contact of theirs ever changes.
func TestExclusionOutlastsTheRebootOfEachWitnessInTurn(t *testing.T) {
	runCluster(t, "-----", 3, func(c *testCluster, first *testNode) {
		c.stopForOutage(3)
		for _, nodeID := range []uint64{2, 4, 5, 1} {
			c.reboot(nodeID)
		}
		require.True(t, first.getState().IsCoveredSince(1, 3))
		require.Len(t, first.getState().GetRecord().Exclusions, 1)
	})
}

// A proof needs five of the nine witnesses, and the exclusion can always end with any seven.
func TestRebootedWitnessIsRenewedAtOnce(t *testing.T) {
	runCluster(t, "-----------", 3, func(c *testCluster, first *testNode) {
		c.stopForOutage(3)
		time.Sleep(pollInterval / 2)
		c.stop(4)
		c.nodes[4].marker = &Marker{}
		c.launch(4)
		first.SendControl(4, &pb.ReplicaControl{Kind: &pb.ReplicaControl_StampRequest{StampRequest: first.getState().buildPoll()}})
		synctest.Wait()
		require.Equal(t, c.lastIncarnation, first.getState().findExclusion(3).witnesses.continuityIDs[4])
	})
}

func TestRebootedNodeTellsThoseWhoseWitnessItMayBe(t *testing.T) {
	runCluster(t, "----", 3, func(c *testCluster, _ *testNode) {
		c.stopForOutage(3)
		c.stop(1, 2)
		c.reboot(4)
		c.launch(1)
		time.Sleep(2 * pollInterval)
		require.True(t, c.nodes[4].getState().isConfirmedBy(1, 0))
	})
}

func TestSilentWitnessesWithoutReplicasAreReplaced(t *testing.T) {
	runCluster(t, "---------", 3, func(c *testCluster, first *testNode) {
		c.stopForOutage(3)
		for nodeID := uint64(4); nodeID <= 7; nodeID++ {
			c.stopForOutage(nodeID)
		}
		c.reboot(1)
		require.True(t, first.getState().IsCoveredSince(1, 3))
	})
}

func TestWitnessThatConfirmsLateIsAdded(t *testing.T) {
	runCluster(t, "------", 3, func(c *testCluster, first *testNode) {
		c.stopForOutage(3, 6)
		c.start(6)
		c.stop(5)
		c.reboot(1)
		require.True(t, first.getState().IsCoveredSince(1, 3))
	})
}

func TestNodeThatLosesItsNetworkKeepsItsWitnesses(t *testing.T) {
	runCluster(t, "cbacbacba", 9, func(c *testCluster, first *testNode) {
		c.stopForOutage(3)
		c.stop(6, 9)
		time.Sleep(time.Second)
		c.stopForOutage(2, 5, 8)
		c.stop(1, 4, 7)
		for _, nodeID := range []uint64{1, 4, 7} {
			c.nodes[nodeID].marker = &Marker{}
		}
		c.start(1, 2, 4, 5, 6, 7, 8, 9)
		require.True(t, first.getState().IsCoveredSince(1, 3))
	})
}

func TestNodeWithoutReplicasAnswersAProbeWithAStamp(t *testing.T) {
	runCluster(t, "----", 3, func(c *testCluster, first *testNode) {
		c.stopForOutage(3)
		c.stop(4)
		// A starting node sends its stamp to every node that it knows, unless its directory lists that node as down.
		c.nodes[4].directory = listNodeRecords("----")
		c.nodes[4].directory[0].IsDown = true
		c.start(4)
		require.False(t, first.getState().IsCurrent(c.nodes[4].getState().GetAnswerStamp(1)))
		first.SendControl(4, &pb.ReplicaControl{Kind: &pb.ReplicaControl_FenceProbeNonce{FenceProbeNonce: 1}})
		synctest.Wait()
		require.True(t, first.getState().IsCurrent(c.nodes[4].getState().GetAnswerStamp(1)))
	})
}

func TestLastingOutageCostsNoSavesAndOneUpdateForEachPollInterval(t *testing.T) {
	runCluster(t, "-----", 5, func(c *testCluster, first *testNode) {
		c.stopForOutage(3)
		time.Sleep(pollInterval / 2)
		state, saveCount, updateCount := first.getState(), c.nodes[2].saveCount.Load(), first.updateCount.Load()
		time.Sleep(time.Minute)
		require.Same(t, state, first.getState())
		require.EqualValues(t, time.Minute/idleSaveInterval, c.nodes[2].saveCount.Load()-saveCount, "only the saves of any idle node")
		require.EqualValues(t, time.Minute/pollInterval, first.updateCount.Load()-updateCount)
	})
}

func TestLogFromBeforeAnExclusionIsNotCovered(t *testing.T) {
	runCluster(t, "----", 4, func(c *testCluster, first *testNode) {
		c.stopForOutage(3)
		first.stop()
		first.logPosition--
		c.start(1)
		require.False(t, first.getState().IsCoveredSince(1, 3))
	})
}

// The nodes 2, 4 and 5 store the end of the exclusion, and the nodes 6 to 8 were down at that time.
func TestUnprovenExclusionGetsNoNewWitnesses(t *testing.T) {
	runCluster(t, "--------", 8, func(c *testCluster, first *testNode) {
		c.stopForOutage(3, 6, 7, 8)
		oldRecord := first.record.Load()
		c.start(3)
		c.stop(2, 3, 4, 5)
		c.restore(1, oldRecord)
		c.start(6, 7, 8)
		time.Sleep(2 * exclusionDelay)
		c.reboot(1)
		require.False(t, first.getState().IsCoveredSince(1, 3))
	})
}

func TestRestoredWitnessesProveNothing(t *testing.T) {
	runCluster(t, "----", 4, func(c *testCluster, first *testNode) {
		c.stopForOutage(3)
		records := map[uint64]*pb.LineageRecord{}
		for _, nodeID := range []uint64{1, 2, 4} {
			records[nodeID] = c.nodes[nodeID].record.Load()
		}
		c.start(3)
		c.stop(1, 2, 3, 4)
		for nodeID, record := range records {
			c.nodes[nodeID].record.Store(record)
		}
		c.start(2, 4)
		first.marker = &Marker{}
		c.start(1)
		require.False(t, first.getState().IsCoveredSince(1, 3))
	})
}
