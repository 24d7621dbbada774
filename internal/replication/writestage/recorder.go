package writestage

import (
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// SlowWritesMetric counts slow writes by their longest stage, in the label StageLabel.
	SlowWritesMetric = "telwick_slow_writes_total"
	// StageLabel is the label that holds Stage.String.
	StageLabel = "stage"

	// A write is slow above slowShare of the latency target. The rest of the target is for the client and its network.
	slowShare = 0.9
	// minLongRoundDuration is also the precision of a Timeline.
	minLongRoundDuration = time.Millisecond
	// A periodList keeps at least minPeriodCount periods.
	minPeriodCount = 256
)

// Recorder keeps a node's recent syncs and long rounds, and counts its slow writes. It is thread-safe.
type Recorder struct {
	writeCounts, seconds [Count]prometheus.Counter

	mu                sync.Mutex
	syncs, longRounds periodList
}

// NewRecorder registers the metrics of slow writes with registerer, unless that is nil.
func NewRecorder(registerer prometheus.Registerer) *Recorder {
	factory, r := promauto.With(registerer), &Recorder{}
	writeCounts := factory.NewCounterVec(prometheus.CounterOpts{Name: SlowWritesMetric,
		Help: "Small writes that took over 90% of write-latency-target at their leader, by their longest stage."}, []string{StageLabel})
	seconds := factory.NewCounterVec(prometheus.CounterOpts{Name: "telwick_slow_write_seconds_total",
		Help: "Time that the writes of " + SlowWritesMetric + " spent in each stage."}, []string{StageLabel})
	for stage := range Count {
		r.writeCounts[stage], r.seconds[stage] = writeCounts.WithLabelValues(stage.String()), seconds.WithLabelValues(stage.String())
	}
	return r
}

// ObserveSync records a sync of the log. Syncs are reported in the order of their starts.
func (r *Recorder) ObserveSync(startTime, endTime time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.syncs.add(period{startTime, endTime})
}

// ObserveRound records a round of the event loop.
func (r *Recorder) ObserveRound(startTime, endTime time.Time) {
	if endTime.Sub(startTime) < minLongRoundDuration {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.longRounds.add(period{startTime, endTime})
}

// ObserveWrite counts the mutationCount writes of one request, if it is slow for the latency target.
// The round that started at roundTime has answered it at replyTime.
func (r *Recorder) ObserveWrite(timeline *Timeline, roundTime, replyTime time.Time, mutationCount int, target time.Duration) {
	if float64(replyTime.Sub(timeline.ArrivalTime)) <= slowShare*float64(target) {
		return
	}
	durations := r.computeDurations(timeline, roundTime, replyTime)
	r.writeCounts[durations.FindLongest()].Add(float64(mutationCount))
	for stage, duration := range durations {
		r.seconds[stage].Add(float64(mutationCount) * duration.Seconds())
	}
}

func (r *Recorder) computeDurations(timeline *Timeline, roundTime, replyTime time.Time) (durations Durations) {
	r.mu.Lock()
	defer r.mu.Unlock()
	cursor, lastRound := timeline.ArrivalTime, period{roundTime, replyTime}
	advance := func(stage Stage, endTime time.Time) {
		if !endTime.After(cursor) {
			return
		}
		part := period{cursor, endTime}
		loopDuration := r.longRounds.computeOverlap(part)
		if replyTime.Sub(roundTime) >= minLongRoundDuration {
			loopDuration += lastRound.computeOverlap(part)
		}
		durations[Loop] += loopDuration
		durations[stage] += endTime.Sub(cursor) - loopDuration
		cursor = endTime
	}
	advance(Cycle, timeline.CycleTime)
	advance(Loop, timeline.QueueTime)
	advance(Proposal, timeline.ProposeTime)
	for _, logSync := range r.syncs.listUntilFirstStart(timeline.ProposeTime) {
		advance(Cycle, getEarlierTime(logSync.startTime, timeline.CommitTime))
		advance(Sync, getEarlierTime(logSync.endTime, timeline.CommitTime))
	}
	advance(Follower, timeline.CommitTime)
	advance(Apply, replyTime)
	return durations
}

func getEarlierTime(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

type period struct{ startTime, endTime time.Time }

func (p period) computeOverlap(other period) time.Duration {
	endTime := getEarlierTime(p.endTime, other.endTime)
	return max(min(endTime.Sub(p.startTime), endTime.Sub(other.startTime)), 0)
}

// periodList holds the most recent periods, oldest first.
type periodList struct {
	periods []period
	// droppedTime is the start of the last period that the list has dropped.
	droppedTime time.Time
}

func (l *periodList) add(added period) {
	if len(l.periods) == 2*minPeriodCount {
		l.droppedTime = l.periods[minPeriodCount-1].startTime
		l.periods = slices.Delete(l.periods, 0, minPeriodCount)
	}
	l.periods = append(l.periods, added)
}

// listUntilFirstStart returns the first period that starts at or after startTime, behind its predecessor.
// The result omits the periods that the list lacks.
func (l *periodList) listUntilFirstStart(startTime time.Time) []period {
	if !startTime.After(l.droppedTime) {
		return nil
	}
	index, _ := slices.BinarySearchFunc(l.periods, startTime, func(p period, target time.Time) int { return p.startTime.Compare(target) })
	return l.periods[max(index-1, 0):min(index+1, len(l.periods))]
}

func (l *periodList) computeOverlap(other period) (overlap time.Duration) {
	for _, p := range slices.Backward(l.periods) {
		if p.endTime.Before(other.startTime) {
			break
		}
		overlap += p.computeOverlap(other)
	}
	return overlap
}
