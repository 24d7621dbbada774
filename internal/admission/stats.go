package admission

import "time"

// Stats describes a scheduler at one moment.
type Stats struct {
	// GrantedMemory is the used part of the memory budgets of pages and listings, in bytes.
	GrantedMemory int64
	// WaitingPageCount wait for a slot or for memory, and WaitingSliceCount for the CPU.
	WaitingPageCount, WaitingSliceCount int
	// SendRateLimit is in bytes per second.
	SendRateLimit float64
	// BusyTimes holds the total duration of the slices of each Class.
	BusyTimes [classCount]time.Duration
}

// GetStats returns the current statistics.
func (s *Scheduler) GetStats() Stats {
	stats := Stats{SendRateLimit: s.pacer.getLimit()}
	stats.GrantedMemory, stats.WaitingPageCount = s.memory.getUsage()
	_, slotWaiterCount := s.pageSlots.getUsage()
	listingMemory, listingWaiterCount := s.listingMemory.getUsage()
	stats.GrantedMemory += listingMemory
	stats.WaitingPageCount += slotWaiterCount + listingWaiterCount
	stats.BusyTimes, stats.WaitingSliceCount = s.runQueue.getUsage()
	return stats
}
