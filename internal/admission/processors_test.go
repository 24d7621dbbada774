package admission

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// loadedProcess samples a processorPolicy every 100 ms.
type loadedProcess struct {
	policy      processorPolicy
	now         time.Time
	cpuTime     time.Duration
	isSingle    bool
	changeCount int
}

func (p *loadedProcess) runLoad(usage float64, duration time.Duration, hasSpareLatency bool) (isSingle bool) {
	const interval = 100 * time.Millisecond
	for range duration / interval {
		p.now, p.cpuTime = p.now.Add(interval), p.cpuTime+time.Duration(usage*float64(interval))
		if p.policy.decide(p.now, p.cpuTime, hasSpareLatency) != p.isSingle {
			p.isSingle, p.changeCount = !p.isSingle, p.changeCount+1
		}
	}
	return p.isSingle
}

func TestOnlyASteadyLightLoadGetsOneProcessor(t *testing.T) {
	for usage, expected := range map[float64]bool{0.02: false, 0.15: true, 0.55: true, 0.7: false, 4: false} {
		process := loadedProcess{now: time.Unix(1e9, 0)}
		require.False(t, process.runLoad(usage, time.Second, true), "usage %v", usage)
		require.Equal(t, expected, process.runLoad(usage, time.Minute, true), "usage %v", usage)
		require.LessOrEqual(t, process.changeCount, 1, "usage %v", usage)
	}
}

func TestAllProcessorsReturnForLoadOrLatency(t *testing.T) {
	process := loadedProcess{now: time.Unix(1e9, 0)}
	require.True(t, process.runLoad(0.3, 5*time.Second, true))
	require.True(t, process.runLoad(1, 100*time.Millisecond, true), "after one busy sample")
	require.True(t, process.runLoad(0.7, time.Minute, true), "between maxLightUsage and maxSingleUsage")

	require.True(t, process.runLoad(0.15, time.Second, true))
	require.False(t, process.runLoad(1, 400*time.Millisecond, true), "on a full core")

	require.True(t, process.runLoad(0.3, 5*time.Second, true))
	require.False(t, process.runLoad(0.3, 100*time.Millisecond, false), "without spare latency")
	require.False(t, process.runLoad(0.3, lightDuration/2, true), "before lightDuration")
}

func TestSchedulerChangesAndRestoresTheProcessorCount(t *testing.T) {
	const count = 3
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(count))
	scheduler := New(Config{OwnsRuntime: true, YieldsToNetwork: true, WorkerCount: 2})
	waitForCount := func(expected int) {
		require.Eventually(t, func() bool { return runtime.GOMAXPROCS(0) == expected }, time.Minute, time.Millisecond)
		require.Equal(t, expected == 1, scheduler.timeSlicer.processors.isLimited())
		require.Equal(t, expected > 1, scheduler.HasSeveralProcessors())
	}
	scheduler.processors.setLimited(true)
	waitForCount(1)
	scheduler.AdjustProcessors(false)
	waitForCount(count)
	scheduler.processors.setLimited(true)
	waitForCount(1)
	scheduler.Close()
	scheduler.processors.apply()
	require.Equal(t, count, runtime.GOMAXPROCS(0))
}
