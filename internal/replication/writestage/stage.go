// Package writestage finds the stage in which a slow write has waited at its leader.
//
// A write only collects a Timeline of times that the event loop has already read. The node also keeps its recent
// syncs and long rounds, and only the Timeline of a slow write is compared with them.
package writestage

import "time"

// Stage is a part of a write's time between its arrival at the leader and the reply.
type Stage int

// The stages, in the order of a write. Loop takes precedence over the stage that a long round has interrupted.
const (
	// Loop is the wait for the event loop's next round, and every long round.
	Loop Stage = iota
	// Cycle is the wait for the leader's next cycle, and for the start of its sync while no sync runs.
	Cycle
	// Proposal is the wait for a log entry: behind a preload, the store's rate limit, a cut or a change of the leader.
	Proposal
	// Sync is the leader's sync of the entry, and the rest of the previous sync.
	Sync
	// Follower is the wait for a majority after that: the links, and a follower's loop and sync.
	Follower
	// Apply is the time from the commit to the reply.
	Apply
	// Count is the number of stages.
	Count
)

// String returns the stage's label in metrics and reports.
func (s Stage) String() string {
	return [Count]string{"loop", "cycle", "proposal", "sync", "follower", "apply"}[s]
}

// Timeline holds the times at which a write has passed from stage to stage. QueueTime, ProposeTime and CommitTime are
// starts of rounds, so they can precede an earlier field.
type Timeline struct {
	ArrivalTime, QueueTime, ProposeTime, CommitTime time.Time
	// CycleTime is when the cycle of a held write was due.
	CycleTime time.Time
}

// Durations divides the latency of a write among the stages.
type Durations [Count]time.Duration

// FindLongest returns the stage with the longest duration.
func (d *Durations) FindLongest() (longest Stage) {
	for stage := range Count {
		if d[stage] > d[longest] {
			longest = stage
		}
	}
	return longest
}
