package health

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// diskSize has a reserve of 200 bytes.
const diskSize = 1000

var (
	testPartition = pb.NewDescriptor(2, position.All(), []uint64{1, 2, 3})

	normalSample   = Sample{DiskTotalBytes: diskSize, DiskFreeBytes: 500}
	lowSample      = Sample{DiskTotalBytes: diskSize, DiskFreeBytes: 299}
	fullSample     = Sample{DiskTotalBytes: diskSize, DiskFreeBytes: 199}
	criticalSample = Sample{DiskTotalBytes: diskSize, DiskFreeBytes: 99}
	busySample     = Sample{SyncLatency: 15 * time.Millisecond}
	slowSample     = Sample{SyncLatency: 80 * time.Millisecond}
	blockedSample  = Sample{BlockedNodeIDs: []uint64{7}}
)

func withSilentPeer(sample Sample, nodeID uint64, silence time.Duration) Sample {
	sample.PeerCount, sample.SuspectedPeers = 2, []SuspectedPeer{{nodeID, silence}}
	return sample
}

// testCluster holds the trackers of the nodes 1, 2 and so on.
type testCluster struct {
	now      time.Time
	trackers []*Tracker
}

// run gives each node its sample for duration, and exchanges the reports.
func (c *testCluster) run(duration time.Duration, samples ...Sample) *testCluster {
	for len(c.trackers) < len(samples) {
		c.trackers = append(c.trackers, NewTracker(uint64(len(c.trackers)+1)))
	}
	for endTime := c.now.Add(duration); c.now.Before(endTime); {
		c.now = c.now.Add(100 * time.Millisecond)
		for i, tracker := range c.trackers {
			tracker.Update(c.now, samples[i])
			for _, peer := range c.trackers {
				if peer != tracker {
					peer.SetPeerReport(c.now, tracker.nodeID, tracker.GetReport())
				}
			}
		}
	}
	return c
}

func (c *testCluster) listBetterLeaders(leaderID uint64) (nodeIDs []uint64) {
	for nodeID := uint64(1); nodeID <= 3; nodeID++ {
		if leader := c.trackers[leaderID-1]; leader.MayHaveBetterLeader() && leader.IsBetterLeader(testPartition, nodeID, leaderID) {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	return nodeIDs
}

func TestLeadershipMovesOnlyToAHealthierNode(t *testing.T) {
	for name, test := range map[string]struct {
		samples  []Sample
		expected []uint64
	}{
		"slow leader":                {[]Sample{slowSample, busySample, normalSample}, []uint64{3}},
		"overloaded leader":          {[]Sample{{IsThrottled: true, HasWaitingWrites: true}, {IsThrottled: true}, normalSample}, []uint64{3}},
		"slow cluster":               {[]Sample{slowSample, slowSample, busySample}, nil},
		"first node to recover":      {[]Sample{slowSample, slowSample, normalSample}, nil},
		"first node with space":      {[]Sample{fullSample, fullSample, normalSample}, nil},
		"slow leader, down follower": {[]Sample{withSilentPeer(slowSample, 2, time.Minute), normalSample, withSilentPeer(normalSample, 2, time.Minute)}, nil},
		"full leader":                {[]Sample{fullSample, slowSample, criticalSample}, []uint64{2}},
		"full cluster":               {[]Sample{fullSample, fullSample, fullSample}, nil},
		"blocked leader":             {[]Sample{blockedSample, busySample, blockedSample}, []uint64{2}},
		"stalled leader":             {[]Sample{{SyncLatency: time.Second}, slowSample, fullSample}, []uint64{2, 3}},
		"cut link": {[]Sample{withSilentPeer(normalSample, 2, time.Minute), withSilentPeer(normalSample, 1, time.Minute), normalSample},
			[]uint64{3}},
		"briefly silent peer": {[]Sample{withSilentPeer(normalSample, 2, time.Second), normalSample, normalSample}, nil},
		"down follower":       {[]Sample{withSilentPeer(normalSample, 2, time.Minute), normalSample, withSilentPeer(normalSample, 2, time.Second)}, nil},
	} {
		assert.Equal(t, test.expected, new(testCluster).run(6*time.Second, test.samples...).listBetterLeaders(1), name)
	}
}

func TestWorseFaultOfASlowNodeWaitsForTheReportsOfItsPeers(t *testing.T) {
	slowFullSample := fullSample
	slowFullSample.SyncLatency = slowSample.SyncLatency
	c := new(testCluster).run(6*time.Second, slowSample, slowSample, slowSample)
	assert.Empty(t, c.run(settleDuration/2, slowFullSample, slowSample, slowSample).listBetterLeaders(1))
	assert.Equal(t, []uint64{2, 3}, c.run(settleDuration, slowFullSample, slowSample, slowSample).listBetterLeaders(1))
}

func TestLeadershipNeverMovesInACycle(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		samples := rapid.SliceOfN(rapid.SampledFrom([]Sample{normalSample, busySample, slowSample, fullSample, criticalSample, blockedSample}),
			3, 3).Draw(t, "samples")
		for i := range samples {
			if peerID := rapid.Uint64Range(1, 3).Draw(t, "silent peer"); peerID != uint64(i+1) {
				samples[i] = withSilentPeer(samples[i], peerID, time.Duration(rapid.IntRange(1, 5).Draw(t, "seconds"))*time.Second)
			}
		}
		c, leaderID := new(testCluster).run(6*time.Second, samples...), uint64(1)
		for transferCount := 0; len(c.listBetterLeaders(leaderID)) > 0; transferCount++ {
			require.Less(t, transferCount, 2)
			leaderID = rapid.SampledFrom(c.listBetterLeaders(leaderID)).Draw(t, "leader")
		}
	})
}

func TestSlownessNeedsSecondsAndOutlastsItsCause(t *testing.T) {
	c := new(testCluster).run(time.Second, normalSample)
	isDiskSlowAfter := func(duration time.Duration, sample Sample) bool {
		return c.run(duration, sample).trackers[0].GetReport().IsDiskSlow
	}
	assert.False(t, isDiskSlowAfter(2*time.Second, slowSample))
	assert.False(t, isDiskSlowAfter(2*time.Second, normalSample))
	assert.True(t, isDiskSlowAfter(4*time.Second, slowSample))
	assert.True(t, isDiskSlowAfter(slowDuration-time.Second, normalSample))
	assert.False(t, isDiskSlowAfter(2*time.Second, normalSample))
}

func TestLeadershipMovesAfterASharedSlowdownOnlyFromANodeThatIsSlowAgain(t *testing.T) {
	runSlowdown := func() *testCluster {
		return new(testCluster).run(10*time.Second, slowSample, slowSample, slowSample).run(slowDuration/2, slowSample, normalSample, normalSample)
	}
	const remainingDuration = slowDuration/2 + 2*time.Second
	assert.Equal(t, []uint64{2, 3}, runSlowdown().run(remainingDuration, slowSample, normalSample, normalSample).listBetterLeaders(1))

	c := runSlowdown().run(remainingDuration, normalSample, normalSample, normalSample)
	require.True(t, c.trackers[0].GetReport().IsDiskSlow)
	assert.Empty(t, c.listBetterLeaders(1))
	assert.Equal(t, []uint64{2, 3}, c.run(4*time.Second, slowSample, normalSample, normalSample).listBetterLeaders(1))
}

func TestOnlyAnOutlierLagsAndHandsOverWithinHalfASecond(t *testing.T) {
	newSample := func(milliseconds int) Sample {
		return Sample{HasSynced: true, LatestSyncLatency: time.Duration(milliseconds) * time.Millisecond}
	}
	quickSample := newSample(1)
	for name, test := range map[string]struct {
		latencies [3]int
		duration  time.Duration
		expected  []uint64
	}{
		"outlier":               {[3]int{20, 1, 1}, 400 * time.Millisecond, []uint64{2, 3}},
		"brief stall":           {[3]int{200, 1, 1}, 300 * time.Millisecond, nil},
		"below the threshold":   {[3]int{9, 1, 1}, time.Second, nil},
		"similar peers":         {[3]int{12, 8, 5}, time.Second, nil},
		"a second slow replica": {[3]int{200, 20, 1}, time.Second, nil},
	} {
		c := new(testCluster).run(time.Minute, quickSample, quickSample, quickSample)
		c.run(test.duration, newSample(test.latencies[0]), newSample(test.latencies[1]), newSample(test.latencies[2]))
		assert.Equal(t, test.expected, c.listBetterLeaders(1), name)
		assert.Empty(t, FindNodeProblems(1, c.trackers[0].GetReport()), name)
		assert.False(t, c.run(lagDuration+time.Second, quickSample, quickSample, quickSample).trackers[0].IsDegraded(1), name)
	}
}

func TestPeersWhoseLastSyncsWereQuickByChanceMakeNoOutlier(t *testing.T) {
	newSample := func(latency time.Duration) Sample {
		return Sample{SyncLatency: latency, HasSynced: true, LatestSyncLatency: latency}
	}
	usual, quick := newSample(15*time.Millisecond), newSample(time.Millisecond)
	c := new(testCluster).run(time.Minute, usual, usual, usual).run(peakDuration-time.Second, usual, quick, quick)
	assert.False(t, c.trackers[0].IsDegraded(1))
	assert.True(t, c.run(peakDuration+5*time.Second, usual, quick, quick).trackers[0].GetReport().IsDiskSlow)
}

func TestBacklogMakesANodeBusy(t *testing.T) {
	for _, sample := range []Sample{{IsThrottled: true}, {HasLateRewrites: true}} {
		c := new(testCluster).run(time.Second, sample)
		assert.True(t, c.run(busyDuration-time.Second, normalSample).trackers[0].GetReport().IsBusy)
		assert.False(t, c.run(2*time.Second, normalSample).trackers[0].GetReport().IsBusy)
	}
}

func TestSpaceLevelHasHysteresis(t *testing.T) {
	var level pb.DiskSpace
	var actual []pb.DiskSpace
	for _, freeBytes := range []uint64{300, 200, 199, 224, 99, 124, 125, 225, 324, 325} {
		level = classifySpace(level, diskSize, freeBytes)
		actual = append(actual, level)
	}
	assert.Equal(t, []pb.DiskSpace{0, 1, 2, 2, 3, 3, 2, 1, 1, 0}, actual)
	assert.Zero(t, classifySpace(level, 0, 0), "a file system without a size")
}

func TestPutsContinueOnlyIfAFullVoterCanBeReplaced(t *testing.T) {
	for name, test := range map[string]struct {
		samples  []Sample
		expected PutDecision
	}{
		"low follower":                 {[]Sample{normalSample, lowSample, normalSample}, PutDecision{}},
		"full follower of three nodes": {[]Sample{normalSample, fullSample, normalSample}, PutDecision{FullNodeID: 2}},
		"full follower, low spare":     {[]Sample{normalSample, fullSample, normalSample, lowSample}, PutDecision{FullNodeID: 2}},
		"full follower and a spare":    {[]Sample{normalSample, fullSample, normalSample, normalSample}, PutDecision{}},
		"full node without a replica":  {[]Sample{lowSample, lowSample, lowSample, fullSample}, PutDecision{}},
		"critical follower":            {[]Sample{normalSample, criticalSample, normalSample, normalSample}, PutDecision{SuspendedNodeIDs: []uint64{2}}},
		"critical leader":              {[]Sample{criticalSample, normalSample, normalSample, normalSample}, PutDecision{FullNodeID: 1}},
		"critical follower is needed for the quorum": {
			[]Sample{withSilentPeer(normalSample, 3, time.Second), criticalSample, normalSample, normalSample, normalSample}, PutDecision{FullNodeID: 2},
		},
	} {
		assert.Equal(t, test.expected, new(testCluster).run(time.Second, test.samples...).trackers[0].DecidePuts(testPartition), name)
	}
}

func TestPutsOfFiveVotersContinueOnlyIfAFullVoterCanBeReplaced(t *testing.T) {
	partition := pb.NewDescriptor(2, position.All(), []uint64{1, 2, 3, 4, 5})
	besideDownVoter := withSilentPeer(normalSample, 5, time.Second)
	for name, test := range map[string]struct {
		// firstSamples is followed by normalSample, up to nodeCount.
		firstSamples []Sample
		nodeCount    int
		expected     PutDecision
	}{
		"full follower of five nodes":           {[]Sample{normalSample, fullSample}, 5, PutDecision{FullNodeID: 2}},
		"full follower and a spare":             {[]Sample{normalSample, fullSample}, 6, PutDecision{}},
		"critical follower beside a down voter": {[]Sample{besideDownVoter, criticalSample}, 7, PutDecision{SuspendedNodeIDs: []uint64{2}}},
		"two critical followers":                {[]Sample{normalSample, criticalSample, criticalSample}, 7, PutDecision{SuspendedNodeIDs: []uint64{2, 3}}},
		"one of them is needed for the quorum":  {[]Sample{besideDownVoter, criticalSample, criticalSample}, 8, PutDecision{FullNodeID: 2}},
		"critical leader and follower":          {[]Sample{criticalSample, criticalSample}, 7, PutDecision{FullNodeID: 1}},
	} {
		samples := slices.Concat(test.firstSamples, slices.Repeat([]Sample{normalSample}, test.nodeCount-len(test.firstSamples)))
		assert.Equal(t, test.expected, new(testCluster).run(time.Second, samples...).trackers[0].DecidePuts(partition), name)
	}
}

func TestReachabilityFollowsRepeatedMajorities(t *testing.T) {
	var r Reachability
	for i, round := range []struct {
		failedNodeIDs []uint64
		successCount  int
		expected      []uint64
	}{
		{[]uint64{2}, 0, nil}, {[]uint64{2}, 1, nil}, {[]uint64{2}, 0, nil}, {nil, 0, nil}, {[]uint64{2, 3}, 1, []uint64{2, 3}},
		{nil, 3, []uint64{2, 3}}, {nil, 3, []uint64{2, 3}}, {nil, 3, nil},
	} {
		r.AddRound(round.failedNodeIDs, round.successCount)
		assert.Equal(t, round.expected, r.ListBlockedNodeIDs(), "round %d", i)
	}
}
