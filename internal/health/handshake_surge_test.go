package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPeerHasAHandshakeSurgeOnlyWhileManyClientsConnectAndForALimitedTime(t *testing.T) {
	const tick = 100 * time.Millisecond
	node, peer, now := NewTracker(1), NewTracker(2), time.Now()
	var sample Sample
	measureSurge := func(handshakesPerTick uint64, duration time.Duration) (surgeDuration time.Duration) {
		for range duration / tick {
			now, sample.ClientHandshakeCount = now.Add(tick), sample.ClientHandshakeCount+handshakesPerTick
			node.Update(now, sample)
			if peer.SetPeerReport(now, 1, node.GetReport()); peer.HasHandshakeSurge(1) {
				surgeDuration += tick
			}
		}
		return surgeDuration
	}
	require.Zero(t, measureSurge(3, time.Minute))
	require.Equal(t, 5*time.Second, measureSurge(100, 5*time.Second))
	require.Equal(t, surgeWindow-tick, measureSurge(0, time.Minute))
	require.Equal(t, maxSurgeDuration, measureSurge(100, time.Minute))
}
