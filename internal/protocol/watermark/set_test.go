package watermark

import (
	"encoding/json"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/position"
)

func newInterval(start, end uint64) position.Interval {
	return position.Interval{Start: position.New(start, nil), End: position.New(end, nil)}
}

// newWatermark describes a read that is sent after every earlier call of Add.
func newWatermark(start, end, recoveryEpoch, version uint64) Watermark {
	return Watermark{Interval: newInterval(start, end), RecoveryEpoch: recoveryEpoch, MinVersion: version,
		HeadPosition: position.New(start, nil), SendTime: time.Now().Add(time.Hour)}
}

func TestSetMatchesAModelOfSinglePositions(t *testing.T) {
	const positionCount = 12
	type model struct {
		isKnown, isRecovered, isRestored bool
		recoveryEpoch                    uint64
	}
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var set Set
		var models [positionCount]model
		for step := range uint64(10) {
			start := random.Uint64N(positionCount)
			end := start + random.Uint64N(positionCount-start+1)
			if random.IntN(4) == 0 {
				set.Remove(newInterval(start, end))
				clear(models[start:end])
				continue
			}
			if random.IntN(4) == 0 {
				set.MarkRestored(newInterval(start, end))
				for i := start; i < end; i++ {
					models[i].isRestored = models[i].isKnown
				}
				continue
			}
			w := newWatermark(start, end, random.Uint64N(10)/9, 1+step)
			for i := start; i < end; i++ {
				m := models[i]
				models[i] = model{
					isKnown: true, recoveryEpoch: w.RecoveryEpoch,
					isRecovered: m.isRecovered || (m.isKnown && m.recoveryEpoch != w.RecoveryEpoch),
					isRestored:  m.isRestored,
				}
			}
			set.Add(w)
		}
		expected, actual := map[uint64]bool{}, map[uint64]bool{}
		for i, m := range models {
			if m.isRecovered || m.isRestored {
				expected[uint64(i)] = m.isRecovered
			}
		}
		for _, rollback := range set.ListRollbacks(position.All()) {
			for i := rollback.Interval.Start.Hash(); i < rollback.Interval.End.Hash(); i++ {
				actual[i] = rollback.Cause == CauseRecovery
			}
		}
		require.Equal(t, expected, actual, "seed %d", seed)
	}
}

func TestStoredSummaryIsBoundedAndFindsRecoveries(t *testing.T) {
	const partitionCount, earlierRecovery = 20_000, 7777
	getWatermark := func(i uint64) Watermark {
		w := newWatermark(i, i+1, 0, 1000+i%13)
		if i == earlierRecovery {
			w.RecoveryEpoch = 9
		}
		return w
	}
	var set, loaded Set
	for i := range uint64(partitionCount) {
		set.Add(getWatermark(i))
	}
	encoded, err := json.Marshal(set.Summarize())
	require.NoError(t, err)
	require.Less(t, len(encoded), 32<<10)
	require.NoError(t, json.Unmarshal(encoded, &loaded))

	loaded.Add(newWatermark(300, 301, 5, 1<<40))
	for i := range uint64(partitionCount) {
		loaded.Add(getWatermark(i))
	}
	require.Equal(t, []Rollback{{newInterval(300, 301), CauseRecovery}}, loaded.ListRollbacks(position.All()))
}

func TestOverlappingStoredEntriesAreRefused(t *testing.T) {
	encoded, err := json.Marshal([]entry{{Interval: newInterval(0, 5)}, {Interval: newInterval(4, 9)}})
	require.NoError(t, err)
	require.ErrorContains(t, json.Unmarshal(encoded, &Set{}), "out of order")
}
