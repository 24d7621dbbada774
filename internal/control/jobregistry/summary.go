package jobregistry

import (
	"cmp"
	"maps"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// Job describes the processes of one running job together.
type Job struct {
	ID   string `json:"id"`
	Name string `json:"name"`
	Kind string `json:"kind"`
	// Progress is the mean of all segments, from 0 to 1. A segment without a report counts as 0.
	Progress         float64 `json:"progress"`
	RecordsPerSecond float64 `json:"records_per_second"`
	// MaxRate is 0 if there is no limit.
	MaxRate      float64 `json:"max_rate"`
	ProcessCount int     `json:"process_count"`
	SegmentCount int     `json:"segment_count"`
	// LagSeconds is the greatest lag of any segment. It is nil unless all of them follow changes.
	LagSeconds *float64 `json:"lag_seconds,omitempty"`
	// IsStalled reports that a following segment has stopped, or is behind and does not advance.
	IsStalled bool `json:"stalled,omitempty"`
}

// SelectLatest returns the latest report of each process, the newest first.
func SelectLatest(reports []*pb.JobReport) []*pb.JobReport {
	isSelected := map[uint64]bool{}
	getAge := func(report *pb.JobReport) int64 {
		if report.State == pb.JobState_JOB_STATE_FINISHED {
			return -1 // It is the last that was sent, although another node may have received an earlier one later.
		}
		return int64(report.AgeMs)
	}
	sorted := slices.SortedFunc(slices.Values(reports), func(a, b *pb.JobReport) int { return cmp.Compare(getAge(a), getAge(b)) })
	latest := slices.DeleteFunc(sorted, func(report *pb.JobReport) bool {
		isOlder := isSelected[report.ProcessId]
		isSelected[report.ProcessId] = true
		return isOlder
	})
	// Between processes only the real age counts, since a finished one can have a successor.
	slices.SortStableFunc(latest, func(a, b *pb.JobReport) int { return cmp.Compare(a.AgeMs, b.AgeMs) })
	return latest
}

// Summarize returns the jobs that have a running process, by name. The result is not nil.
func Summarize(reports []*pb.JobReport) []Job {
	reportsByJobID := map[string][]*pb.JobReport{}
	for _, report := range SelectLatest(reports) {
		reportsByJobID[report.JobId] = append(reportsByJobID[report.JobId], report)
	}
	jobs := []Job{}
	for jobReports := range maps.Values(reportsByJobID) {
		if job := summarizeJob(jobReports); job.ProcessCount > 0 {
			jobs = append(jobs, job)
		}
	}
	slices.SortFunc(jobs, func(a, b Job) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID)) })
	return jobs
}

func summarizeJob(reports []*pb.JobReport) Job {
	job := Job{ID: reports[0].JobId, Name: reports[0].Name, Kind: reports[0].Kind, SegmentCount: int(reports[0].SegmentCount)}
	progressBySegment := map[uint32]float64{}
	for _, report := range reports {
		if _, hasSuccessor := progressBySegment[report.SegmentIndex]; hasSuccessor && report.State == pb.JobState_JOB_STATE_FINISHED {
			continue
		}
		progressBySegment[report.SegmentIndex] = max(progressBySegment[report.SegmentIndex], report.Progress)
		if report.State == pb.JobState_JOB_STATE_RUNNING {
			job.ProcessCount++
			job.RecordsPerSecond += report.RecordsPerSecond
			job.MaxRate = max(job.MaxRate, report.MaxRate)
		}
	}
	for _, progress := range progressBySegment {
		job.Progress += progress
	}
	job.Progress = min(job.Progress/float64(job.SegmentCount), 1) // One division keeps complete segments at exactly 1.
	job.LagSeconds, job.IsStalled = computeLag(reports, job.SegmentCount)
	return job
}

// computeLag takes the newest report of each segment, which is the first, and adds its age.
// A segment that has cut over counts too, because its source may be writable again.
func computeLag(reports []*pb.JobReport, segmentCount int) (lagSeconds *float64, isStalled bool) {
	lag, isCounted := 0.0, map[uint32]bool{}
	for _, report := range reports {
		switch {
		case isCounted[report.SegmentIndex]:
		case report.LagSeconds == nil:
			return nil, false
		default:
			lag = max(lag, *report.LagSeconds+float64(report.AgeMs)/1000)
			isStalled = isStalled || report.IsStalled || report.State == pb.JobState_JOB_STATE_STOPPED
		}
		isCounted[report.SegmentIndex] = true
	}
	if len(isCounted) < segmentCount {
		return nil, false
	}
	return &lag, isStalled
}

// maxMetricJobCount bounds the label values of one node.
const maxMetricJobCount = 100

// SummarizeByName returns the jobs that have a name or a lag, for metrics. It combines those of equal name and
// kind, with their least progress and their greatest lag.
func (r *Registry) SummarizeByName() []*Job {
	totals := map[[2]string]*Job{}
	for _, job := range Summarize(r.listReports()) {
		labels := [2]string{job.Name, job.Kind}
		if total := totals[labels]; total != nil {
			total.Progress = min(total.Progress, job.Progress)
			total.RecordsPerSecond += job.RecordsPerSecond
			total.ProcessCount += job.ProcessCount
			if total.LagSeconds == nil || (job.LagSeconds != nil && *job.LagSeconds > *total.LagSeconds) {
				total.LagSeconds = job.LagSeconds
			}
		} else if (job.Name != "" || job.LagSeconds != nil) && len(totals) < maxMetricJobCount {
			totals[labels] = &job
		}
	}
	return slices.Collect(maps.Values(totals))
}
