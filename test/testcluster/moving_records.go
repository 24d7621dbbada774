package testcluster

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
)

const (
	// MovingPrefix starts the keys of MovingRecords.
	MovingPrefix    = "moving/"
	moverCount      = 4
	recordsPerMover = 8
)

// MovingRecords keeps moving records between keys. Move N of a mover puts its key N, and then deletes its key N -
// recordsPerMover. Each write waits for the previous one, so a cut has exactly the result of a prefix of those writes.
type MovingRecords struct {
	// moveCounts counts the acknowledged moves of each mover.
	moveCounts [moverCount]atomic.Int64
	// Stop waits for the last moves.
	Stop func()
}

// MoveCounts is the progress of each mover.
type MoveCounts [moverCount]int64

func formatMovingKey(mover int, move int64) string {
	return fmt.Sprintf("%s%d/%d", MovingPrefix, mover, move)
}

// StartMovingRecords returns once every record exists. The timeout of cluster must outlast every fault of the test.
func StartMovingRecords(t *testing.T, cluster *kvclient.Client) *MovingRecords {
	stopCtx, cancel := context.WithCancel(t.Context())
	var movers sync.WaitGroup
	m := &MovingRecords{Stop: func() {
		cancel()
		movers.Wait()
	}}
	t.Cleanup(m.Stop)
	for mover := range moverCount {
		movers.Go(func() {
			ctx := context.WithoutCancel(stopCtx)
			for move := int64(0); stopCtx.Err() == nil; move++ {
				key := []byte(formatMovingKey(mover, move))
				_, err := cluster.Put(ctx, key, key)
				if err == nil && move >= recordsPerMover {
					err = cluster.Delete(ctx, []byte(formatMovingKey(mover, move-recordsPerMover)))
				}
				if !assert.NoError(t, err) {
					return
				}
				m.moveCounts[mover].Add(1)
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	m.WaitForMoves(t)
	return m
}

// CountMoves returns the moves that have been acknowledged.
func (m *MovingRecords) CountMoves() (counts MoveCounts) {
	for mover := range counts {
		counts[mover] = m.moveCounts[mover].Load()
	}
	return counts
}

// WaitForMoves returns once every record has moved twice since the call.
func (m *MovingRecords) WaitForMoves(t testing.TB) {
	for mover, count := range m.CountMoves() {
		WaitUntil(t, "the records have moved", func() bool { return m.moveCounts[mover].Load() > count+2*recordsPerMover })
	}
}

// CheckMovingRecords fails unless those of keys that have MovingPrefix are a state that existed after the moves of minCounts.
func CheckMovingRecords(keys []string, minCounts MoveCounts) error {
	var movesByMover [moverCount]map[int64]bool
	for mover := range movesByMover {
		movesByMover[mover] = map[int64]bool{}
	}
	for _, key := range keys {
		if suffix, isMoving := strings.CutPrefix(key, MovingPrefix); isMoving {
			var mover, move int64
			if _, err := fmt.Sscanf(suffix, "%d/%d", &mover, &move); err != nil {
				return err
			}
			movesByMover[mover][move] = true
		}
	}
	for mover, moveSet := range movesByMover {
		moves := slices.Sorted(maps.Keys(moveSet))
		count := int64(len(moves))
		if count < recordsPerMover || count > recordsPerMover+1 || moves[count-1] != moves[0]+count-1 {
			return fmt.Errorf("mover %d never had the keys %v together: expected %d or %d consecutive ones", mover, moves, recordsPerMover, recordsPerMover+1)
		}
		if moves[0] < minCounts[mover]-recordsPerMover {
			return fmt.Errorf("mover %d has the keys %v, although %d moves were acknowledged before", mover, moves, minCounts[mover])
		}
	}
	return nil
}

// DeleteCuts makes every running or unfinished export lose its cut.
func DeleteCuts(t testing.TB, cluster *kvclient.Client) {
	cuts, err := cluster.ListCuts(t.Context())
	require.NoError(t, err)
	for _, cut := range cuts {
		require.NoError(t, cluster.DeleteCut(t.Context(), cut.ID))
	}
}
