package node

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/telwick/telwick/internal/replication/group"
)

func TestSyncIntervalTakesOnlyTheSlackUnderTheTarget(t *testing.T) {
	for otherP99, expected := range map[time.Duration]time.Duration{
		time.Millisecond: maxSyncInterval, 4 * time.Millisecond: targetWriteLatency - 4*time.Millisecond, 20 * time.Millisecond: minSyncInterval,
	} {
		controller, random := newBatchingController(false), rand.New(rand.NewPCG(1, 0))
		for range 20_000 {
			controller.observeWrite(controller.getSyncInterval().Duration()+time.Duration(random.ExpFloat64()/math.Log(100)*float64(otherP99)), 1)
		}
		require.InDelta(t, expected, controller.getSyncInterval().Duration(), float64(600*time.Microsecond))
		controller.hasIdleCore = true
		require.Zero(t, controller.getSyncInterval())
	}
}

func TestSequentialWritersWaitOnlyWhileTheySaturateTheNode(t *testing.T) {
	controller := newBatchingController(false)
	for _, writerCount := range []int{1, 100, 4} {
		for range 3 * group.TicksPerSecond {
			for range group.TickInterval / time.Millisecond {
				controller.observeWrite(time.Millisecond, writerCount)
			}
			controller.tick()
		}
		require.Equal(t, writerCount == 100, controller.getSequentialSyncInterval() > 0)
	}
}
