package kvclient

import (
	"sync"
	"time"

	"github.com/telwick/telwick/internal/protocol/directory"
)

const (
	minAutomaticReaders = 2
	// MaxAutomaticReaders bounds the memory of a job without ParallelOptions.Workers: a reader holds one page,
	// of at most 6 MiB with its decoded records.
	MaxAutomaticReaders = 64
	// readersPerNode keep a nearby node busy. A distant one needs another for each pageServiceTime of
	// the round trip.
	readersPerNode  = 3
	pageServiceTime = 5 * time.Millisecond
	// targetWaitTime is what a page may take beyond two round trips and twice the service time that its node reports.
	// A longer time shows a queue, at the nodes, on the client's link or for its CPU, that more readers would only lengthen.
	targetWaitTime  = 150 * time.Millisecond
	minReaderWindow = 100 * time.Millisecond
)

// readerController chooses the number of readers of a job, by Little's law; see journal/decisions/shared-scans.md.
type readerController struct {
	table *directory.Table
	// readsAhead keeps up to DefaultWorkers readers for a rate-limited job, which cannot make up for a slow page later.
	readsAhead bool

	mu    sync.Mutex
	count int
	// A window of measurement lasts for about one page of each reader.
	windowStart                                time.Time
	pageCount                                  int
	latencySum, serviceTimeSum, handlerTimeSum time.Duration
}

func newReaderController(table *directory.Table, isRateLimited, hasLongVisits bool) *readerController {
	// With long visits each reader has a file open, whose saves cost requests to object storage.
	c := &readerController{table: table, readsAhead: isRateLimited && !hasLongVisits, count: DefaultWorkers, windowStart: time.Now()}
	if isRateLimited {
		c.count = minAutomaticReaders
	}
	return c
}

// observeHandler records that a handler took duration. c may be nil.
func (c *readerController) observeHandler(duration time.Duration) {
	if c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.handlerTimeSum += duration
	}
}

// computeMinCountLocked returns the readers that hold a second of pages, and that keep slow handlers at the job's rate.
func (c *readerController) computeMinCountLocked(elapsed time.Duration) int {
	if !c.readsAhead {
		return minAutomaticReaders
	}
	pagesPerSecond, twiceInHandlers := int(time.Duration(c.pageCount)*time.Second/elapsed), int(2*c.handlerTimeSum/elapsed)
	return min(max(pagesPerSecond, twiceInHandlers+1, minAutomaticReaders), DefaultWorkers)
}

// observePage returns the number of readers after a page whose read took latency, of which serviceTime would remain without any queue.
func (c *readerController) observePage(latency, serviceTime, roundTripTime time.Duration) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pageCount++
	c.latencySum += latency
	c.serviceTimeSum += min(serviceTime, latency)
	elapsed := time.Since(c.windowStart)
	if c.pageCount < max(c.count, DefaultWorkers) || elapsed < minReaderWindow {
		return c.count
	}
	// Readers that wait for a handler or for the rate limit have no request in flight.
	twiceInFlight := int(2 * c.latencySum / elapsed)
	atTargetLatency := int((time.Duration(c.pageCount)*(targetWaitTime+2*roundTripTime) + 2*c.serviceTimeSum) / elapsed)
	clusterLimit := len(c.table.ListNodes()) * (readersPerNode + int(roundTripTime/pageServiceTime))
	c.count = max(min(twiceInFlight+1, atTargetLatency+1, clusterLimit, MaxAutomaticReaders), c.computeMinCountLocked(elapsed))
	c.windowStart, c.pageCount, c.latencySum, c.serviceTimeSum, c.handlerTimeSum = time.Now(), 0, 0, 0, 0
	return c.count
}
