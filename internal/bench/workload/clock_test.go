package workload

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/telwick/telwick/internal/bench/checker"
)

// Each bound is the true offset in one extreme case, so a narrower one would raise false violations.
func TestClockOffsetBoundsAreAttained(t *testing.T) {
	const initialOffset = 7000
	call := checker.Window{Start: 1000 * driftDivisor, End: 1500 * driftDivisor}
	readFastClock := func(time int64) int64 { return initialOffset + time + time/driftDivisor }
	expected := readFastClock(call.End) - call.End
	assert.Equal(t, expected, unknownOffset.refine(call, readFastClock(call.Start)).Max)
	assert.Equal(t, expected, unknownOffset.refine(call, readFastClock(call.End)).Min)
}
