package kvclient

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func (d *sequentialDetector) runCall(latency time.Duration) {
	d.addCalls(1)
	time.Sleep(latency)
	d.addCalls(-1)
}

func TestBackToBackCallersAreSequential(t *testing.T) {
	for _, callerCount := range []int{1, 8, 256} {
		synctest.Test(t, func(t *testing.T) {
			var detector sequentialDetector
			var callers sync.WaitGroup
			for range callerCount {
				callers.Go(func() {
					for range 300 {
						detector.runCall(time.Millisecond)
						time.Sleep(100 * time.Microsecond)
					}
				})
			}
			callers.Wait()
			require.True(t, detector.isSequential(), "%d callers", callerCount)
		})
	}
}

func TestIndependentArrivalsAreNotSequential(t *testing.T) {
	for _, rate := range []float64{5, 500, 8000} {
		synctest.Test(t, func(t *testing.T) {
			var detector sequentialDetector
			var calls sync.WaitGroup
			const callCount = 20_000
			random, sequentialCount := rand.New(rand.NewPCG(1, 0)), 0
			for range callCount {
				latency := time.Duration((1 + 5*random.Float64()) * float64(time.Millisecond))
				calls.Go(func() { detector.runCall(latency) })
				time.Sleep(time.Duration(random.ExpFloat64() / rate * float64(time.Second)))
				sequentialCount += toInt(detector.isSequential())
			}
			calls.Wait()
			require.Less(t, sequentialCount, callCount/10, "%v calls/s", rate)
		})
	}
}
