package pb

import "time"

// ComputeUptimeBound returns the Member.UptimeBound that leaves at most limit of the uptime uptimeID, which has lasted for duration.
func ComputeUptimeBound(uptimeID uint64, duration, limit time.Duration) uint64 {
	if duration <= limit {
		return 0
	}
	return uptimeID + uint64((duration - limit + time.Millisecond - 1).Milliseconds())
}

// LimitUptime returns the part of its node's uptime uptimeID, which has lasted for duration, in which m is a witness of its partition.
func (m *Member) LimitUptime(uptimeID uint64, duration time.Duration) time.Duration {
	// A bound of an earlier uptime has another random ID, and so a far greater offset.
	if offset := m.GetUptimeBound() - uptimeID; m.GetUptimeBound() != 0 && offset <= uint64(duration.Milliseconds())+1 {
		return max(duration-time.Duration(offset)*time.Millisecond, 0)
	}
	return duration
}
