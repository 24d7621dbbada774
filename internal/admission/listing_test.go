package admission

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestListingDoesNotWaitForARunningSlice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestScheduler(t, Config{WorkerCount: 1})
		var slices sync.WaitGroup
		defer slices.Wait()
		for range 3 {
			slices.Go(func() { _ = s.Run(t.Context(), ClassPage, func() { time.Sleep(20 * time.Millisecond) }) })
		}
		for range 5 {
			time.Sleep(9 * time.Millisecond)
			startTime := time.Now()
			require.NoError(t, s.Run(t.Context(), ClassListing, func() { time.Sleep(200 * time.Microsecond) }))
			require.Equal(t, 200*time.Microsecond, time.Since(startTime))
		}
	})
}

func TestUnpacedListingsGetTheShareOfOneClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestScheduler(t, Config{WorkerCount: 1})
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		var callers sync.WaitGroup
		for range 7 {
			for class, duration := range map[Class]time.Duration{ClassPage: 3 * time.Millisecond, ClassRepair: time.Millisecond, ClassListing: 200 * time.Microsecond} {
				callers.Go(func() {
					for ctx.Err() == nil {
						_ = s.Run(ctx, class, func() { time.Sleep(duration) })
					}
				})
			}
		}
		callers.Wait()
		busyTimes := s.GetStats().BusyTimes
		require.InEpsilon(t, busyTimes[ClassPage], busyTimes[ClassListing], 0.05)
		require.InEpsilon(t, busyTimes[ClassPage], busyTimes[ClassRepair], 0.05)
	})
}

func TestListingsYieldOnlyBeyondTheirForegroundShare(t *testing.T) {
	const sliceTime, duration = 500 * time.Microsecond, 2 * time.Second
	for pause, expectedShare := range map[time.Duration]float64{0: foregroundListingShare, 19 * sliceTime: 0.05} {
		synctest.Test(t, func(t *testing.T) {
			s, yieldCount := newTestScheduler(t, Config{WorkerCount: 1}), 0
			s.timeSlicer = &timeSlicer{yield: func() { yieldCount++ }}
			var foregroundTime time.Duration
			for startTime := time.Now(); time.Since(startTime) < duration; time.Sleep(pause) {
				if s.IsForeground(ClassListing) {
					foregroundTime += sliceTime
				}
				require.NoError(t, s.Run(t.Context(), ClassListing, func() { time.Sleep(sliceTime) }))
				require.False(t, s.IsForeground(ClassPage))
			}
			require.LessOrEqual(t, foregroundTime.Seconds()/duration.Seconds(), 1.05*expectedShare)
			require.Equal(t, pause == 0, yieldCount > 0)
		})
	}
}
