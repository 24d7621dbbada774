package health

import "time"

const (
	// A surge is minSurgeCount TLS handshakes of clients within surgeWindow, which exceeds the interval at which a client redials.
	minSurgeCount = 100
	surgeWindow   = 2 * time.Second
	// maxSurgeDuration keeps a steady flow of new clients from counting as a surge.
	maxSurgeDuration = 20 * time.Second
)

// surgeDetector notices when a fleet of clients connects to the node, as after its restart.
type surgeDetector struct {
	// count is the node's total of handshakes at countTime.
	count              uint64
	countTime          time.Time
	startTime, endTime time.Time
}

// addSample takes the total of handshakes, and returns HealthReport.HasHandshakeSurge.
func (d *surgeDetector) addSample(now time.Time, count uint64) (hasSurge bool) {
	switch {
	case count-d.count >= minSurgeCount:
		if now.After(d.endTime) {
			d.startTime = now
		}
		d.count, d.countTime, d.endTime = count, now, now.Add(surgeWindow)
	case now.Sub(d.countTime) >= surgeWindow:
		d.count, d.countTime = count, now
	}
	return now.Before(d.endTime) && now.Sub(d.startTime) < maxSurgeDuration
}

// HasHandshakeSurge reports whether many clients are connecting to a peer. As a leader, it would delay their writes by their handshakes.
func (t *Tracker) HasHandshakeSurge(nodeID uint64) bool {
	return t.peers[nodeID].report.GetHasHandshakeSurge()
}
