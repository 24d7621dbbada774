package pb

import (
	"slices"
	"time"
)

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

// MeasureMajorityTime returns the longest duration that measure gives to a majority of the voters of d, or 0 without voters.
func (d *Descriptor) MeasureMajorityTime(measure func(voter *Member) time.Duration) time.Duration {
	var durations []time.Duration
	for _, voter := range d.ListVoters() {
		durations = append(durations, measure(voter))
	}
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	return durations[(len(durations)-1)/2]
}
