package writepolicy

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// queueModel is one leader with Poisson arrivals. It proposes once a cycle, its disk runs one sync at a time, and
// an unpaced load fills its bandwidth as far as the decision allows.
type queueModel struct {
	target, roundTripTime, meanSyncTime time.Duration
	// bulkCapacity is in bytes per second; 0 means that there is no load.
	bulkCapacity float64
	// tailShare of the syncs take tailTime more.
	tailShare float64
	tailTime  time.Duration
	// sendWaitShare is the share of the time for which bulk data waits for the link.
	sendWaitShare float64
}

type modelResult struct {
	p99            time.Duration
	syncsPerWrite  float64
	meanBulkRate   float64
	meanWindowSize float64
}

func (m queueModel) run() (result modelResult) {
	const writeRate, writeCount, warmUpCount = 1500, 90_000, 30_000
	controller, random, now := NewController(), rand.New(rand.NewPCG(1, 2)), time.Unix(1e9, 0)
	var cycleStart, syncStart, syncEnd time.Time
	var latencies []time.Duration
	startTime := now
	for index := range writeCount {
		now = now.Add(scale(time.Second, random.ExpFloat64()/writeRate))
		decision := controller.ComputeDecision(now, Load{Target: m.target, HasWaitingBulkWrites: m.bulkCapacity > 0, SendWaitTime: scale(now.Sub(startTime), m.sendWaitShare)})
		if syncStart.Before(now) {
			slowdown := 1.0
			if m.bulkCapacity > 0 {
				slowdown = 1 / max(1-decision.BulkBytesPerSecond/m.bulkCapacity, 0.01)
			}
			cycleStart = now
			if decision.CyclePeriod > 0 {
				cycleStart = now.Truncate(decision.CyclePeriod).Add(decision.CyclePeriod)
			}
			syncStart = slices.MaxFunc([]time.Time{cycleStart, syncEnd}, time.Time.Compare)
			syncEnd = syncStart.Add(scale(m.meanSyncTime, slowdown*(0.5+random.ExpFloat64()/2)))
			if m.tailShare > 0 && random.Float64() < m.tailShare {
				syncEnd = syncEnd.Add(m.tailTime)
			}
			result.syncsPerWrite += 1.0 / writeCount
		}
		latency := syncEnd.Sub(now) + m.roundTripTime
		controller.ObserveWrite(now, latency, max(cycleStart.Sub(now), 0))
		if index >= warmUpCount {
			latencies = append(latencies, latency)
			result.meanBulkRate += decision.BulkBytesPerSecond / (writeCount - warmUpCount)
			result.meanWindowSize += decision.BulkWindowSize / (writeCount - warmUpCount)
		}
	}
	slices.Sort(latencies)
	result.p99 = latencies[len(latencies)*99/100]
	return result
}

func TestBatchingTakesTheLatencyThatIsLeftUnderTheTarget(t *testing.T) {
	for _, model := range []queueModel{
		{target: DefaultTarget, meanSyncTime: time.Millisecond, roundTripTime: time.Millisecond},
		{target: 4 * time.Millisecond, meanSyncTime: 400 * time.Microsecond, roundTripTime: 400 * time.Microsecond},
		{target: 40 * time.Millisecond, meanSyncTime: 4 * time.Millisecond, roundTripTime: 4 * time.Millisecond},
	} {
		actual := model.run()
		assert.Less(t, actual.p99, scale(model.target, cycleShare), "%+v", model)
		assert.Greater(t, actual.p99, scale(model.target, leaderShare), "%+v", model)
		model.target = 0
		undelayed := model.run()
		assert.Less(t, actual.syncsPerWrite, 0.6*undelayed.syncsPerWrite, "%+v", model)
		assert.Less(t, undelayed.p99, actual.p99, "%+v", model)
	}
}

func TestOnlyABusyLinkShortensTheCycle(t *testing.T) {
	model := queueModel{target: DefaultTarget, meanSyncTime: 500 * time.Microsecond, roundTripTime: 1700 * time.Microsecond, sendWaitShare: 0.3}
	assert.Greater(t, model.run().p99, scale(DefaultTarget, leaderShare))
	model.sendWaitShare = 0.8
	assert.Less(t, model.run().p99, scale(DefaultTarget, leaderShare))
}

func TestUnreachableTargetCostsNoFurtherSyncs(t *testing.T) {
	near := queueModel{target: DefaultTarget, meanSyncTime: 200 * time.Microsecond}
	distant := near
	distant.roundTripTime = 80 * time.Millisecond
	assert.InEpsilon(t, near.run().syncsPerWrite, distant.run().syncsPerWrite, 0.02)
}

func TestLoadGetsTheCapacityThatWritesLeave(t *testing.T) {
	const capacity = 100 << 20
	for _, target := range []time.Duration{0, DefaultTarget} {
		actual := queueModel{target: target, meanSyncTime: 500 * time.Microsecond, bulkCapacity: capacity}.run()
		assert.InEpsilon(t, scale(DefaultTarget, leaderShare), actual.p99, 0.05, "target %v", target)
		assert.Greater(t, actual.meanBulkRate, 0.4*capacity, "target %v", target)
	}
}

func TestLoadBetweenZonesHasARoundTripInFlight(t *testing.T) {
	const capacity, roundTripTime = 100 << 20, 80 * time.Millisecond
	actual := queueModel{target: DefaultTarget, meanSyncTime: 500 * time.Microsecond, roundTripTime: roundTripTime, bulkCapacity: capacity}.run()
	assert.Greater(t, actual.meanWindowSize/roundTripTime.Seconds(), 0.4*capacity)
}

func TestBacklogSlowsALoadOnlyBesideOtherWrites(t *testing.T) {
	controller, now, load := NewController(), time.Unix(1e9, 0), Load{Target: DefaultTarget, HasWaitingBulkWrites: true, IsBacklogged: true}
	assert.EqualValues(t, maxBulkRate, controller.ComputeDecision(now, load).BulkBytesPerSecond)
	controller.ObserveWrite(now, time.Millisecond, 0)
	assert.EqualValues(t, backlogBulkRate, controller.ComputeDecision(now, load).BulkBytesPerSecond)
	assert.EqualValues(t, maxBulkRate, controller.ComputeDecision(now.Add(historyDuration), load).BulkBytesPerSecond)
}

func TestLatencyIsSpareOnlyWhileFewWritesAreSlow(t *testing.T) {
	controller, now, load := NewController(), time.Unix(1e9, 0), Load{Target: DefaultTarget}
	runWrites := func(slowPeriod int) Decision {
		for index := range 20_000 {
			now = now.Add(time.Millisecond)
			latency := time.Millisecond
			if index%slowPeriod == 0 {
				latency = DefaultTarget
			}
			controller.ObserveWrite(now, latency, 0)
			controller.ComputeDecision(now, load)
		}
		return controller.ComputeDecision(now, load)
	}
	assert.False(t, runWrites(50).HasSpareLatency)
	assert.True(t, runWrites(200).HasSpareLatency)
	assert.False(t, controller.ComputeDecision(now, Load{}).HasSpareLatency, "with a target of 0")
	assert.False(t, controller.ComputeDecision(now, Load{Target: DefaultTarget, HasWaitingBulkWrites: true}).HasSpareLatency, "beside a load")
}

func TestSlowerCommitsShortenTheCycle(t *testing.T) {
	for _, syncTime := range []time.Duration{500 * time.Microsecond, 2 * time.Millisecond} {
		actual := queueModel{target: DefaultTarget, meanSyncTime: syncTime, roundTripTime: 500 * time.Microsecond}.run()
		assert.Less(t, actual.p99, DefaultTarget, "sync time %v", syncTime)
	}
}

func TestTailOfTheCommitsShortensTheCycleButAStallDoesNot(t *testing.T) {
	model := queueModel{target: DefaultTarget, meanSyncTime: 500 * time.Microsecond, roundTripTime: 500 * time.Microsecond}
	undisturbed := model.run()
	model.tailShare, model.tailTime = 0.05, 4*time.Millisecond
	assert.Less(t, model.run().p99, scale(DefaultTarget, cycleShare))
	model.tailShare, model.tailTime = 0.0005, 100*time.Millisecond
	assert.InEpsilon(t, undisturbed.syncsPerWrite, model.run().syncsPerWrite, 0.05)
}
