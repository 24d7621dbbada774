package admission

import "time"

// Stats describes a scheduler at one moment.
type Stats struct {
	// GrantedMemory is the used part of the memory budgets of pages and listings, in bytes.
	GrantedMemory int64
	// WaitingPageCount wait for a slot or for memory, and WaitingSliceCount for the CPU.
	WaitingPageCount, WaitingSliceCount int
	// LinkRate is the send window's estimate of the link's rate for bulk data, in bytes per second, and SendWindowSize its size in bytes.
	LinkRate       float64
	SendWindowSize int
	// SendWaitTime is the total time for which any bulk data has waited for a send window.
	SendWaitTime time.Duration
	// BusyTimes holds the total duration of the slices of each Class.
	BusyTimes [classCount]time.Duration
}

// GetStats returns the current statistics.
func (s *Scheduler) GetStats() Stats {
	s.link.mu.Lock()
	stats := Stats{LinkRate: s.link.window.rate, SendWindowSize: s.link.window.getLimit(), SendWaitTime: s.GetSendWaitTime()}
	s.link.mu.Unlock()
	stats.GrantedMemory, stats.WaitingPageCount = s.memory.getUsage()
	_, slotWaiterCount := s.pageSlots.getUsage()
	listingMemory, listingWaiterCount := s.listingMemory.getUsage()
	stats.GrantedMemory += listingMemory
	stats.WaitingPageCount += slotWaiterCount + listingWaiterCount
	stats.BusyTimes, stats.WaitingSliceCount = s.runQueue.getUsage()
	return stats
}
