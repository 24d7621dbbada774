package watermark

import (
	"encoding/json"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/position"
)

func newHeadWatermark(interval position.Interval, branchID, version uint64) Watermark {
	return Watermark{Interval: interval, HeadPosition: interval.Start, Head: Head{branchID, version}, IsHeadShared: true, SendTime: time.Now()}
}

func TestHeadNeedsVerificationUnlessItsBranchGoesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var set Set
		concurrent := newHeadWatermark(position.All(), 1, 5)
		set.AddHead(newHeadWatermark(position.All(), 1, 10))
		time.Sleep(time.Millisecond)
		for name, test := range map[string]struct {
			w             Watermark
			expectedCount int
		}{
			"a later version":       {newHeadWatermark(position.All(), 1, 11), 0},
			"a concurrent reply":    {concurrent, 0},
			"the left of a split":   {newHeadWatermark(position.Segment(0, 2), 1, 11), 0},
			"the right of a split":  {newHeadWatermark(position.Segment(1, 2), 1, 10), 1},
			"an earlier version":    {newHeadWatermark(position.All(), 1, 9), 1},
			"the next leader's one": {newHeadWatermark(position.All(), 2, 11), 1},
		} {
			assert.Len(t, set.ListHeadsToVerify(test.w), test.expectedCount, name)
		}
	})
}

func TestSummaryKeepsTheHeadsThatAdvancedLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partitionCount = 4 * summaryHeadCount
		var set Set
		for i := range uint64(partitionCount) {
			set.AddHead(newHeadWatermark(position.Segment(i, partitionCount), i, 10))
		}
		time.Sleep(time.Millisecond)
		last := position.Segment(partitionCount-1, partitionCount)
		set.AddHead(newHeadWatermark(last, partitionCount-1, 11))
		summary := set.Summarize()
		assert.Len(t, summary.heads, summaryHeadCount)
		assert.Len(t, summary.ListHeadsToVerify(newHeadWatermark(last, 0, 20)), 1)
		assert.Len(t, set.heads, partitionCount)
	})
}

func FuzzSetJSON(f *testing.F) {
	var set Set
	for i := range uint64(2) {
		w := newHeadWatermark(position.Segment(i, 2), 7, 10+i)
		set.Add(w)
	}
	seed, err := json.Marshal(set)
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Set
		if json.Unmarshal(data, &first) != nil {
			return
		}
		encoded, err := json.Marshal(first)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(encoded, &second))
		require.Equal(t, PackHeads(nil, first.heads), PackHeads(nil, second.heads))
		for _, head := range first.ListHeadsToVerify(newHeadWatermark(position.All(), 0, 0)) {
			first.MarkRestored(head.Interval)
		}
	})
}

func TestHeadFromBeforeASplitIsVerifiedBehindNewerHeadsOfTheLeftSide(t *testing.T) {
	var set Set
	set.AddHead(newHeadWatermark(position.All(), 1, 10))
	set.AddHead(newHeadWatermark(position.Segment(0, 2), 2, 11))
	right := newHeadWatermark(position.Segment(1, 2), 3, 11)
	set.AddHead(right)
	heads := set.ListHeadsToVerify(right)
	require.Len(t, heads, 1)
	assert.Equal(t, position.All(), heads[0].Interval)
}
