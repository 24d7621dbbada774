package transport_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/simnet"
)

func (s *simulation) setDelay(delay time.Duration) {
	s.SetConditions(simnet.Conditions{MinDelay: delay, MaxDelay: delay})
}

func TestPongReportsTheTimeOfItsPing(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		pingNextPeer := func() []bool {
			isSent, hasPeer := s.first.PingNextPeer()
			return []bool{isSent, hasPeer}
		}
		require.Equal(t, []bool{false, false}, pingNextPeer(), "before the first connection")
		s.setDelay(10 * time.Millisecond)
		s.flushFor(1500 * time.Millisecond)
		pingTime := time.Now()
		require.Equal(t, []bool{true, true}, pingNextPeer())
		time.Sleep(15 * time.Millisecond)
		require.Equal(t, []bool{false, true}, pingNextPeer(), "while the ping is unanswered")
		require.Less(t, *s.first.answeredPingTime.Load(), pingTime)
		time.Sleep(50 * time.Millisecond)
		require.Equal(t, pingTime, *s.first.answeredPingTime.Load())
	})
}

func TestProbeInFlightIsNoUnansweredPing(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.flushFor(500 * time.Millisecond)
		isUnanswered := func() bool {
			s.first.PingNextPeer()
			result, _ := s.first.Ping(2)
			s.flushFor(50 * time.Millisecond)
			return result
		}
		require.False(t, isUnanswered())
		require.False(t, isUnanswered())
		s.Block("n2", "n1")
		isUnanswered()
		require.True(t, isUnanswered())
	})
}
