package node

import (
	"math/rand/v2"
	"slices"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

const (
	loadWindowSeconds = 5
	loadSampleCount   = 32
	// A partition is split by load if, for two windows, it takes at least hotOperationRate and
	// hotShare of its node's operations. Evenly spread load therefore splits nothing.
	hotOperationRate = 500
	hotShare         = 0.6
	hotWindowCount   = 2
)

// loadTracker counts a group's operations in the current window, and samples their positions.
type loadTracker struct {
	operationCount, writeCount int
	// samples is a reservoir over requestCount requests.
	samples      []position.Position
	requestCount int
	hotCount     int

	writesPerSecond, scannedRecordsPerSecond float32
}

func (t *loadTracker) recordWrite(request *pb.WriteRequest) {
	t.writeCount += request.CountRecords()
	// A bulk load moves along the order, so a split by its samples would not spread it.
	if request.Run != nil {
		return
	}
	t.recordOperations(len(request.Mutations), func() position.Position {
		return position.OfKey(request.Mutations[rand.IntN(len(request.Mutations))].Key)
	})
}

func (t *loadTracker) recordOperations(count int, getPosition func() position.Position) {
	t.operationCount += count
	t.requestCount++
	if len(t.samples) < loadSampleCount {
		t.samples = append(t.samples, getPosition())
	} else if index := rand.IntN(t.requestCount); index < loadSampleCount {
		t.samples[index] = getPosition()
	}
}

// findSplitPosition returns a bound with at least a quarter of the samples on each side. One hot
// key has none, and splitting would not spread its load.
func (t *loadTracker) findSplitPosition() (position.Position, bool) {
	if len(t.samples) < loadSampleCount {
		return position.Position{}, false
	}
	slices.SortFunc(t.samples, position.Position.Compare)
	for distance := range loadSampleCount/4 + 1 {
		for _, index := range []int{loadSampleCount/2 - distance, loadSampleCount/2 + distance} {
			if t.samples[index-1] != t.samples[index] {
				return position.FindSeparator(t.samples[index-1], t.samples[index]), true
			}
		}
	}
	return position.Position{}, false
}

// endLoadWindow updates each group's rates, and splits the partition that dominates the node.
func (n *Node) endLoadWindow() {
	totalCount, hotOperationCount := 0, int(n.config.Hooks.GetSize(testhook.HotOperationRate, hotOperationRate))*loadWindowSeconds
	for _, g := range n.groups.running {
		totalCount += g.load.operationCount
	}
	for _, g := range n.groups.running {
		load := &g.load
		load.hotCount++
		if load.operationCount < hotOperationCount || float64(load.operationCount) < hotShare*float64(totalCount) {
			load.hotCount = 0
		}
		if load.hotCount >= hotWindowCount && g.isLeader() && n.config.Cluster.IsBalancerOn() {
			if bound, ok := load.findSplitPosition(); ok {
				n.metrics.loadSplits.Inc()
				g.startSplit(bound.Encode())
			}
		}
		load.writesPerSecond = (load.writesPerSecond + float32(load.writeCount)/loadWindowSeconds) / 2
		load.scannedRecordsPerSecond = (load.scannedRecordsPerSecond + float32(g.scannedRecordCount.Swap(0))/loadWindowSeconds) / 2
		load.operationCount, load.writeCount, load.requestCount, load.samples = 0, 0, 0, load.samples[:0]
	}
}
