package admission

import "math"

// Backlog tells how far the store's flushes, compactions and rewrites are behind its writes. It is
// the one signal to which every limiter of a node responds, each from its own level on.
type Backlog float64

const (
	// BacklogRaisesWeight is the level from which compactions take CPU time from the other classes.
	BacklogRaisesWeight Backlog = 0.5
	// BacklogSlowsRepair is the level from which received snapshots are slowed.
	BacklogSlowsRepair Backlog = 0.75
	// BacklogSlowsWrites is the level from which writes are slowed.
	BacklogSlowsWrites Backlog = 1
	// BacklogStopsWrites is the level just before a commit would stall.
	BacklogStopsWrites Backlog = 2

	// maxCompactionWeight is reached at BacklogSlowsWrites. Every other class has the weight 1.
	maxCompactionWeight = 8
)

// ScaleBacklog converts an amount of due work, of which slowAmount slows writes and stopAmount stops them.
func ScaleBacklog(amount, slowAmount, stopAmount float64) Backlog {
	if amount <= slowAmount {
		return Backlog(amount / slowAmount)
	}
	return BacklogSlowsWrites + Backlog((amount-slowAmount)/(stopAmount-slowAmount))
}

func (b Backlog) getWeight(class Class) float64 {
	if class != ClassCompaction || b <= BacklogRaisesWeight {
		return 1
	}
	return math.Pow(maxCompactionWeight, float64(min((b-BacklogRaisesWeight)/(BacklogSlowsWrites-BacklogRaisesWeight), 1)))
}

// PublishBacklog makes getBacklog, which must not block, the source of GetBacklog.
func (s *Scheduler) PublishBacklog(getBacklog func() Backlog) { s.backlogSource.Store(&getBacklog) }

// GetBacklog returns the store's backlog, or 0 before PublishBacklog.
func (s *Scheduler) GetBacklog() Backlog {
	if getBacklog := s.backlogSource.Load(); getBacklog != nil {
		return (*getBacklog)()
	}
	return 0
}
