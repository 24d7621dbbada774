package kvclient

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/position"
)

const (
	// A visit reads 1/visitsPerNode of a node's part of the job, within these bounds of stored bytes.
	// A short visit fits a small cache, and a long one pays for its query and its connection.
	visitsPerNode = 32
	minVisitBytes = 4 << 20
	maxVisitBytes = 32 << 20
	// A visit leaves no unread interval that is smaller than minGapShare of a visit.
	minGapShare = 0.25
	// Hints may divide the unread intervals, and so the checkpoint, until there are
	// baseIntervalCount, and intervalsPerNode more for each node.
	baseIntervalCount = 256
	intervalsPerNode  = 32
	// reassignInterval is how often intervals follow the leaders of their partitions.
	reassignInterval = 5 * time.Second
)

// nodePlan is one node's part of a job.
type nodePlan struct {
	id uint64
	// waiting holds the unread positions that the node leads and that no visit has.
	waiting    position.Set
	visitCount int
	// readFraction is the share of the hash space that visits have read.
	readFraction float64
	// rank is about the share of its part that has been read. The lowest is visited first, so all parts
	// end together. It is randomized, so that jobs do not move from node to node in step.
	rank float64
}

// visit is a sequence of consecutive pages.
type visit struct {
	unread position.Interval
	// node is nil if the visit did not come from the planner. It then lasts until unread is empty.
	node *nodePlan
	// partFraction is the size of the node's part, and readFraction and readBytes what the visit has read.
	partFraction, readFraction, readBytes float64
}

// visitPlanner orders the reads of a job so that jobs share disk reads: it chooses a node without
// regard to any cache, and then an interval that the node has cached. A hint that chose the node
// would gather all jobs there. Only checkpointCount, getNextPosition and mayLackQuorum are safe for concurrent use.
type visitPlanner struct {
	client *Client
	// matching holds every key with the job's prefix.
	matching      position.Interval
	hasLongVisits bool
	// minDisconnectionTime does not advance, so that a job spends no further timeout on a dead node.
	minDisconnectionTime time.Time

	// waiting is the union of the waiting sets of nodes, which are disjoint.
	waiting      position.Set
	nodes        map[uint64]*nodePlan
	reassignTime time.Time
	// pageCount and checkpointCount are those of the job.
	pageCount       int
	checkpointCount atomic.Int64
	// readBytes over readFraction is the density of the hash space.
	readFraction, readBytes float64
}

func newVisitPlanner(client *Client, unread *position.Set, matching position.Interval, hasLongVisits bool) *visitPlanner {
	return &visitPlanner{
		client: client, matching: matching, hasLongVisits: hasLongVisits, waiting: *unread.Clone(), nodes: map[uint64]*nodePlan{},
		minDisconnectionTime: time.Now().Add(-client.timeout),
	}
}

func (p *visitPlanner) isEmpty() bool { return p.waiting.IsEmpty() }

// assignInterval divides interval among the leaders. What is outside matching needs no request, and
// stays with its neighbour.
func (p *visitPlanner) assignInterval(interval position.Interval) {
	var nodeID uint64
	bounded := interval.Intersect(p.matching)
	for part, route := range p.client.divideByRoute(bounded) {
		nodeID = route.GetLeaderNodeId()
		if part.End != bounded.End {
			p.getNode(nodeID).waiting.Add(position.Interval{Start: interval.Start, End: part.End})
			interval.Start = part.End
		}
	}
	p.getNode(nodeID).waiting.Add(interval)
}

func (p *visitPlanner) getNode(nodeID uint64) *nodePlan {
	if p.nodes[nodeID] == nil {
		p.nodes[nodeID] = &nodePlan{id: nodeID, rank: -rand.Float64()}
	}
	return p.nodes[nodeID]
}

func (p *visitPlanner) reassignIfDue() {
	if time.Now().Before(p.reassignTime) {
		return
	}
	for _, node := range p.nodes {
		node.waiting = position.Set{}
	}
	for _, interval := range p.waiting.Intervals() {
		p.assignInterval(interval)
	}
	p.reassignTime = time.Now().Add(reassignInterval)
}

// startVisit chooses a node. The planner must not be empty.
func (p *visitPlanner) startVisit() visit {
	p.reassignIfDue()
	var chosen *nodePlan
	for _, node := range p.nodes {
		if node.waiting.IsEmpty() {
			continue
		}
		if chosen == nil || cmp.Or(cmp.Compare(node.visitCount, chosen.visitCount), cmp.Compare(node.rank, chosen.rank)) < 0 {
			chosen = node
		}
	}
	chosen.visitCount++
	return visit{node: chosen, partFraction: chosen.readFraction + chosen.waiting.Fraction()}
}

// getNextPosition returns where the next request of v starts.
func (p *visitPlanner) getNextPosition(v *visit) position.Position {
	return position.Max(v.unread.Start, p.matching.Start)
}

func (p *visitPlanner) mayLackQuorum(v *visit) bool {
	return p.client.mayLackQuorumSince(p.getNextPosition(v), p.minDisconnectionTime)
}

// hasChoice reports whether hints are worth a query: the node has more than one visit's worth to read.
func (p *visitPlanner) hasChoice(v *visit) bool {
	if _, hasManyHashes := p.matching.FindMidpoint(); !hasManyHashes {
		return false
	}
	return p.readBytes == 0 || p.estimateBytes(v.node.waiting.Fraction()) > p.getVisitBytes(v)
}

// estimateBytes returns the stored size of a share of the hash space, or 0 before the first page.
func (p *visitPlanner) estimateBytes(fraction float64) float64 {
	if p.readFraction == 0 {
		return 0
	}
	return fraction * p.readBytes / p.readFraction
}

func (p *visitPlanner) getVisitBytes(v *visit) float64 {
	if p.hasLongVisits {
		return maxVisitBytes
	}
	return min(max(p.estimateBytes(v.partFraction)/visitsPerNode, minVisitBytes), maxVisitBytes)
}

// isSmall reports whether interval is known to be too small to leave for another visit.
func (p *visitPlanner) isSmall(v *visit, interval position.Interval) bool {
	return p.readBytes > 0 && p.estimateBytes(interval.Fraction()) < minGapShare*p.getVisitBytes(v)
}

// chooseInterval sets v.unread, which stays empty if other visits have taken all of the node's part.
func (p *visitPlanner) chooseInterval(v *visit, cached []position.Interval) {
	waiting := v.node.waiting.Intervals()
	if len(waiting) == 0 {
		return
	}
	canDivide := p.waiting.Len() < p.getIntervalLimit()
	if !canDivide {
		waiting = p.listUndividingIntervals(waiting)
	}
	interval, start := findFirstCached(waiting, cached)
	if p.hasLongVisits && p.estimateBytes(position.Interval{Start: start, End: interval.End}.Fraction()) < maxVisitBytes/2 {
		start = findCachedRange(cached, start).Intersect(interval).Start
		canDivide = canDivide && !p.isSmall(v, position.Interval{Start: start, End: interval.End})
	}
	if canDivide && !p.isSmall(v, position.Interval{Start: interval.Start, End: start}) {
		interval.Start = start
	}
	v.unread = interval
	if canDivide && !p.hasLongVisits {
		v.unread.End = p.findCachedEnd(v, start, cached)
	}
	p.removeInterval(v.node, v.unread)
}

// findCachedEnd ends v where the cache does. Going on from there would load what few other jobs
// need now, while other intervals are cached.
func (p *visitPlanner) findCachedEnd(v *visit, start position.Position, cached []position.Interval) position.Position {
	cachedRange := findCachedRange(cached, start)
	if cachedRange.IsEmpty() || p.isSmall(v, position.Interval{Start: cachedRange.End, End: v.unread.End}) {
		return v.unread.End
	}
	return position.Min(cachedRange.End, v.unread.End)
}

// findCachedRange returns the largest cached interval that contains p, or the zero value.
func findCachedRange(cached []position.Interval, p position.Position) position.Interval {
	merged := position.NewSet(cached...).Intervals()
	if index := findIntervalAfter(merged, p); index < len(merged) && merged[index].Contains(p) {
		return merged[index]
	}
	return position.Interval{}
}

// getIntervalLimit also bounds the intervals that a job stores for each page, on average.
func (p *visitPlanner) getIntervalLimit() int {
	pagesPerCheckpoint := p.pageCount / int(p.checkpointCount.Load()+1)
	return min(baseIntervalCount+intervalsPerNode*len(p.nodes), baseIntervalCount*max(pagesPerCheckpoint, 1))
}

// listUndividingIntervals returns those of a node's intervals whose start has no unread neighbour.
// If there is none, it returns such an interval of another node.
func (p *visitPlanner) listUndividingIntervals(intervals []position.Interval) []position.Interval {
	all := p.waiting.Intervals()
	intervals = slices.DeleteFunc(intervals, func(interval position.Interval) bool {
		return all[findIntervalAfter(all, interval.Start)].Start != interval.Start
	})
	if len(intervals) > 0 {
		return intervals
	}
	other := all[rand.N(len(all))]
	_, partition := p.client.table.LocateInterval(other.Start)
	return []position.Interval{other.Intersect(partition)}
}

func (p *visitPlanner) removeInterval(expected *nodePlan, interval position.Interval) {
	p.waiting.Remove(interval)
	if expected.waiting.Covers(interval) {
		expected.waiting.Remove(interval)
		return
	}
	for _, node := range p.nodes {
		node.waiting.Remove(interval)
	}
}

// findIntervalAfter returns the index of the first of the sorted intervals that ends after p, or their number.
func findIntervalAfter(intervals []position.Interval, p position.Position) int {
	return sort.Search(len(intervals), func(i int) bool { return p.Less(intervals[i].End) })
}

// orderHints puts the newest third of the cache first, in order, and then the rest from the newest.
// Jobs that all began at the oldest would spread over the whole cache, and race its evictions.
func orderHints(cached []position.Interval) []position.Interval {
	olderCount := len(cached) * 2 / 3
	ordered := slices.Concat(cached[olderCount:], cached[:olderCount])
	slices.Reverse(ordered[len(cached)-olderCount:])
	return ordered
}

// findFirstCached returns the first waiting interval that is cached, and the position in it. Without
// one, it returns the interval that follows the node's latest read: jobs then go round the node's
// part in one direction, and the next job needs what this one loads.
func findFirstCached(waiting, cached []position.Interval) (interval position.Interval, start position.Position) {
	for _, hint := range orderHints(cached) {
		index := findIntervalAfter(waiting, hint.Start)
		if index < len(waiting) && waiting[index].Overlaps(hint) {
			return waiting[index], position.Max(waiting[index].Start, hint.Start)
		}
	}
	if len(cached) > 0 {
		start = cached[len(cached)-1].End
	}
	interval = waiting[findIntervalAfter(waiting, start)%len(waiting)]
	return interval, interval.Start
}

// recordPage advances v to next.
func (p *visitPlanner) recordPage(v *visit, next position.Position, storedSize int) {
	fraction := position.Interval{Start: v.unread.Start, End: next}.Fraction()
	v.unread.Start = next
	p.pageCount++
	v.readFraction, v.readBytes = v.readFraction+fraction, v.readBytes+float64(storedSize)
	p.readFraction, p.readBytes = p.readFraction+fraction, p.readBytes+float64(storedSize)
}

// isOver reports whether the reader of v should choose again.
func (p *visitPlanner) isOver(v *visit) bool {
	if v.node == nil || v.unread.IsEmpty() || p.isEmpty() {
		return v.unread.IsEmpty()
	}
	return v.readBytes >= p.getVisitBytes(v) && !p.isSmall(v, v.unread)
}

// endVisit takes back what v has not read.
func (p *visitPlanner) endVisit(v *visit) {
	if v.node == nil {
		return
	}
	if !v.unread.IsEmpty() {
		p.waiting.Add(v.unread)
		p.assignInterval(v.unread)
	}
	node := v.node
	node.visitCount--
	if v.readFraction > 0 {
		node.readFraction += v.readFraction
		node.rank = (node.readFraction + rand.Float64()*v.readFraction) / (node.readFraction + node.waiting.Fraction())
	}
}
