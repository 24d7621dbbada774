package watermark

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/telwick/telwick/position"
)

func TestCollectorKeepsTheHighestHeadOfEachBranch(t *testing.T) {
	var collector Collector
	for interval, head := range map[position.Interval]Head{position.Segment(0, 4): {1, 20}, position.Segment(1, 4): {1, 30}, position.Segment(1, 2): {2, 40}} {
		collector.Add(interval, Watermark{Interval: position.All(), Head: head})
	}
	assert.Equal(t, Marks{{Interval: position.Segment(0, 2), Head: Head{1, 30}}, {Interval: position.Segment(1, 2), Head: Head{2, 40}}}, collector.ListMarks())
}
