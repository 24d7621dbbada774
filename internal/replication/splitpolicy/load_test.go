package splitpolicy

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/position"
)

const (
	testSplitSize       = 256 << 20
	operationsPerWindow = 700 * WindowSeconds
)

// workload describes one partition's load. getKey takes the number of earlier operations.
type workload struct {
	getKey              func(index int) string
	size                int64
	otherOperationCount int
}

// listBounds returns the bounds that windowCount windows propose.
func (w workload) listBounds(windowCount int) (bounds []position.Position) {
	var tracker LoadTracker
	for windowIndex := range windowCount {
		for offset := range operationsPerWindow {
			tracker.RecordOperations(1, func() position.Position {
				return position.OfKey([]byte(w.getKey(windowIndex*operationsPerWindow + offset)))
			})
		}
		window := Window{OperationCount: operationsPerWindow + w.otherOperationCount, HotOperationRate: HotOperationRate, SplitSize: testSplitSize}
		bound, shouldSplit := tracker.EndWindow(window, w.size, 0)
		if shouldSplit {
			bounds = append(bounds, bound)
		}
	}
	return bounds
}

func getSequentialKey(index int) string { return fmt.Sprintf("{events}/%09d", index) }

func getUniformKey(int) string { return getSequentialKey(rand.IntN(1000)) }

func TestLoadThatASplitWouldNotSpreadSplitsNothing(t *testing.T) {
	const queueLength = 100 * operationsPerWindow
	for name, w := range map[string]workload{
		"ascending keys":        {getKey: getSequentialKey, size: testSplitSize},
		"descending keys":       {getKey: func(index int) string { return getSequentialKey(1e8 - index) }, size: testSplitSize},
		"producer and consumer": {getKey: func(index int) string { return getSequentialKey(index + index%2*queueLength) }, size: testSplitSize},
		"few consumers":         {getKey: func(index int) string { return getSequentialKey(index + min(index%5, 1)*queueLength) }, size: testSplitSize},
		"one key":               {getKey: func(int) string { return "key" }, size: testSplitSize},
		"small partition":       {getKey: getUniformKey, size: testSplitSize/minSizeDivisor - 1},
		"equally busy replica":  {getKey: getUniformKey, size: testSplitSize, otherOperationCount: operationsPerWindow},
	} {
		assert.Empty(t, w.listBounds(100), name)
	}
}

func TestStationaryLoadIsSplitNearItsMedianFromTheSecondWindow(t *testing.T) {
	w := workload{getKey: getUniformKey, size: testSplitSize / minSizeDivisor}
	require.Empty(t, w.listBounds(1))
	bounds := w.listBounds(200)
	assert.Greater(t, len(bounds), 160)
	for _, bound := range bounds {
		assert.Positive(t, bound.Compare(position.OfKey([]byte(getSequentialKey(50)))))
		assert.Negative(t, bound.Compare(position.OfKey([]byte(getSequentialKey(950)))))
	}
}

func TestTwoHotKeysAreSeparated(t *testing.T) {
	w := workload{getKey: func(index int) string { return getSequentialKey(index % 2) }, size: testSplitSize}
	assert.NotEmpty(t, w.listBounds(20))
}

func TestSequentialKeysUnderManyTagsAreSplit(t *testing.T) {
	w := workload{getKey: func(index int) string { return fmt.Sprintf("{%d}/%09d", index%100, index) }, size: testSplitSize}
	assert.NotEmpty(t, w.listBounds(20))
}

func TestLoadSplitPrefersABoundBetweenTags(t *testing.T) {
	w := workload{getKey: func(index int) string { return fmt.Sprintf("{%d}/%d", index%32, rand.IntN(1000)) }, size: testSplitSize}
	bounds := w.listBounds(20)
	require.NotEmpty(t, bounds)
	for _, bound := range bounds {
		assert.Empty(t, bound.Key())
	}
}
