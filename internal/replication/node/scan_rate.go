package node

import (
	"sync"
	"sync/atomic"

	"github.com/telwick/telwick/internal/replication/splitpolicy"
	"github.com/telwick/telwick/position"
)

// cutPageBatchCount is how many pages of cuts share one event of the loop, which they need for nothing else.
const cutPageBatchCount = 256

type cutPage struct {
	from        position.Position
	recordCount int
}

// scanMeter counts the records in all pages of a node, from replicas and from the pins of cuts.
type scanMeter struct {
	recordCount, lastWindowCount atomic.Int64

	mu sync.Mutex
	// cutPages has the pages that no replica has counted yet.
	cutPages []cutPage
}

func (m *scanMeter) addRecords(count int) { m.recordCount.Add(int64(count)) }

func (m *scanMeter) endWindow() { m.lastWindowCount.Store(m.recordCount.Swap(0)) }

// countCutPage counts a page for the node, and later for the replica that then owns from: a pin outlasts splits, and
// clients read it on the leader of that replica's partition.
func (s *shared) countCutPage(from position.Position, recordCount int) {
	m := &s.scanMeter
	m.addRecords(recordCount)
	m.mu.Lock()
	m.cutPages = append(m.cutPages, cutPage{from, recordCount})
	isFull := len(m.cutPages)%cutPageBatchCount == 0
	m.mu.Unlock()
	if isFull {
		s.executor.post(m.creditCutPages)
	}
}

func (m *scanMeter) creditCutPages(l *loop) {
	m.mu.Lock()
	pages := m.cutPages
	m.cutPages = nil
	m.mu.Unlock()
	for _, page := range pages {
		if r := l.replicas.locateRunning(page.from); r != nil {
			r.scannedRecordCount.Add(int64(page.recordCount))
		}
	}
}

// GetScanRate returns the scanned records per second of the last load window.
func (n *Node) GetScanRate() float64 {
	return float64(n.scanMeter.lastWindowCount.Load()) / splitpolicy.WindowSeconds
}
