package node

import (
	"sync/atomic"

	"github.com/telwick/telwick/internal/replication/splitpolicy"
)

// scanMeter counts the records in all pages of a node, from replicas and from the pins of cuts.
type scanMeter struct{ recordCount, lastWindowCount atomic.Int64 }

func (m *scanMeter) addRecords(count int) { m.recordCount.Add(int64(count)) }

func (m *scanMeter) endWindow() { m.lastWindowCount.Store(m.recordCount.Swap(0)) }

// GetScanRate returns the scanned records per second of the last load window.
func (n *Node) GetScanRate() float64 {
	return float64(n.scanMeter.lastWindowCount.Load()) / splitpolicy.WindowSeconds
}
