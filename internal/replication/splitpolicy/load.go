package splitpolicy

import (
	"math/rand/v2"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// WindowSeconds is the period of LoadTracker.EndWindow.
const WindowSeconds = 5

// A window is hot if the partition takes at least HotOperationRate and hotShare of its node's
// operations, so evenly spread load splits nothing. Two hot windows in a row split the partition.
const (
	HotOperationRate = 500
	hotShare         = 0.6
	sampleCount      = 32
	// Two windows of the same load have at least sampleCount/2 overlaps on average.
	minOverlapCount = sampleCount / 4
	// Partitions never merge, so load splits none below Window.SplitSize / minSizeDivisor.
	minSizeDivisor = 16
)

// LoadTracker counts a replica's operations in the current window, and samples their positions.
type LoadTracker struct {
	operationCount, writeCount int
	// samples is a reservoir over requestCount requests.
	samples      []position.Position
	requestCount int
	// hotSamples holds the sorted samples of the previous window, if that was hot.
	hotSamples []position.Position

	writesPerSecond, averageScanRate float32
}

// RecordWrite counts an applied write.
func (t *LoadTracker) RecordWrite(request *pb.WriteRequest) {
	t.writeCount += request.CountRecords()
	// A bulk load moves along the order, so a split by its samples would not spread it.
	if len(request.Mutations) == 0 {
		return
	}
	t.RecordOperations(len(request.Mutations), func() position.Position {
		return position.OfKey(request.Mutations[rand.IntN(len(request.Mutations))].Key)
	})
}

// RecordOperations counts one request with count operations. It calls getPosition for a sample.
func (t *LoadTracker) RecordOperations(count int, getPosition func() position.Position) {
	t.operationCount += count
	t.requestCount++
	if len(t.samples) < sampleCount {
		t.samples = append(t.samples, getPosition())
	} else if index := rand.IntN(t.requestCount); index < sampleCount {
		t.samples[index] = getPosition()
	}
}

// CountOperations returns the operations in the current window.
func (t *LoadTracker) CountOperations() int { return t.operationCount }

// GetAverageScanRate returns a moving average of the scanned records per second, in which each window halves the weight of the earlier ones.
func (t *LoadTracker) GetAverageScanRate() float32 { return t.averageScanRate }

// GetWriteRate returns the writes per second of the last window.
func (t *LoadTracker) GetWriteRate() float32 { return t.writesPerSecond }

// Window describes a window of the whole node.
type Window struct {
	// OperationCount is the sum of CountOperations over the node's replicas.
	OperationCount   int
	HotOperationRate int
	// SplitSize comes from GetLoadSplitSize.
	SplitSize int64
}

// EndWindow updates the rates and starts the next window. It returns where to split the partition,
// which holds size bytes, if that dominates the node and both sides would stay busy.
func (t *LoadTracker) EndWindow(window Window, size, scannedRecordCount int64) (bound position.Position, shouldSplit bool) {
	previousSamples := t.hotSamples
	t.hotSamples = nil
	if t.isHot(window) {
		slices.SortFunc(t.samples, position.Position.Compare)
		t.hotSamples = slices.Clone(t.samples)
		if countOverlaps(previousSamples, t.samples) >= minOverlapCount && size >= window.SplitSize/minSizeDivisor {
			bound, shouldSplit = t.findSplitPosition()
		}
	}
	t.writesPerSecond = float32(t.writeCount) / WindowSeconds
	t.averageScanRate = (t.averageScanRate + float32(scannedRecordCount)/WindowSeconds) / 2
	t.operationCount, t.writeCount, t.requestCount, t.samples = 0, 0, 0, t.samples[:0]
	return bound, shouldSplit
}

func (t *LoadTracker) isHot(window Window) bool {
	return len(t.samples) == sampleCount && t.operationCount >= window.HotOperationRate*WindowSeconds &&
		float64(t.operationCount) >= hotShare*float64(window.OperationCount)
}

// countOverlaps returns how many of the sorted samples equal one of the sorted previousSamples, or are the first
// in a gap between them. A load that moves along the order, as sequential keys under one tag do, has about one
// overlap, and would leave one side of a split idle.
func countOverlaps(previousSamples, samples []position.Position) (count int) {
	lastIndex := 0
	for _, sample := range samples {
		index, isEqual := slices.BinarySearchFunc(previousSamples, sample, position.Position.Compare)
		if isEqual || index > lastIndex {
			count++
		}
		lastIndex = index
	}
	return count
}

// findSplitPosition returns a bound with at least a quarter of the sorted samples on each side, and between two
// hashes if there is one, since a small tag cannot be divided. One hot key has none, and splitting would not spread its load.
func (t *LoadTracker) findSplitPosition() (bound position.Position, isFound bool) {
	for distance := range sampleCount/4 + 1 {
		for _, index := range []int{sampleCount/2 - distance, sampleCount/2 + distance} {
			previous, next := t.samples[index-1], t.samples[index]
			if previous.Hash() != next.Hash() {
				return position.FindSeparator(previous, next), true
			}
			if previous != next && !isFound {
				bound, isFound = position.FindSeparator(previous, next), true
			}
		}
	}
	return bound, isFound
}
