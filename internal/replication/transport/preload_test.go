package transport_test

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/replication/transport"
)

func newRandomValue(size int) []byte {
	value := make([]byte, size)
	_, _ = rand.Read(value)
	return value
}

func TestEntryArrivesWholeAtEveryStageOfItsPreload(t *testing.T) {
	for name, beforeEntry := range map[string]func(s *simulation, release func()){
		"unacknowledged": func(*simulation, func()) {},
		"partial":        func(*simulation, func()) { time.Sleep(10 * time.Millisecond) },
		"complete":       func(s *simulation, _ func()) { s.flushFor(time.Second) },
		"released":       func(s *simulation, release func()) { s.flushFor(time.Second); release() },
		"reconnected": func(s *simulation, _ func()) {
			s.flushFor(time.Second)
			s.ResetConnections("n2")
			s.flushFor(time.Second)
		},
	} {
		runSimulation(t, func(t *testing.T, s *simulation) {
			s.flushFor(time.Second)
			for _, otherSize := range []int{0, 30, 100 << 10} {
				value, ended := newRandomValue(1<<20), wakeup.NewSignal()
				release := s.first.Preload(2, 7, value, ended.Notify)
				beforeEntry(s, release)
				e, expected := newAppend(7, 1, 0), slices.Concat(newRandomValue(otherSize), value, newRandomValue(otherSize))
				e.Raft.Entries[0].Data = bytes.Clone(expected)
				require.True(t, s.first.Send(2, e))
				s.first.Flush(2)
				require.True(t, bytes.Equal(expected, (<-s.second.envelopes).Raft.Entries[0].Data), name)
				require.True(t, bytes.Equal(expected, e.Raft.Entries[0].Data), name)
				release()
				require.Len(t, ended, 1, name)
			}
		})
	}
}

func TestPreloadedEntryDelaysNoLaterEnvelopeAndItsMemoryIsBounded(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.flushFor(time.Second)
		value := newRandomValue(transport.DefaultMemory / 5)
		preload := func(partitionID uint64) (release func()) {
			ended := wakeup.NewSignal()
			release = s.first.Preload(2, partitionID, value, ended.Notify)
			<-ended
			return release
		}
		// The small envelope of another partition passes one that is fragmented.
		isPreloadUsed := func() bool {
			defer preload(7)()
			e := newAppend(7, 1, 0)
			e.Raft.Entries[0].Data = value
			require.True(t, s.first.Send(2, e) && s.first.Send(2, newAppend(8, 1, 1)))
			s.first.Flush(2)
			first, _ := <-s.second.envelopes, <-s.second.envelopes
			return first.PartitionID == 7
		}
		require.True(t, isPreloadUsed())
		preload(1)
		release := preload(2)
		require.False(t, isPreloadUsed())
		release()
		require.True(t, isPreloadUsed())
		require.Zero(t, s.first.disconnectCount.Load())
	})
}
