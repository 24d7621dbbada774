package job

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

func TestChooseDeletionLimit(t *testing.T) {
	for _, test := range []struct {
		counts     keyCounts
		maxDeletes *int64
		isAllowed  bool
	}{
		{keyCounts{destination: 1001, extra: 1000}, nil, true},
		{keyCounts{destination: 5000, extra: 1001}, nil, false},
		{keyCounts{destination: 50_000, extra: 5000}, nil, true},
		{keyCounts{destination: 50_000, extra: 5001}, nil, false},
		{keyCounts{destination: 50_000, extra: 1}, new(int64(0)), false},
		{keyCounts{isSourceEmpty: true, destination: 5, extra: 5}, nil, false},
		{keyCounts{isSourceEmpty: true, destination: 5, extra: 5}, new(int64(5)), true},
	} {
		_, err := chooseDeletionLimit(test.counts, test.maxDeletes)
		assert.Equal(t, test.isAllowed, err == nil, "%+v", test)
	}
}

func TestDeletionBudgetCoversEveryRun(t *testing.T) {
	budget := &deletionBudget{limit: 10, earlierCount: 4}
	assert.NoError(t, budget.reserve(6))
	assert.ErrorContains(t, budget.reserve(1), "--max-deletes")
}

func TestOnlyAKnownCounterShowsAWriteDuringThePass(t *testing.T) {
	versions := newStartVersions([]watermark.Watermark{{Interval: position.Segment(2, 3), NextVersion: 20}, {Interval: position.Segment(0, 3), NextVersion: 10}})
	for _, test := range []struct {
		segment, version uint64
		expected         bool
	}{{0, 9, false}, {0, 10, true}, {1, 100, false}, {2, 19, false}, {2, 20, true}} {
		row := &page.Row{Hash: position.Segment(test.segment, 3).Start.Hash(), Record: page.Record{Key: []byte("a"), Version: test.version}}
		assert.Equal(t, test.expected, versions.isWrittenDuringPass(row), "%+v", test)
		assert.False(t, startVersions(nil).isWrittenDuringPass(row))
	}
}
