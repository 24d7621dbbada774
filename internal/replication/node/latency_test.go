package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWriteP99ForgetsOldWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &Node{metrics: newMetrics(nil)}
		require.Zero(t, n.GetWriteP99())
		for _, seconds := range []float64{0.2, 0.0018} {
			for range 100 {
				n.metrics.writeSeconds.Observe(seconds)
			}
			time.Sleep(latencyWindowSize)
			require.InEpsilon(t, seconds, n.GetWriteP99(), 0.3)
		}
		time.Sleep(latencyWindowSize)
		require.Zero(t, n.GetWriteP99())
	})
}
