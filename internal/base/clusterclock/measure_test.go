package clusterclock

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A mock node is its clock's offset, or one of these.
const (
	silentNode time.Duration = math.MinInt64 + iota
	deadNode
)

func TestMeasure(t *testing.T) {
	const roundTrip, hour = 10 * time.Millisecond, time.Hour
	for name, test := range map[string]struct {
		nodes                    []time.Duration
		expectedOffset, duration time.Duration
		callCount                int64
		isMinority               bool
	}{
		"one wrong clock":        {nodes: []time.Duration{hour, 0, 0}, duration: roundTrip, callCount: 3},
		"wrong local clock":      {nodes: []time.Duration{0, hour, hour}, expectedOffset: hour, duration: roundTrip, callCount: 3},
		"silent node":            {nodes: []time.Duration{silentNode, hour, hour}, expectedOffset: hour, duration: roundTrip, callCount: 3},
		"tie with a fast clock":  {nodes: []time.Duration{silentNode, hour, 0}, duration: hedgeDelay, callCount: 3},
		"tie with a slow clock":  {nodes: []time.Duration{deadNode, -hour, 0}, duration: roundTrip, callCount: 3},
		"minority":               {nodes: []time.Duration{silentNode, silentNode, hour}, expectedOffset: hour, duration: minorityTimeout + hedgeDelay, callCount: 3, isMinority: true},
		"600 nodes":              {nodes: append([]time.Duration{-hour, silentNode}, slices.Repeat([]time.Duration{hour}, 598)...), expectedOffset: hour, duration: roundTrip, callCount: 5},
		"first nodes are dead":   {nodes: []time.Duration{deadNode, deadNode, deadNode, hour, 0, hour, hour}, expectedOffset: hour, duration: roundTrip, callCount: 7},
		"first nodes are silent": {nodes: []time.Duration{silentNode, silentNode, silentNode, hour, hour, hour, 0}, expectedOffset: hour, duration: hedgeDelay + roundTrip, callCount: 6},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var callCount atomic.Int64
				startTime := time.Now()
				clock, hasMajority, err := Measure(t.Context(), StartAt(startTime), test.nodes, func(ctx context.Context, node time.Duration) (time.Time, error) {
					switch callCount.Add(1); node {
					case silentNode:
						<-ctx.Done()
						return time.Time{}, ctx.Err()
					case deadNode:
						return time.Time{}, errors.New("connection refused")
					}
					nodeTime := time.Now().Add(node + roundTrip/3)
					time.Sleep(roundTrip)
					return nodeTime, nil
				})
				require.NoError(t, err)
				require.Equal(t, !test.isMinority, hasMajority)
				require.Equal(t, test.duration, time.Since(startTime))
				require.Equal(t, test.callCount, callCount.Load())
				earliest, latest := clock.GetBounds(time.Now())
				require.WithinRange(t, time.Now().Add(test.expectedOffset), earliest, latest)
				require.LessOrEqual(t, latest.Sub(earliest), 2*roundTrip)
			})
		})
	}
}
