package splitpolicy

import (
	"math/rand/v2"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// WindowSeconds is the period of LoadTracker.EndWindow.
const WindowSeconds = 5

// A partition is split by load if, for hotWindowCount windows, it takes at least HotOperationRate
// and hotShare of its node's operations. Evenly spread load therefore splits nothing.
const (
	HotOperationRate = 500
	hotShare         = 0.6
	hotWindowCount   = 2
	sampleCount      = 32
)

// LoadTracker counts a replica's operations in the current window, and samples their positions.
type LoadTracker struct {
	operationCount, writeCount int
	// samples is a reservoir over requestCount requests.
	samples      []position.Position
	requestCount int
	hotCount     int

	writesPerSecond, scannedRecordsPerSecond float32
}

// RecordWrite counts an applied write.
func (t *LoadTracker) RecordWrite(request *pb.WriteRequest) {
	t.writeCount += request.CountRecords()
	// A bulk load moves along the order, so a split by its samples would not spread it.
	if request.Run != nil {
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

// GetRates returns averages over the last windows.
func (t *LoadTracker) GetRates() (writesPerSecond, scannedRecordsPerSecond float32) {
	return t.writesPerSecond, t.scannedRecordsPerSecond
}

// Window describes a window of the whole node.
type Window struct {
	// OperationCount is the sum of CountOperations over the node's replicas.
	OperationCount   int
	HotOperationRate int
}

// EndWindow updates the rates and starts the next window. It returns where to split the partition,
// if that dominates the node.
func (t *LoadTracker) EndWindow(window Window, scannedRecordCount int64) (bound position.Position, shouldSplit bool) {
	t.hotCount++
	if t.operationCount < window.HotOperationRate*WindowSeconds || float64(t.operationCount) < hotShare*float64(window.OperationCount) {
		t.hotCount = 0
	}
	if t.hotCount >= hotWindowCount {
		bound, shouldSplit = t.findSplitPosition()
	}
	t.writesPerSecond = (t.writesPerSecond + float32(t.writeCount)/WindowSeconds) / 2
	t.scannedRecordsPerSecond = (t.scannedRecordsPerSecond + float32(scannedRecordCount)/WindowSeconds) / 2
	t.operationCount, t.writeCount, t.requestCount, t.samples = 0, 0, 0, t.samples[:0]
	return bound, shouldSplit
}

// findSplitPosition returns a bound with at least a quarter of the samples on each side. One hot
// key has none, and splitting would not spread its load.
func (t *LoadTracker) findSplitPosition() (position.Position, bool) {
	if len(t.samples) < sampleCount {
		return position.Position{}, false
	}
	slices.SortFunc(t.samples, position.Position.Compare)
	for distance := range sampleCount/4 + 1 {
		for _, index := range []int{sampleCount/2 - distance, sampleCount/2 + distance} {
			if t.samples[index-1] != t.samples[index] {
				return position.FindSeparator(t.samples[index-1], t.samples[index]), true
			}
		}
	}
	return position.Position{}, false
}
