package tokenbucket

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleTimeAllowsOnlyOneBurst(t *testing.T) {
	bucket, now := New(1000, time.Second), time.Now()
	require.Zero(t, bucket.Reserve(now, 3000))
	require.Equal(t, 2*time.Second, bucket.Reserve(now, 500))
	require.Equal(t, 1500*time.Millisecond, bucket.GetDelay(now.Add(time.Second)))
	bucket.Take(now.Add(time.Hour), 2000)
	require.Equal(t, time.Second, bucket.GetDelay(now.Add(time.Hour)))
}

func TestZeroRateAdmitsNothingAndInfiniteRateCancelsDebt(t *testing.T) {
	bucket, now := New(0, time.Second), time.Now()
	require.Equal(t, maxDelay, bucket.Reserve(now, 1<<30))
	bucket.SetRate(math.Inf(1))
	require.Zero(t, bucket.Reserve(now, 1<<30))
	require.Zero(t, bucket.GetDelay(now))
	bucket.SetRate(1)
	require.Zero(t, bucket.GetDelay(now))
}
