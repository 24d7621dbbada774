package pb

import (
	"slices"
	"time"
)

// maxBoundLead is the longest time by which a Member.UptimeBound precedes its uptime. The bound of another uptime is
// in that range with a probability below 2^-29.
const maxBoundLead = 365 * 24 * time.Hour

// ComputeUptimeBound returns the Member.UptimeBound of a voter that has been a witness for witnessedTime, on a node whose
// uptime uptimeID has lasted for duration. Either may be longer.
func ComputeUptimeBound(uptimeID uint64, duration, witnessedTime time.Duration) uint64 {
	if duration == witnessedTime {
		return 0
	}
	return uptimeID + uint64((max(duration-witnessedTime, -maxBoundLead) + time.Millisecond - 1).Milliseconds())
}

// LimitUptime returns for how long m has been a witness of its partition, on a node whose uptime uptimeID has lasted for
// duration. The result exceeds duration if m has inherited a longer time during that uptime.
func (m *Member) LimitUptime(uptimeID uint64, duration time.Duration) time.Duration {
	// A bound of an earlier uptime has another random ID, and so a far greater offset.
	if offset := int64(m.GetUptimeBound() - uptimeID); m.GetUptimeBound() != 0 && offset >= -maxBoundLead.Milliseconds() && offset <= duration.Milliseconds()+1 {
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
