package workload

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/telwick/telwick/internal/bench/checker"
)

// maxExampleCount bounds the violations and errors that are kept in full.
const maxExampleCount = 10

// Counters are the totals of a worker since it was configured.
type Counters struct {
	CPUSeconds                                 float64
	LoadedKeys, AuditedKeys, Writes, Reads     int64
	Records, Pages, PageRequests, PageWireSize int64
	// BulkKeys counts the keys that ageing and bulk loads have overwritten.
	BulkKeys int64
	// FinishedJobs counts the jobs that have completed a pass, and StoppedJobs those whose last pass has
	// been checked. A job on several scanners counts once for each.
	FinishedJobs, StoppedJobs int64
}

// Add adds other, multiplied by sign, to c.
func (c *Counters) Add(other Counters, sign int64) {
	c.CPUSeconds += float64(sign) * other.CPUSeconds
	c.LoadedKeys += sign * other.LoadedKeys
	c.AuditedKeys += sign * other.AuditedKeys
	c.StoppedJobs += sign * other.StoppedJobs
	c.BulkKeys += sign * other.BulkKeys
	c.Reads += sign * other.Reads
	c.Writes += sign * other.Writes
	c.Records += sign * other.Records
	c.Pages += sign * other.Pages
	c.PageRequests += sign * other.PageRequests
	c.PageWireSize += sign * other.PageWireSize
	c.FinishedJobs += sign * other.FinishedJobs
}

// Findings counts violations by rule, and keeps the first ones.
type Findings struct {
	Counts   map[checker.Rule]int64
	Examples []checker.Violation
}

func (f *Findings) add(violation checker.Violation) {
	f.Merge(Findings{map[checker.Rule]int64{violation.Rule: 1}, []checker.Violation{violation}})
}

// Merge adds other to f.
func (f *Findings) Merge(other Findings) {
	if f.Counts == nil {
		f.Counts = map[checker.Rule]int64{}
	}
	for rule, count := range other.Counts {
		f.Counts[rule] += count
	}
	f.Examples = appendExamples(f.Examples, other.Examples...)
}

func appendExamples[Example any](examples []Example, more ...Example) []Example {
	return append(examples, more[:min(len(more), maxExampleCount-len(examples))]...)
}

// Histogram is a distribution of durations with a precision of 1%. The zero value is empty.
type Histogram struct{ microseconds *hdrhistogram.Histogram }

// Record adds one duration.
func (h *Histogram) Record(duration time.Duration) {
	// The value is within the histogram's range, so this cannot fail.
	_ = h.getOrCreate().RecordValue(min(max(duration, 0), time.Hour).Microseconds())
}

// Merge adds the durations of other.
func (h *Histogram) Merge(other Histogram) { h.getOrCreate().Merge(other.getOrCreate()) }

// Count returns the number of durations.
func (h *Histogram) Count() int64 { return h.getOrCreate().TotalCount() }

// CountAbove returns the number of durations that exceed limit.
func (h *Histogram) CountAbove(limit time.Duration) (count int64) {
	for _, bar := range h.getOrCreate().Distribution() {
		if bar.From > limit.Microseconds() {
			count += bar.Count
		}
	}
	return count
}

// GetPercentile returns the given percentile, from 0 to 100, in milliseconds.
func (h *Histogram) GetPercentile(percentile float64) float64 {
	return float64(h.getOrCreate().ValueAtPercentile(percentile)) / 1000
}

// GobEncode implements gob.GobEncoder.
func (h Histogram) GobEncode() ([]byte, error) {
	return h.getOrCreate().Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

// GobDecode implements gob.GobDecoder.
func (h *Histogram) GobDecode(encoded []byte) (err error) {
	h.microseconds, err = hdrhistogram.Decode(encoded)
	return err
}

func (h *Histogram) getOrCreate() *hdrhistogram.Histogram {
	if h.microseconds == nil {
		h.microseconds = hdrhistogram.New(1, time.Hour.Microseconds(), 2)
	}
	return h.microseconds
}

// Result is what one phase measured. A latency starts at the scheduled send time, and is recorded
// for failed operations too.
type Result struct {
	// WriteLatency excludes the writes of large values.
	WriteLatency, LargeWriteLatency, ReadLatency, ListingLatency Histogram
	WriteLatencyByLeader                                         map[uint64]Histogram
	// Lateness is the delay from the scheduled time of a write to its call.
	Lateness Histogram
	// Periods has the index of the period in which a write was due as its key.
	Periods map[int]*Period
	// WriterP99s holds the write p99 of each writer, in milliseconds.
	WriterP99s []float64
	// LongestWriteGap is the longest time in which one writer had no write acknowledged.
	LongestWriteGap time.Duration
	// UnsentWrites were due when the phase ended, but still waited behind maxInFlight others.
	UnsentWrites, UnknownWrites, FailedWrites, FailedReads int64
	Errors                                                 []string

	PassDuration Histogram
	// PageLatency is the time from the request of a page to its delivery to the job.
	PageLatency Histogram
	// JobTimes holds, by job index, when each job completed its first pass, from the start of the phase.
	// For a job on several scanners, it is the time of the last segment that is complete.
	JobTimes map[int]time.Duration

	// AuditedKeys counts the keys of the final read.
	AuditedKeys int64
	Findings    Findings
}

// maxPeriodCount bounds Result.Periods. The last one takes all later writes.
const maxPeriodCount = 1000

// Period is the part of a Result for the writes that were due within one Parameters.PeriodLength.
type Period struct {
	WriteLatency, Lateness Histogram
	FailedWrites           int64
}

func (r *Result) getPeriod(index int) *Period {
	index = min(index, maxPeriodCount-1)
	if r.Periods == nil {
		r.Periods = map[int]*Period{}
	}
	if r.Periods[index] == nil {
		r.Periods[index] = &Period{}
	}
	return r.Periods[index]
}

// Merge adds the result of another worker.
func (r *Result) Merge(other *Result) {
	r.WriteLatency.Merge(other.WriteLatency)
	r.LargeWriteLatency.Merge(other.LargeWriteLatency)
	r.ReadLatency.Merge(other.ReadLatency)
	r.ListingLatency.Merge(other.ListingLatency)
	for nodeID, latency := range other.WriteLatencyByLeader {
		r.getLeaderLatency(nodeID).Merge(latency)
	}
	r.Lateness.Merge(other.Lateness)
	for index, added := range other.Periods {
		period := r.getPeriod(index)
		period.WriteLatency.Merge(added.WriteLatency)
		period.Lateness.Merge(added.Lateness)
		period.FailedWrites += added.FailedWrites
	}
	r.WriterP99s = append(r.WriterP99s, other.WriterP99s...)
	r.LongestWriteGap = max(r.LongestWriteGap, other.LongestWriteGap)
	r.UnsentWrites += other.UnsentWrites
	r.UnknownWrites += other.UnknownWrites
	r.FailedWrites += other.FailedWrites
	r.FailedReads += other.FailedReads
	r.Errors = appendExamples(r.Errors, other.Errors...)
	r.PassDuration.Merge(other.PassDuration)
	r.PageLatency.Merge(other.PageLatency)
	for jobIndex, elapsed := range other.JobTimes {
		r.recordJobTime(jobIndex, elapsed)
	}
	r.AuditedKeys += other.AuditedKeys
	r.Findings.Merge(other.Findings)
}

func (r *Result) recordJobTime(jobIndex int, elapsed time.Duration) {
	if r.JobTimes == nil {
		r.JobTimes = map[int]time.Duration{}
	}
	r.JobTimes[jobIndex] = max(r.JobTimes[jobIndex], elapsed)
}

func (r *Result) getLeaderLatency(nodeID uint64) *Histogram {
	if r.WriteLatencyByLeader == nil {
		r.WriteLatencyByLeader = map[uint64]Histogram{}
	}
	latency := r.WriteLatencyByLeader[nodeID]
	latency.getOrCreate()
	r.WriteLatencyByLeader[nodeID] = latency
	return &latency
}
