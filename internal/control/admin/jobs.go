package admin

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/control/jobregistry"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const jobPollInterval = jobregistry.ReportInterval / 4

// jobReports holds the reports that each node has, by node ID.
type jobReports map[uint64][]*pb.JobReport

func (r jobReports) listAll() []*pb.JobReport {
	return slices.Concat(slices.Collect(maps.Values(r))...)
}

// fetchJobReports leaves out the nodes that do not answer, because their jobs report elsewhere.
func (c *Client) fetchJobReports(ctx context.Context) jobReports {
	nodes := slices.DeleteFunc(c.router.Table.ListNodes(), func(node *pb.NodeRecord) bool { return node.IsRemoved() || node.IsDown })
	answers, _ := rpc.CallEach(nodes, func(node *pb.NodeRecord) (*pb.JobReports, error) {
		ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
		defer cancel()
		return rpc.CallNode(ctx, c.router, node.Id, wire.MethodListJobs, &pb.Empty{})
	})
	reports := jobReports{}
	for i, answer := range answers {
		reports[nodes[i].Id] = answer.GetReports()
	}
	return reports
}

// ListJobs returns the running jobs. It needs no quorum.
func (c *Client) ListJobs(ctx context.Context) ([]jobregistry.Job, error) {
	return runOperation(ctx, c, func(o *operation) ([]jobregistry.Job, error) {
		return jobregistry.Summarize(c.fetchJobReports(o.ctx).listAll()), context.Cause(o.ctx)
	})
}

// CancelJob returns once no process of the job runs. It returns NOT_FOUND if none did.
func (c *Client) CancelJob(ctx context.Context, jobID string) error {
	return c.run(ctx, func(o *operation) error { return o.controlJob(&pb.JobCommand{JobId: jobID, Cancel: true}) })
}

// SetJobRate returns once every process of the job has its share of maxRate. Zero removes the limit.
func (c *Client) SetJobRate(ctx context.Context, jobID string, maxRate float64) error {
	return c.run(ctx, func(o *operation) error { return o.controlJob(&pb.JobCommand{JobId: jobID, MaxRate: &maxRate}) })
}

// controlJob repeats command until the reports show its effect, because a node can lose it.
func (o *operation) controlJob(command *pb.JobCommand) error {
	isRunning := func(report *pb.JobReport) bool {
		return report.JobId == command.JobId && report.State == pb.JobState_JOB_STATE_RUNNING
	}
	reports := o.fetchJobReports(o.ctx)
	if o.ctx.Err() == nil && !slices.ContainsFunc(jobregistry.SelectLatest(reports.listAll()), isRunning) {
		return pb.Errorf(pb.Code_CODE_NOT_FOUND, "no job with the ID %.80q is running; `telwick job list` lists the jobs", command.JobId)
	}
	// pending holds the time of the last report of each process that has not obeyed. One whose node
	// has restarted is absent from reports, and still runs.
	pending := map[uint64]time.Time{}
	for sendTime := (time.Time{}); o.ctx.Err() == nil; reports = o.fetchJobReports(o.ctx) {
		for _, report := range jobregistry.SelectLatest(reports.listAll()) {
			delete(pending, report.ProcessId)
			if isRunning(report) && (command.Cancel || report.MaxRate != command.GetMaxRate()) {
				pending[report.ProcessId] = time.Now().Add(-time.Duration(report.AgeMs) * time.Millisecond)
			}
		}
		maps.DeleteFunc(pending, func(_ uint64, reportTime time.Time) bool { return time.Since(reportTime) > jobregistry.ReportLifetime })
		if len(pending) == 0 {
			return nil
		}
		if time.Since(sendTime) > 2*jobregistry.ReportInterval {
			sendTime = time.Now()
			maps.DeleteFunc(reports, func(_ uint64, nodeReports []*pb.JobReport) bool { return !slices.ContainsFunc(nodeReports, isRunning) })
			if err := o.sendJobCommand(slices.Collect(maps.Keys(reports)), command); err != nil {
				return err
			}
		}
		_ = wakeup.Sleep(o.ctx, jobPollInterval) // The loop checks the context.
	}
	return newPendingError("%v: %d processes of job %s have not confirmed the command", context.Cause(o.ctx), len(pending), command.JobId)
}

// sendJobCommand returns only errors that are not retryable.
func (o *operation) sendJobCommand(nodeIDs []uint64, command *pb.JobCommand) error {
	ctx, cancel := context.WithTimeout(o.ctx, nodeTimeout)
	defer cancel()
	_, errs := rpc.CallEach(nodeIDs, func(nodeID uint64) (*pb.Empty, error) {
		return rpc.CallNode(ctx, o.router, nodeID, wire.MethodControlJob, command)
	})
	for _, err := range errs {
		if err != nil && !pb.ToError(err).IsRetryable() {
			return err
		}
	}
	return nil
}
