// Package jobregistry holds the reports of running jobs in a node's memory, and the commands that
// wait for their next reports. Processes repeat their whole state, so nothing is stored or replicated.
package jobregistry

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	// ReportInterval is how often a process reports.
	ReportInterval = time.Second
	// ReportLifetime is how long a silent process counts as running.
	ReportLifetime = 5 * ReportInterval

	maxNameSize = 128
	// maxProcessCount bounds the memory of one node.
	maxProcessCount = 8192
)

// ValidateName returns INVALID_ARGUMENT unless name suits a table and a metric label.
func ValidateName(name string) error {
	if name == "" || len(name) > maxNameSize || !utf8.ValidString(name) || strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "%.140q is not 1 to %d bytes of printable text", name, maxNameSize)
	}
	return nil
}

func isRate(value float64) bool { return value >= 0 && value <= math.MaxFloat32 }

func validateReport(report *pb.JobReport) error {
	if report.SegmentIndex >= report.SegmentCount || !isRate(report.RecordsPerSecond) || !isRate(report.MaxRate) ||
		!isRate(report.Progress) || report.Progress > 1 || !isRate(report.GetLagSeconds()) {
		return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "the segment, the progress, the lag or a rate of the job report is out of range")
	}
	return cmp.Or(ValidateName(report.JobId), ValidateName(report.Kind), ValidateName(cmp.Or(report.Name, report.Kind)))
}

type process struct {
	report      *pb.JobReport
	reportTime  time.Time
	isCancelled bool
}

// entry is one job. It keeps a process that has finished, and has no successor, for as long as any other reports.
type entry struct {
	processes  map[uint64]*process
	reportTime time.Time
	// maxRate is nil unless an operator has set it. It also applies to segments that start later.
	maxRate *float64
	// rateVersion follows the clock, so that it also orders the commands to different nodes.
	rateVersion int64
}

func (e *entry) isRunning() bool {
	for _, p := range e.processes {
		if p.report.State == pb.JobState_JOB_STATE_RUNNING {
			return true
		}
	}
	return false
}

// removeSilentProcesses keeps the last process of a following segment as stopped, so that the job's lag goes on growing.
func (e *entry) removeSilentProcesses() {
	lastTimes := map[uint32]time.Time{}
	for _, p := range e.processes {
		if p.reportTime.After(lastTimes[p.report.SegmentIndex]) {
			lastTimes[p.report.SegmentIndex] = p.reportTime
		}
	}
	for id, p := range e.processes {
		switch isLast := p.reportTime.Equal(lastTimes[p.report.SegmentIndex]); {
		case (p.report.State == pb.JobState_JOB_STATE_FINISHED && isLast) || time.Since(p.reportTime) <= ReportLifetime:
		case p.report.LagSeconds != nil && isLast:
			p.report.State = pb.JobState_JOB_STATE_STOPPED
		default:
			delete(e.processes, id)
		}
	}
}

// Registry is safe for concurrent use.
type Registry struct {
	mutex        sync.Mutex
	jobs         map[string]*entry
	processCount int
	expiryTime   time.Time
	// cancelledIDs holds the latest cancelled processes, for one that was only paused when it expired.
	cancelledIDs []uint64
}

// New returns an empty registry.
func New() *Registry { return &Registry{jobs: map[string]*entry{}} }

// Register serves the methods of job control on server.
func (r *Registry) Register(server *wire.Server) {
	wire.MethodReportJob.Handle(server, func(_ context.Context, report *pb.JobReport) (*pb.JobCommand, error) { return r.addReport(report) })
	wire.MethodListJobs.Handle(server, func(context.Context, *pb.Empty) (*pb.JobReports, error) {
		return &pb.JobReports{Reports: r.listReports()}, nil
	})
	wire.MethodControlJob.Handle(server, func(_ context.Context, command *pb.JobCommand) (*pb.Empty, error) {
		return &pb.Empty{}, r.addCommand(command)
	})
}

func (r *Registry) removeExpiredLocked() {
	r.processCount, r.expiryTime = 0, time.Now()
	maps.DeleteFunc(r.jobs, func(_ string, job *entry) bool { return time.Since(job.reportTime) > ReportLifetime })
	for _, job := range r.jobs {
		job.removeSilentProcesses()
		r.processCount += len(job.processes)
	}
}

func (r *Registry) addReport(report *pb.JobReport) (*pb.JobCommand, error) {
	if err := validateReport(report); err != nil {
		return nil, err
	}
	report.ProtoReflect().SetUnknown(nil)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.expiryTime) > ReportInterval {
		r.removeExpiredLocked()
	}
	job := r.jobs[report.JobId]
	if job == nil {
		job = &entry{processes: map[uint64]*process{}}
	}
	p := job.processes[report.ProcessId]
	if p == nil {
		if r.processCount == maxProcessCount {
			return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the node has its limit of %d job processes", maxProcessCount)
		}
		if !job.isRunning() {
			job.maxRate, job.rateVersion = nil, 0
		}
		p = &process{isCancelled: slices.Contains(r.cancelledIDs, report.ProcessId)}
		r.jobs[report.JobId], job.processes[report.ProcessId] = job, p
		r.processCount++
	}
	// A report that the process has abandoned can arrive after its last one.
	if p.report.GetState() == pb.JobState_JOB_STATE_FINISHED {
		return &pb.JobCommand{}, nil
	}
	p.report, p.reportTime, job.reportTime = report, time.Now(), time.Now()
	if report.RateVersion > job.rateVersion {
		job.maxRate, job.rateVersion = new(report.MaxRate), report.RateVersion
	}
	return &pb.JobCommand{Cancel: p.isCancelled, MaxRate: job.maxRate, RateVersion: job.rateVersion}, nil
}

// addCommand cancels only the processes that are known, so that the job can be resumed at once.
func (r *Registry) addCommand(command *pb.JobCommand) error {
	if !isRate(command.GetMaxRate()) {
		return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "%v is not a number of records per second", command.GetMaxRate())
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if job := r.jobs[command.JobId]; job != nil {
		if command.MaxRate != nil {
			job.maxRate, job.rateVersion = command.MaxRate, max(job.rateVersion+1, time.Now().UnixNano())
		}
		for id, p := range job.processes {
			if command.Cancel && !p.isCancelled {
				p.isCancelled, r.cancelledIDs = true, append(r.cancelledIDs, id)
			}
		}
		r.cancelledIDs = r.cancelledIDs[max(len(r.cancelledIDs)-maxProcessCount, 0):]
	}
	return nil
}

func (r *Registry) listReports() (reports []*pb.JobReport) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.removeExpiredLocked()
	for _, job := range r.jobs {
		for _, p := range job.processes {
			report := proto.CloneOf(p.report)
			report.AgeMs = uint64(time.Since(p.reportTime).Milliseconds())
			reports = append(reports, report)
		}
	}
	return reports
}
