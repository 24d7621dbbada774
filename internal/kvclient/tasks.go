package kvclient

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/telwick/telwick/position"
)

const (
	// targetTaskCount bounds the number of intervals in a checkpoint at any partition count.
	targetTaskCount = 256
	// minPagesToSplit is the fewest pages that a task must have left to be split. Each split adds
	// one short page.
	minPagesToSplit = 4
)

// scanTask is an interval that one worker reads in order.
type scanTask struct {
	unread position.Interval
	// pageFraction is the largest share of the hash space that one of its pages has covered.
	pageFraction float64
}

// planTasks cuts unread at the partition bounds inside matching, and shuffles the parts. In a
// large cluster it uses every nth bound from a random offset, so jobs have different starts.
func (c *Client) planTasks(unread *position.Set, matching position.Interval) []*scanTask {
	stride := max(1, len(c.table.FindRoutes(matching))/targetTaskCount)
	boundCount := rand.N(stride)
	var tasks []*scanTask
	for _, interval := range unread.Intervals() {
		bounded := interval.Intersect(matching)
		for partition := range c.divideByRoute(bounded) {
			boundCount++
			if boundCount%stride == 0 && partition.End != bounded.End {
				tasks = append(tasks, &scanTask{unread: position.Interval{Start: interval.Start, End: partition.End}})
				interval.Start = partition.End
			}
		}
		tasks = append(tasks, &scanTask{unread: interval})
	}
	shuffle(tasks)
	return tasks
}

// taskQueue shares the intervals of a job among its workers. The waiting, deferred and active
// tasks are disjoint, and only the worker that took a task changes it.
type taskQueue struct {
	mu      sync.Mutex
	changed sync.Cond
	waiting []*scanTask
	active  []*scanTask
	// deferred holds the timers that return tasks to waiting.
	deferred        map[*scanTask]*time.Timer
	idleWorkerCount int
	isClosed        bool
}

func newTaskQueue(tasks []*scanTask) *taskQueue {
	q := &taskQueue{waiting: tasks, deferred: map[*scanTask]*time.Timer{}}
	q.changed.L = &q.mu
	return q
}

// take waits for a task. It returns nil once all tasks are finished, or the queue is closed.
func (q *taskQueue) take() *scanTask {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.idleWorkerCount++
	for !q.isClosed && len(q.waiting) == 0 && len(q.active)+len(q.deferred) > 0 {
		q.changed.Wait()
	}
	q.idleWorkerCount--
	if q.isClosed || len(q.waiting) == 0 {
		return nil
	}
	task := q.waiting[0]
	q.waiting, q.active = q.waiting[1:], append(q.active, task)
	return task
}

// advance records that task has been read up to next, and reports whether any of it remains.
// No request is in flight for it, so this is the moment to give parts of it to idle workers.
func (q *taskQueue) advance(task *scanTask, next position.Position) (isActive bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	task.pageFraction = max(task.pageFraction, position.Interval{Start: task.unread.Start, End: next}.Fraction())
	task.unread.Start = next
	for q.idleWorkerCount > len(q.waiting) && q.shouldSplitLocked(task) {
		midpoint, _ := task.unread.FindMidpoint()
		q.waiting = append(q.waiting, &scanTask{unread: position.Interval{Start: midpoint, End: task.unread.End}, pageFraction: task.pageFraction})
		task.unread.End = midpoint
		q.changed.Signal()
	}
	return q.keepActiveLocked(task)
}

// shouldSplitLocked reports whether task is long enough, and at least half as long as the longest.
func (q *taskQueue) shouldSplitLocked(task *scanTask) bool {
	fraction := task.unread.Fraction()
	// Pages inside one hash say nothing about the density of the rest.
	if _, hasMidpoint := task.unread.FindMidpoint(); !hasMidpoint || task.pageFraction == 0 || fraction < minPagesToSplit*task.pageFraction {
		return false
	}
	return !slices.ContainsFunc(q.active, func(other *scanTask) bool {
		otherFraction := other.unread.Fraction()
		return other.pageFraction > 0 && otherFraction > 2*fraction && otherFraction >= minPagesToSplit*other.pageFraction
	})
}

// deferUntil sets the part of task before end aside for deferDelay, and reports whether any of
// the task remains.
func (q *taskQueue) deferUntil(task *scanTask, end position.Position) (isActive bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	part := &scanTask{unread: position.Interval{Start: task.unread.Start, End: position.Min(end, task.unread.End)}, pageFraction: task.pageFraction}
	task.unread.Start = part.unread.End
	q.deferred[part] = time.AfterFunc(deferDelay, func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		delete(q.deferred, part)
		q.waiting = append(q.waiting, part)
		q.changed.Signal()
	})
	return q.keepActiveLocked(task)
}

// keepActiveLocked reports whether any of task remains, and otherwise finishes it.
func (q *taskQueue) keepActiveLocked(task *scanTask) bool {
	if !task.unread.IsEmpty() {
		return true
	}
	q.active = slices.DeleteFunc(q.active, func(other *scanTask) bool { return other == task })
	if len(q.active) == 0 {
		q.changed.Broadcast()
	}
	return false
}

// close makes take return nil.
func (q *taskQueue) close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.isClosed = true
	for _, timer := range q.deferred {
		timer.Stop()
	}
	q.changed.Broadcast()
}
