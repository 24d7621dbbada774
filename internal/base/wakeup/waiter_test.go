package wakeup_test

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/wakeup"
)

func TestPolledWaiterLosesNoNotificationOrDeadline(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, processorCount := range []int{1, 4} {
		runtime.GOMAXPROCS(processorCount)
		var waiters [2]wakeup.Waiter
		for i := range waiters {
			var err error
			waiters[i], err = wakeup.NewPolledWaiter()
			require.NoError(t, err)
			t.Cleanup(waiters[i].Close)
		}
		const stepCount = 2000
		var step atomic.Int64
		deadline, done := time.Now().Add(time.Minute), make(chan struct{})
		runSteps := func(parity int64) {
			for next := parity; next < stepCount; next += 2 {
				for step.Load() != next {
					waiters[parity].Wait(deadline)
				}
				step.Add(1)
				waiters[1-parity].Notify()
			}
		}
		go func() { runSteps(1); close(done) }()
		runSteps(0)
		<-done
		require.True(t, time.Now().Before(deadline))

		returnCount := 0
		for deadline := time.Now().Add(20 * time.Millisecond); time.Now().Before(deadline); returnCount++ {
			waiters[0].Wait(deadline)
		}
		require.Less(t, returnCount, 5)
	}
}
