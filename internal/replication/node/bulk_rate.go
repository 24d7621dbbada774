package node

import "time"

const (
	// These rates are the bytes per second of the bulk writes that one node leads.
	minBulkRate, initialBulkRate, maxBulkRate = 2 << 20, 8 << 20, 4 << 30

	// Each slow write lowers the rate by bulkRateDecrease, and it settles where slowWriteShare of them are slow.
	bulkRateDecrease = 0.1
	slowWriteShare   = 0.0125
	// A write is slow above slowWriteLatency and above slowLatencyFactor times the least recent latency.
	slowWriteLatency  = 5 * time.Millisecond
	slowLatencyFactor = 3
	// bulkHistoryDuration is how long a write of either kind affects the rate.
	bulkHistoryDuration = 5 * time.Second
)

// bulkRateController finds the rate of bulk writes that keeps the latency of the others. Without
// others, it sets no limit.
type bulkRateController struct {
	rate float64
	// canGrow is true while the rate, and not the client or the store, limits the load.
	canGrow     bool
	baseLatency time.Duration
	// admissionTime is that of the last bulk write, and writeTime that of the last other write.
	admissionTime, writeTime time.Time
}

func (c *bulkRateController) hasOtherWrites(now time.Time) bool {
	return now.Sub(c.writeTime) < bulkHistoryDuration
}

func (c *bulkRateController) getRate(now time.Time) float64 {
	if !c.hasOtherWrites(now) {
		return maxBulkRate
	}
	return c.rate
}

func (c *bulkRateController) observeWrite(latency time.Duration, now time.Time) {
	// The base rises slowly, so that it follows a disk or a network that has become slower.
	elapsed := min(now.Sub(c.writeTime), bulkHistoryDuration)
	c.baseLatency = min(latency, c.baseLatency+time.Duration(float64(latency)*elapsed.Seconds()/bulkHistoryDuration.Seconds()))
	c.writeTime = now
	switch {
	case elapsed == bulkHistoryDuration || now.Sub(c.admissionTime) >= bulkHistoryDuration:
		c.rate = initialBulkRate
	case latency > max(slowWriteLatency, slowLatencyFactor*c.baseLatency):
		c.rate = max(c.rate*(1-bulkRateDecrease), minBulkRate)
	case c.canGrow:
		c.rate = min(c.rate*(1+bulkRateDecrease*slowWriteShare), maxBulkRate)
	}
}
