package ratelimit

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWaitInProgressFollowsTheRate(t *testing.T) {
	for newRate, expectedSeconds := range map[float64]float64{10: 10, 1: 91, 90: 2, 0: 1} {
		synctest.Test(t, func(t *testing.T) {
			limiter, startTime := New(10), time.Now()
			time.AfterFunc(time.Second, func() { limiter.SetRate(newRate) })
			require.NoError(t, limiter.Wait(t.Context(), 105, 5))
			assert.InDelta(t, expectedSeconds, time.Since(startTime).Seconds(), 0.001)
		})
	}
}
